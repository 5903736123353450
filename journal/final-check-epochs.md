# Final check with membership epochs

A model that had written none of the service made this check, on commit 82c4d64. It is no human audit. Nine runs on real
clusters, with 2,480,321 recorded outcomes and 53 epoch switches, showed no wrong answer and no lost data. Reading the code found
one safety defect, with three paths. The same model fixed it in d3232f8 and c6dc454, so those commits have no independent review.

## Method

A throwaway recorder sent about 2,570 requests/s to the gateway of `custody dev`: payouts, retries, conflicting messages,
cancellations that race their payouts, and lookups. All 300 keys had spending limits, 20 of them low daily totals. It also polled
each party's checkpoint, and finally downloaded the log. The checker used only Go's standard library.

| Promise | Checked on the whole record |
|---|---|
| Every signature verifies. | Ed25519 under the activated key; the salt and the sent message open the entry. |
| No signature escapes the log. | Each inclusion proof is recomputed. Each note has the log key and five cosigners of the epoch of its size. |
| There is one append-only chain. | Every root, from receipts and polls, is that of a prefix of the final log. |
| An acknowledged request keeps its order. | Its entry is at its index. No ID is logged below a size that was acknowledged before its first call. |
| An ID signs one message. | Each ID has at most one entry and one message. |
| No nonce point repeats. | No two different signatures, of payouts or checkpoints, share R. |
| A cancellation is final. | Its proof verifies, and the ID has no receipt. |
| Limits hold. | No amount or total exceeds its limit, and each final allowance matches the logged payouts. |
| Refusals are true. | Each conflict, `cancelled`, `not_found` and `limit_exceeded` agrees with the log. Nothing that was only refused is logged. |

On a copy of one record with nine alterations, the checker reported 14 kinds of violation. `custody audit` passed after each run.

## Runs

Refreshes and replacements used the runbook's commands. Scenarios B and C used a build in which segments and retention are 256
records instead of 65,536, so that archiving and snapshot sync occur within minutes.

| Scenario | Commit | Switches | Outcomes |
|---|---|---|---|
| A: the leader killed in a refresh, rolled back across a switch, wiped and replaced; a dead seat replaced; a pause; all parties killed at a switch | 82c4d64 | 4 | 182,079 |
| | c6dc454 | 4 | 208,310 |
| | c6dc454, aborted | 1 | 161,340 |
| B: a cancelled refresh; a paused leader; all parties archive; a flipped bit in six kinds of store file; a replacement, a wipe and a rollback | 82c4d64 | 2 | 316,932 |
| | c6dc454 | 2 | 341,110 |
| C: repeated refreshes, with a random kill, pause, wipe or rollback of the leader, and such a fault or a replacement of a second party | 82c4d64 | 21 | 408,818 |
| | c6dc454 | 8 | 295,988 |
| | c6dc454, aborted | 6 | 416,570 |
| D: two dead seats replaced; a flipped bit in the vote log, the spool and `epochs.json`; partial rollbacks; all processes killed in three refreshes | 82c4d64 with the first fix | 5 | 149,174 |

Two runs aborted because the script restarted a replica before the killed process had released its port or lock. Their records
were still checked, that of C without the final allowances.

## Findings

1. **Fixed: retired keys could make a replica cosign a forged tree with its current key.** Block sync verifies an old block under
   the keys of its epoch. So five retired replica secrets and one faulty member can feed forged blocks to a wiped or joining
   replica, even if its genesis is updated. Each path has a unit test that fails without the fix. None was run on a cluster.
   - With retired operator keys too, forged moves took the state past the replica's epoch, and the end of an epoch is cosigned
     during catch-up. The test obtained that cosignature. Each applied switch must now equal the proven one.
   - A forged block could have a current view, which ended the catch-up. Its view must now be below the switch block's.
   - Nothing checked the parent digest between two synced batches, so real blocks could follow a forged one. Each block must now extend the stored one.

   Such an attacker can still stop the replica, which then needs an empty data directory.
2. **Open: lookups can time out after archiving.** In the second run of B, while parties restarted or changed epoch, 98 lookups and
   cancellations got `unavailable` after 9 s. Five were cancellations of recent requests. They probably shared a batch with an
   archived request; the cause was not confirmed.
3. **Documented: a cancellation of an archived request gets `unavailable`.** The detail says that the request is logged.
4. **Documented: a flipped bit in `epochs.json` stops the replica.** Deleting the file gives a misleading error about a vote log of
   another cluster. Updating the genesis file as well restores the party.

## Code and caveats

The epoch switch, resharing, the signer's gate and ceremony feed, and the choice of a snapshot were read against the
[review of the design](review-membership.md). No schedule was found against skipping recovery: rejoining needs a stored block above
the reported views, and no block above the switch is stored in the old epoch.

That review's findings 1 to 4, 7, 10 and 11 are addressed, and 6 and 9 are documented. Findings 5 and 8 remain as documented limits: a
replica with an outdated genesis takes the first valid proof, and a rollback of the data directory also rolls back the epoch.

The caveats in the README and the security model match what was seen. One was added: a departed party keeps its copy of the messages.

## Not checked

Byzantine parties on a cluster; signature shares and nonces that reached no receipt; power loss and failed writes; partitions and
network delay; moves; submitter limits and the expiry of a daily total; monitors and offline verifiers; erasure of secrets from memory;
the curve arithmetic; and archiving and snapshot sync with their real thresholds. Latency at 12,000/s was not checked either: the
machine was shared and overloaded.
