# One session of the log key for each checkpoint

## Questions

1. Today each envelope has its own session of the log key. If one party instead coordinates one session for each checkpoint, what do 400 clients gain in latency, and the parties in CPU time?
2. What does that design cost when the signer or the replica of that party stalls?
3. What does the single set of five signers for an envelope's payouts and log key gain by itself?

One machine cannot answer these: the parties alone need 56 cores, and 400 clients [saturate 32 shared cores](credit-rule.md#on-one-machine) at an eighth of the rate.
The smallest cluster that can is that of the [envelope gap](envelope-gap.md#method), with seven parties and eight machines of clients.
