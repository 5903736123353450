# Model review of the archive

A model that had written none of [the archive](archive.md) read its deletion path, and then followed the guide on real processes. The machine was overloaded by other work, so there are no latency figures.

## Found

| Bug | Rank | State |
|---|--:|---|
| [A segment was its own archive copy](bugs/archive-is-the-store.md) | 1 | fixed |
| [A copied object was not durable at the deletion](bugs/archive-copy-not-durable.md) | 1 | fixed |
| [An unreadable object was never repaired](bugs/archive-unreadable-object.md) | 2 | fixed |
| [A moved archive was not verified](bugs/archive-move-not-verified.md) | 2 | fixed |
| [`store check` read approvals from an unverified envelope](bugs/archive-false-approvals.md) | 2 | fixed |
| [A restored backup and an unmounted archive logged false damage](bugs/archive-false-damage.md) | 2 | fixed |
| [Nothing freed a full disk](bugs/storage-archive-full-disk.md) | 2 | fixed |
| [Reads from a slow archive delay a peer's later requests](bugs/archive-reads-delay-store-lane.md) | 2 | fixed |

Both losses have one cause: the read-back proved that the bytes could be read, and not that they would outlive the deletion.

## What held on paper

- Each deletion follows a read of the whole object. So a changed `url`, an old catalog or a restored data directory cannot cause one without a copy. An object that is lost later is repaired from the peers.
- Two parties cannot share a prefix, because `owner` names one. A successor has its predecessor's number, so only the guide keeps those two apart. They would replace each other's catalog and ID lists, and lose no block or entry.
- Ages are in block time. A party's own clock only schedules listings and the scrubber.

## What held on real processes

Seven parties had deleted 131,071 blocks and 1,048,576 entries, which were three days old, and kept them in directories.

| Step | Result |
|---|---|
| A restart of all signers; old lookups through the gateway; `lookup`; `bank accept` | Each old receipt verified. |
| `monitor --key`, `reconcile --day`, `audit`, `keys list` | The monitor printed 333,683 lines in 14 s. The reconciliation listed the entries without a receipt, and the audit passed. |
| A refresh with two rotated replica secrets, and then a wipe of one of those parties | It was complete with 8.5 MB from its peers and 11.6 MB from its archive. `store check` passed. |
| Two successors at once, one with a copied archive | That one fetched 8.3 MB from its peers, and the other 168 MB. Old lookups worked with two further parties down. |
| A disk of 400 MiB that was full; `init-archive` and `free-space` | The command freed 84 MiB in 6 s, and the replica was complete again. |
| That party's first upload of entries beside 300 payouts a second | No payout failed or was wrong. |
| Another cluster's files as a deleted and a retained segment of blocks, as deleted chunks, and as the kept chunks | The party served the true entry, repaired the retained files, and deleted the others. |
| No tags, no kept chunks, and no archive mounted | The signer became ready, with data from the peers. |

`TestS3OverTLS` adds TLS and an untrusted certificate to the tests against SeaweedFS. Wrong credentials, and the last release's archive with a return to that release, already had tests.
No history with approvals or derived keys was deleted on real processes.

## The removed tests of `store archive`

| Removed tests of | Now |
|---|---|
| a full disk | restored as `TestFreeSpaceOnFullDisk` |
| a segment that was moved back | restored as `TestRestoredSegmentIsUploadedBeforeItsDeletion` |
| a damaged header, and a foreign block inside a segment | restored as `TestChainSegmentIsDeletedOnlyWithAllItsBlocks` |
| an archive inside the store | The configuration's test covers the paths, and `TestSegmentIsNotItsOwnArchiveCopy` the files. |
| foreign segments, power loss, blocks that the peers have archived, and a lost `archived` | The archiver's tests and `TestOwnArchivedHeightSurvivesLossOfEitherFile` cover these. |
| `--skip-damaged`, a certificate below a gap, and a run beside a replica | These mechanisms no longer exist. |

## Left alone

- The inventory skips the tags and the kept chunks. Both can be computed from the archive, so `complete` stays true to its definition.
- The archiver uploads the chain from the top, so a first upload frees no block until it ends. The runbook now says so.
- `store check` does not read the archived blocks that have no message. The archive's scrubber does.
- `free-space` needs an intact chain of headers from the newest block down. With a damaged one, the disk must be enlarged.
