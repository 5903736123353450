# A successor's signer rereads the ceremony entries for ever

Status: fixed. Rank 2.

**Found by** a model that tested real processes.

**How it showed.** With 100,000 keys and a link of 24 Mbit/s, a departure never ended. After 420 s the successor's signer had received 1.1 GB and had no share.

**Cause.** A standby replica ends each forwarded connection after at most 128 s, so that a faulty peer only delays the signer. The signer started at the first entry on each new connection, in case the last peer had omitted one.

**Fix.** The signer rewinds only after a connection that reached the end of its feed and yielded no further key. An omission is therefore repaired one or two connections later than before. Connections of unlimited life would have let a faulty peer hold the signer.

**Test.** `TestSuccessorRereadsTheFeedOnlyAfterItsEnd`.
