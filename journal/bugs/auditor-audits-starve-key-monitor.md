# Audits starved a merchant's monitor

Status: fixed. Rank 2.

**Found by** a model that tested the monitor as a merchant.

**How it showed.** Beside twelve audits, at a twentieth of the default bandwidth, a monitor with `--key` raised `key_lagging` in about 33 of 51 passes and `unverified` in 18.

**Cause.** Chain pages queued in one budget with the tiles. The client also had one `Retry-After` for each party, so a refused page delayed its requests for checkpoints.

**Fix.** Chains have their own queue. Their work and bytes are also debited to the tiles, so both together keep the configured limit and only the tiles wait. The client keeps a
`Retry-After` for each budget.

**Options.** A third, independent budget would let readers take 60 instead of 40 Mbit/s of a party's uplink. Moving only small pages to the budget of proofs would still starve a first run.

**Cost.** Monitors that read long histories now delay audits. Responses in flight can hold another 32 MiB.

**Test.** `TestTileReadersDoNotBlockChains` and `TestChainsUseUpBandwidthOfTiles` in internal/replica/logserver, and `TestRefusalOfChainDoesNotDelayCheckpoint` in internal/verify/logclient.
`TestBulkReadersDoNotBlockCheckpoint` had required a refused chain behind exhausted tiles, and now exhausts both.
