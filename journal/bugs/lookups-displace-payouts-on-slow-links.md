# On a slow link, lookups displace payouts

Status: fixed. Rank 2.

**Found by** a model that tested the admission of lookups on real processes.

**How it shows.** With links of 10 Mbit/s, a tenth of the documented bandwidth, 4,200 payouts/s are signed within 0.5 s. Beside 3,000 lookups a second of 2 kB messages, up to 51% are refused, and the p99 is 2.2 to 4.3 s.

**Cause.** A lookup is charged as one small request, whatever its message's size. The [budgets for messages](clients-large-lookups-displace-payouts.md) are 1 and 2 MiB, which is 0.8 and 1.7 s of such a link.

**Attempts.** [Smaller shares for reads](payouts-starve-lookups.md) change only what happens beyond half of the window, and here the reads fit that half. Budgets that follow the link need a measurement of it, which the client lacks; I did not build that.

**Fix.** A lookup now pays [credits](../credits.md) for the size of the messages that were read last, and the grant follows the throughput of the link. Lookups stop at half of the grant, so payouts have the other half.

**Test.** `TestLookupsOnASlowLinkDisplaceNoPayout` in `internal/sdk`.
