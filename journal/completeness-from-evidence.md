# Completeness from evidence

`complete` is the only guard before an operator destroys a disk or an archive. Testers made it true wrongly in five ways, and reading the code gave three more: a failed listing, a lost catalog beside a lost archive, and three peers'
claim that an earlier release had moved the blocks. All had one cause. The party was complete unless a flag said otherwise, so each path that set no flag was a bug.

The rule is now the reverse. A record counts only if the inventory finds it on the disk, or if it is in an object with a stamp for the present location.

## What identifies a verified object

| Option | Result |
|---|---|
| The archive's URL, as before | A copy at the same path on a new machine passes. |
| The object's size | A copy that was preallocated, or has a flipped bit, passes. |
| Size and modification time | `cp -a` and `rsync -a` carry both over to a copy that nobody has read. |
| The inode number too | Some network file systems change it at each mount, and each mount would cost a read of the whole archive. |
| Size, modification time and change time; for S3, size, ETag and time | Chosen. No program can set a change time. The price is that `chown` or `chmod` causes a new read. |

## Where the evidence is kept

A file in the store would be lost with the disk. A rebuilt party would then read its whole archive before it is complete, which is 171 days for ten years' 74 TB at the default rate, by calculation.
A new version of the catalog would keep the previous release from starting, and a party may return to that release.

So the stamps are a separate object of the archive. Each is an HMAC under the catalog's key, so the object needs no encryption, no header that names a location, and no local copy. A stale or copied stamp simply matches nothing.

The previous release recorded no versions. Its verifications count once, at the first listing of an unchanged location, and become stamps. The first rule for that [trusted adopted and copied archives](bugs/replica-upgrade-trusts-unread-archive.md),
and the second [trusted changed objects](bugs/upgrade-trusts-changed-object.md). Now only an object that the last scrub has read counts, and only if it is older than that scrub.

## Data that nobody has

Without the exemption, a cluster that has discarded old blocks could never start planned work. A setting in `replica.toml` that waives those blocks was rejected: it would be another flag that makes `complete` true without
evidence, and would stay after the loss had grown. Each party instead reports its gap, and `custody status` accepts an acknowledgement only while all seven report that gap. A party without an archive can hold the end of a truncated segment, which no archive can, so its gap counts as the whole segment. A party without its `[archive]` table reports
none, because its archive may still exist.

The parties' alert for an incomplete store keeps firing after an acknowledgement. A local range that is damaged at all seven parties is reported as damage, not as a loss.

## Other changes to the archive

- A write to a directory that outlasted its timeout shared its temporary file with the retry. The retry now fails until that write has ended.
- Entries that were marked for deletion were deleted although `local_retention` had been raised since. The deletion checks their age again.
- An S3 object with an expiry date no longer counts as stored.
- A server that confirms an upload before its fsync can lose the object just after the local copy is deleted. No request reveals that, so the deletion [waits for the server's write-back](bugs/archive-unsynced-upload-lost.md).

## The test

`TestCompletenessMatchesModelOfCopies` runs seeded sequences of deletions, freed space, moves, damage, lost catalogs, restored backups and changed settings. After each step of the archiver it compares `complete` with the files that
exist. At the end it gives the store complete peers, and requires that it becomes complete and has every copy.

The test failed for each of four faults that were put into the code: trusting an object without a stamp, ignoring blocks that the catalog lacks, exempting an unconfigured archive, and not recording what `store check` finds.

A first version read an S3 object's expiry date with `HEAD`. A server without that method then made every object look damaged, so the date now comes from a ranged read.

## Later checks

Eighteen mutations each removed one part of a fix. Seven survived, mostly because a test called the new function directly and not through its caller: the two calls in `store check`, the two measurements of a replay, the count of a
padded record's bytes, a throttled sync, and the scrubber's save of its damage. Each now has a test.

Seven real parties of `de5420b3` with directories as archives, which had deleted their first segment of blocks, were upgraded, rolled back and upgraded again. Each time they became complete and answered a lookup of an archived message, and no
segment was rewritten. With all seven archives emptied, `custody status` reported the loss and accepted only its exact value. A party with a wiped disk then reached the same gap, and one restored archive made all seven complete.
