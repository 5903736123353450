# Model review of replication, storage and verification

A model that wrote none of the code read it at commit eea0b9c. This is not a human audit.

Scope: `consensus` with recovery, `replica`, `mempool`, `blocksync`, `checkpoint`, `transport`, `dkg`, `state`,
`governance`, `receipt`, `cosign`, `multiproof`, the refusal logic of `client`, and the durability of `storage`.
`frost`, `signer`, `relay` and `coordinator` were not reviewed.

Method: for each lane, list what two faulty parties or an arbitrary client can send, and follow each message to the memory,
disk, queue or answer that it affects. For each stored file, consider a crash between any two system calls. The review
consisted of reading. Only the tests of the changed packages and one end-to-end governance test were run: no simulation,
fault scenario or benchmark, so the cost of the fixes is not measured.

Result: no fork, lost data or wrong answer was found. Nine findings let a faulty party or a client exhaust a resource or
delay service, and one concerned other verifiers.

## Fixed

Each test failed before its fix. The figures come from those failures, unless they are marked as calculated.

| Commit | Who | Finding | Fix | Test |
|---|---|---|---|---|
| bda1e9e | a leader | Each digest of a proposal was queried for 10 s, even after its view. Proposals of 1,024 nonexistent envelopes filled the query queues between honest parties. After 50 of them, fetching a finalized envelope took 2.7 s of simulated time. Without that envelope a party cannot cosign. | Only the last checked proposal causes fetches. | `TestAbandonedProposalsDoNotDelayFetches` |
| cd0d504 | two parties | Unauthenticated envelopes, sent as answers to those queries, filled the shared 64 MiB quota. Honest proposals then stayed pending. | An answer with fewer than three acknowledgements is charged to its sender. | `TestUnadmittedAnswersDoNotStopFetches` |
| e972156 | a party | Sync connections were unlimited, each with an 8 MiB frame. Running out of descriptors stops a replica at its next spool segment. The rate limit was charged after the reads, so reconnecting avoided it. | One connection for each peer; 16 requests a second, charged first. The test covers only the connection limit. | `TestPeerHasOneConnection` |
| 5f165c3 | a party or a client | Protobuf limits recursion but not the number of elements: an 8 MiB sync response of empty blocks decodes to about 400 MB (calculated). Unknown fields were retained outside every quota. | `transport.Unmarshal` refuses more than 32,768 fields and drops unknown ones. | `TestFrameWithTooManyFieldsIsRefused`, `TestUnknownFieldsAreNotRetained` |
| e6107ba | a party | A cosignature dated 5 minutes ahead was published. `tlog-cosignature` lets a verifier reject a future time, and `signed-note` recommends rejecting a note with a failing signature of a known key. | At most 10 s ahead. | `TestFutureCosignatureIsNotPublished` |
| 5217099 | a party | A replayed public proposal was charged 4 KiB and retained its expanded key ranges: 2.9 MB for 100,000 keys. | A decided proposal keeps only its outcome. | `TestDecidedProposalIsNotRetained` |
| 66e70d4 | a revoked submitter | Its envelopes were ordered so that it got a final refusal, and so were stored for ever. Revoking a stolen key did not stop it from filling every disk. | Revocation is permanent, so a replica refuses from its own state, unless the envelope was applied before or has expired. | `TestRevokedSubmitterIsRefusedWithoutOrdering` |
| 6d74ae1 | anybody | Each of 64 anonymous connections could queue 48 MiB of unread responses. Holding all 64 kept operators from submitting a freeze. A revoked or rotated key kept a submitter's limits. | 256 KiB each; the oldest connection is closed; such keys count as anonymous. | `TestUnreadResponsesAreBoundedWithoutAuthority`, `TestIdleAnonymousConnectionsDoNotExcludeAnOperator` |
| 2659749 | a submitter | Repeated positions let each of 2,048 calls retain 16 MiB (calculated) that no quota counted. | They are refused. | `TestRepeatedPositionsAreRefused` |
| 2bbc953 | a party | Ceremony and governance envelopes are unsigned wrappers. All 100 copies of one admissible message were proposed, and would have been stored. | One accepted copy for each message and sending peer. A single copy in total would let a faulty party's copy displace an honest one. | `TestCopiesOfOneMessageAreNotAllOrdered` |

## Not fixed

| Finding | Consequence |
|---|---|
| Anybody who reaches the listener can hold its 1,024 handshake slots for 2 s each. | Reconnections of peers and clients wait. Established connections are unaffected. The docs say to restrict the listener to known networks. |
| An unrevoked submitter's connections are unlimited, and each can queue 48 MiB. | Its key can exhaust a replica's memory. That key can already move money; revocation now ends both. |
| Anonymous connections can still have 64 frames of 4 MiB in transit, and a packed list decodes to 4 to 8 times its size. A replayed proposal is parsed before it is refused. | Bounded, but can exceed the 1 GiB target for a moment (calculated). |
| Mempool quotas count encoded bytes. An envelope of minimal requests takes about four times as much once parsed. | About 200 MB for each faulty party (calculated). |
| Whoever holds an approved proposal that is not yet applied can submit many copies of it as a client. | Up to 24 MiB stored for each replica, once. |
| A faulty party can sign a new timestamp for each second of the accepted range, and each is verified under the collector's lock. | At most about 310 verifications for each party and tree head. |
| A cosignature can still be 10 s ahead, since honest clocks may differ by that much. | A verifier with no tolerance must retry. |
| `tlog-cosignature` defines a cosignature as a statement about the largest tree seen. A replica cosigns every block of one fsync, so that five parties match. | For the duration of a batch, a smaller tree gets a current timestamp. |
| `POSIX_FADV_DONTNEED` is advisory. Recovery uses it so as not to read pages whose write-back failed. | If the kernel keeps such a page, the disk is in effect rolled back. Reboot after an fsync error. |
| Damage to the last synced record of a record log looks like a torn tail if its sync marker was lost too. | It takes a power loss and a media error, and equals a rollback by one fsync. |

## Checked without a finding

| Area | What was checked |
|---|---|
| voting | `finalize` excludes `nullify` in both orders; the certificate precedes the vote in the vote log; parent and nullification checks; invalid signatures among five agreeing votes; backfill only by certified digest; block time bounds; that two parties cannot reach a panic, also when the block store is ahead of the vote log |
| recovery | the h + 2 bound; concurrent reports; the evidence floor across compaction; a corrupt, empty or forced vote log; that replayed votes cannot make an intact disk stale |
| host | records are synced before messages are sent and blocks are released, also for synced blocks; blocks are synced before they are cosigned; lock order between the core and the mempool |
| mempool | no envelope enters the chain twice, also after a restart; spool references last until the block is durable; expiry uses block time |
| block sync | every block is proven by a certificate or by a descendant's hash; unverified certificates are not stored |
| state | results are independent of when an envelope was prepared and of snapshots; at most one application; ID checks within and across envelopes; no invalid UTF-8 reaches a protobuf string |
| governance | quorums, distinct approvers, replay, permanent rejections, key reuse, small-order keys |
| key generation | context binding; fixed payload sizes; only an accuser's shares are revealed; a complaint cancels acknowledgements; entry size limits; the auditor |
| refusals | three matching answers for an envelope, five for `not_found`; `overloaded` only before sending; one byte string for all attempts. A refusal that follows `unavailable` does not prove that the ID is unlogged, and the docs say so. |
| formats | `receipt` and `cosign` against the texts of C2SP `signed-note`, `tlog-cosignature`, `tlog-policy` and `tlog-proof`; inclusion, consistency and multiproof arithmetic; duplicate JSON fields |
| storage | file sync, rename and directory sync in that order; no retry after a failed fsync; segment boundaries; the snapshot is written after all that it refers to; index pairs that outlive a crash; probes across flushes and merges |
| libraries | `fsync(2)` and `posix_fadvise(2)`; `crypto/tls` calls `VerifyConnection` for every connection, guarantees a peer certificate under `RequireAnyClientCert`, and allows an empty ALPN result, which the code refuses; `hpke.Seal` returns the encapsulated key and the ciphertext; the genesis refuses low-order encryption keys |
