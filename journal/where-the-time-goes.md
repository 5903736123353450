# Where the time goes

## Questions

1. At the full size of the [target](target-rehearsal.md), how long does each phase of a request take, how far is that from the hardware's limit, and which machines are last?
2. At which rate does that cluster fail, and what sets it?

One machine cannot answer these. The parties alone need 56 cores, and 400 clients [saturate 32 shared cores](credit-rule.md#on-one-machine) at an eighth of the rate.
