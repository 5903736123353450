# A submitter delayed its own revocation, and all payouts, with expiring self-revocations

Status: fixed. Rank 1.

**Found by** a model that tested the protocol between the parties, as a lead. It showed when I ran it on four shared cores.

**How it showed.** A submitter without a grant sent each replica 1,000 revocations of itself a second, which expired before a peer had fetched them. The operators' `revoke-submitter` took 15 s, and 29 of 40 payouts of an honest gateway failed.

**Cause.** A self-revocation needs no approval, and each one is a new proposal, so the rule of one envelope for each proposal did not limit them. A replica kept each until its envelope expired, 30 s later, although its peers
already refused the expired proposal. None was ordered, so the submitter stayed valid. They filled the quota that all governance envelopes share, and caused [the scans](protocol-small-envelope-burst.md) of a long mempool.

**Fix.** All self-revocations of one key have one effect key, so a replica holds one from clients and one from each peer. A replica also refuses one that expires before its envelope. The existing minimum lifetime of an envelope with an effect key then
ensures that the first one is ordered, which revokes the submitter. The effect key alone would have let a thief keep out the owner's self-revocation.
Both rules concern admission only, and change nothing that a block yields.

**Cost.** None: `custody governance revoke-self` gives its proposal 30 days.

**Test.** `TestSelfRevocationsHaveOneEffectKeyAndOutlastTheirEnvelopes` fails on both counts without the fix. In the original case, `revoke-submitter` now took 1 s, and none of 27 payouts failed.
