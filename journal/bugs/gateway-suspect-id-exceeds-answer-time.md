# A suspect ID made `/v1/sign-batch` answer after more than 10 s

Status: fixed. Rank 2.

**Found by** a model that tested the [check of missing IDs](sign-route-signs-missing-id.md) on real processes.

**How it showed.** Without a quorum, a batch with the ID `order-None` beside an ordinary one was answered after 10.5 s, and without that ID after 9.0 s. In virtual time, a slow lookup made `/v1/sign` take 13.5 s.

**Cause.** The lookups of suspect IDs had their own timeout, and the signing then started a second one.

**Fix.** A call with a suspect ID takes the rounds of `/v1/payouts`, which have one deadline, and the separate lookup step is gone. Its other payouts no longer wait for the lookups. The same call is now answered after 9.0 s.
Our first version let a replacement overtake a first payout that waited for a lookup, so the rounds now keep that order too.

**Test.** `TestLookupOfASuspectIDSharesTheCallTimeout` and `TestReplacementDoesNotOvertakeAFirstPayoutThatWaitsForALookup` in `internal/gateway`.
