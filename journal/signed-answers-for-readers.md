# Answers that no proof covers, and rows that arrive late

Three readers gave a wrong answer with exit code 0: [`lookup`](bugs/auditor-lookup-false-cancellation.md), [`keys list`](bugs/leads-keys-list-unsigned.md) and [the monitor](bugs/leads-late-row-never-compared.md).
The options below were compared by reasoning. Only the chosen ones were built.

## Which entry owns a UUID

A log of block version 4 can hold several spellings of a UUID, so a proven entry need not be the one that counts.

| Option | Why not, or its cost |
|---|---|
| Rank the answers as the parties do | It defeats two liars, but a proxy in front of all parties still hides the request behind an authentic cancellation. |
| Require three equal answers | The same, since the answers are unsigned. |
| Copy the parties' rules for old cancellations into the reader | They change with block version 6, and the reader still cannot see an entry that nobody shows it. |
| Always scan the log | It needs no trust, but reads all of a cluster's history under version 4 for one lookup. |
| **Three parties sign the index, with the scan as the fallback** | One signature from each party. A proxy that strips the signatures makes the lookup slow, but not wrong. |

The signature is a field of the existing route. A new route would get 404 from an old party, which also means "not published yet", and the reader would wait for it.

## Which keys exist

The first plan was to sign every page of keys, and to scan the log while old parties cannot. But `sign --policy` reads the same list, and would have scanned the whole log on each run during an upgrade.
The signed state of the previous release already names every independent key, and its signed heads show that a key is not active yet. So that list needed no new statement.
Only a namespace's keys are missing from the state, and only `keys list` reads those, so they have the signed pages and the scan.

## Rows that arrive late

| Option | Why not, or its cost |
|---|---|
| Raise `unverified` when a payout is dropped | The alert would never clear for a platform that exports daily, and nothing would be compared. |
| Compare each new row with the receipts file | It misses a payout whose receipt has left that file, or was never there, as a thief's is not. |
| Read the chain again for each row without a receipt | Every unsent row is such a row, so the monitor would read its whole history at each export. It also cannot tell a dropped payout from one that it compared before its receipt left the file. |
| Keep the whole list in `keys.json` | That file is rewritten every 10 s. |
| **Immutable files of 10,000 payouts** | About 400 bytes of disk and 8 bytes of memory for each waiting payout. `keys.json` names the files, so one rename commits both. |
