# The grants could add up to twice the party's window

Status: fixed. Rank 2.

**Found by** a model, which ran the queue model at loads near `maxWindow`. It was not seen on real processes.

**How it showed.** Up to 240,000 credits were in flight, where the [ceiling](grants-exceed-memory.md) was meant to allow 125,000. By their sizes, a party's open submissions hold about 200,000 payouts in envelopes of 40, and it answers `busy` beyond that.

**Cause.** A client's ceiling is the larger of two fractions of the window, that of its throughput and its share. Each kind adds up to 1, so the ceilings could add up to 2.

**Fix.** The ceilings are scaled down once those in use exceed 150,000. The model's peak is now 198,000, probably because a client follows its last grant until the next pong.

**Cost.** With a base latency of 0.8 to 1.5 s, up to 11% fewer payouts are answered in an overload. A bound of 125,000 had a peak of 185,000, but cost up to 23%.

**Test.** `TestGrantsOfFastAndOfNewClientsFitThePartysMemory`.
