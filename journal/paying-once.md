# Paying once: the bank's ledger

## The problem

The service signs one message an ID, but a bank decides whether one payment happens. Tried as a bank would, the tools left it the two
checks that matter most: whose key it is, and whether the ID is paid. A payout without `executing_bank` could be paid by two banks. A
thief's receipts verified after the revocation, and half of the valid ones failed after a party was replaced.

## Decisions

**The journal is one file that each commit replaces.** The append-only record log of the replicas was the first choice. It must take a
cut tail for a torn write, so a truncated journal would silently lose a key list. A file that is replaced has no torn state, and any change
fails its checksum. The cost is a rewrite of about 170 bytes a batch and 80 a return at each commit. A bank with millions of returns would need them in the index.

**A batch gets its name after the commit.** In the other order, the payment system could book a file that the ledger then forgets.

**The index is not the replicas' ID index.** That one only nominates candidates, which need a checksummed store to confirm them, and it
merges in the background, which a process that lives for a second never finishes. This one has 128-bit keys, merges before it exits, and
has no manifest: a run's name has the digest of the batches in it. An embedded database was not tried; its writes would pass by the test disk that loses unsynced data.

**Only the latest member of a family matters**, since each earlier one was returned before it. So the index keeps one entry a key, and a
replacement adds a second key that leads from the first payout's ID to it.

**"Logged after the return" uses the bank's clock.** A tree size would be exact, but `bank return` would then need the cluster. A clock
that is ahead only rejects a replacement, which can be issued again. `bank accept` refuses to run on one that is over 5 s behind.
That was wrong: [a slow clock paid a family twice](bugs/bank-return-clock-pays-twice.md), and a return now has the tree size.

**Old batches are not hashed at each start**: 10^8 payouts are about 25 GB. A run checks every size, and hashes the batches still to be taken and 64 MiB before them.
Decisions come from the index, whose pages have checksums, and a rebuild verifies everything.

## Checks

A seeded model runs two real ledgers with a key that moves, a thief, voids, returns, and files in any order. It checks only the money:
no debt is held twice, nothing void is paid, and the decision table settles every debt. 200 seeds pass, with 3,795 payments of debts and 1,119 returns. Another test cuts the power at every sync of five commands.

Thirteen single mutations of the rules and of the syncs were tried. Eleven failed a test at once. The two survivors were syncs of directories.
One matters only when a power loss follows a kill, and the other when the payment system reads a listed batch before the ledger runs again.
The crash test now covers both.

The end-to-end test once paid a thief after `governance submit` had returned: the void was final, but not yet in a published checkpoint.
The submission of a void now waits until a bank must see it.

## Figures

`custody bank accept` with 10^8 imported IDs (index 2.3 GiB), vector build, 8 cores of a shared host with a load near 100, and receipts of 2,000 unevenly used keys:

| Run | Time | Rate |
|---|---|---|
| one receipt, with the index cached or not | 0.10 to 0.16 s | |
| 1,000,000 new receipts, index cached (two runs) | 12.4 and 13.8 s | 80,000 and 72,000/s |
| the same file again | 5.7 s | 176,000/s |
| 1,000,000 new receipts, index evicted at the start | 26.5 s | 38,000/s |
| 15,000 new receipts, index evicted at the start | 0.85 s | 18,000/s |
| `bank init` with the 10^8 IDs, not pinned | 138 s, 400 MB | |

With a cold index, each receipt costs one device read. The ledger had no large batches, because 10^8 messages did not fit the disk's budget.

## Later checks

The seeded model now also has imports, refusals, wrong clocks, and ledgers that are lost before or after a batch is booked. Its banks follow the documented steps. 200 seeds pass, with 6,658 payments of debts,
1,658 returns, 754 refusals, 333 restores and 1,615 successors. Each of 21 single mutations of the new rules failed a test.

| Suspicion | Result |
|---|---|
| A run of 10,000,000 payouts had never been tried. | One run through the Go API, with a simulated log, accepted all in one batch, and the next found the first and the last. Its peak was 1.35 GiB, with the generator in the same process. |
| Audits use up the budget from which each run reads the proposals. | Beside twelve looping audits of 100,000 entries, six runs of one receipt took 1.6 to 4.2 s on a busy host, and none failed. |
| The edge of a limit's 24 hours is wrong. | In the window's own code, a payout counts after exactly 24 hours and not 1 ms later, or until the last one of its 15 minutes has left. No cluster ran for a day. |
