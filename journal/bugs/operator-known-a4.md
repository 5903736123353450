# A restored backup let an ended epoch sign a request ID again

Status: fixed. Rank 1.

**Found by** a model that read the recovery rule, and shown on real processes by one that tested the operators' procedures.

**How it showed.** Parties 4 and 5 miss a switch at which 6 and 7 depart. Party 3 copies back a backup from before the switch, and reaches only those four. The five sign `payout-1` for
99.00 EUR, although the next epoch has signed it for 10.00. An updated policy accepts both receipts.

**Cause.** The replica knew its epoch only from the data directory and the genesis file. No report held a lost vote, so it resumed with four reports, like any restarted party.

**Fix.** There are two parts.

- The runbook's restore updates the genesis file and deletes the vote log. The party is then stale, and never resumes.
- The replica recognizes a copied vote log. Each sync marker begins with 8 bytes that were random. Four of them are now a hash of the other four and of the file's inode number and creation time.
  A copy is *uncertain* until its party rejoins, and needs five reports before it serves or resumes. Five parties cosign a switch, so any five peers include one that has not departed and knows of it.

| Option | Result |
|---|---|
| A copy is stale. | Seven copied directories, say after a move to new disks, would need `recover --force` at each party. |
| Every start needs five reports. | Two faulty parties could keep a restarted party from voting. |
| Only the inode number. | ext4 reuses the number of a deleted file. The device number can change at a reboot. |
| The change time against the modification time. | It would also find hard links, but a `chown` or a relabelling at each start of a container would make every restart a copy. |
| An identity in a file of its own, or in a record that is appended. | A crash between the two writes makes a restart look like a copy. The marker is written with the file. |
| The epoch in a file outside the data directory. | The replica writes nothing there, and a restore of the machine reverts that file too. |
| A vote log without the hash is no copy. | All backups from before the upgrade would stay dangerous. So it counts as a copy, and the upgrade needs six parties running once. |

An identity alone misses `cp -a backup/. data/`, which overwrites the file in place. So each start now writes a new file, as each switch already did. That also ends any doubt
whether records that a start read from the page cache are on the disk.

**What no program can recognize.** Take two runs. In the first, party 3 stops at time t and is started later. In the second, it runs on through the switch, and then its block device is reverted to time t.
In both, parties 1 and 2 are unreachable, 4 and 5 have been cut off since t, and 6 and 7 act as if no switch had happened. Every byte that party 3 can read is the same, inodes and times included.
So are its clock, its configuration and every message that it gets. It therefore acts in the same way. In the first run it was only restarted, beside two dead parties, and must vote. So it votes in the second.
Only state outside the reverted device could separate the runs, and the operator is that state: the runbook's two commands apply to a reverted snapshot too.

A directory that is moved away and back is the first run as well. One more case is left undetected, though a program could narrow it: a backup of a running replica that overwrites the file in place, with no start,
switch or compaction since the backup. It cannot span a switch, and the party counts as one of the two faulty ones until it has rejoined.

**Cost.** A party whose directory was copied needs five others, once. Each start replaces the vote log, with two fsyncs before its first message. Records have version 3, for the new flag.

**Test.** `TestRestoredVoteLogDoesNotResumeWithFourReports` and `TestVoteLogOfRelease97c0637OpensWholeAsCopy` in `internal/replica/ordering`, `TestRecordLogRecognizesCopy` in `internal/platform/durable`, and
`TestCopyNeedsFiveReportsAcrossRestartAndSwitch`, `TestCopiesOfAllRunningPartiesResume` and `TestSimulationWithDetectedCopies` in the consensus package. On real processes the ended epoch signs nothing,
also when the departed parties force their own recovery. It signs again if party 3 is forced too.

The test disk gave every file a new inode at a simulated power loss, which no real disk does. It now keeps them.
