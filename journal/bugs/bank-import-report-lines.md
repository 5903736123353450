# Report lines and changed IDs were imported, and their payouts paid again

Status: fixed. Rank 1.

**Found by** a model that tested the bank's ledger by following its documents.

**How it showed.** `init --paid` took lines such as `payout-1 PAID`, `payout-1 1250 JPY` and the output of `uniq -c`. It also took `42` for `00042`, and `PAYOUT-1` for `payout-1`. `accept` then paid all of them again.

**Cause.** Each is a valid request ID. A single space counted as a separator only beside an amount with two decimals, and the index compared IDs exactly.

**Fix.** Any space is a separator, so `init` refuses such a report. The index also holds each imported line without letter case and leading zeros, and the fields of a line that has several. If a payout from before the import
matches, the parties are asked whether the line is itself a logged ID. If it is, the two are different payouts. If not, the payout is accepted earlier, or rejected if only a field matched, since that may be an amount.
The index is rebuilt, so this also protects imports that are already damaged.

| Option | Why not |
|---|---|
| Look up a sample at `init`, and refuse IDs that are not logged. | It misses the few damaged lines of a large file, refuses a bank's IDs from before this service, and makes `init` need the cluster. |
| Compare without the lookup. | IDs in base 62 differ in letter case alone, and one would never be paid. |

**What remains.** An export of the wrong column, or any other change of an ID, is not revealed. "Before the import" is judged by the clock of `init`.

**Cost.** Index runs have version 2, and the first run rebuilds them. An imported ID with a capital letter or a leading zero takes a second entry of 24 bytes. A file in which half of the IDs contain a space needs `--verbatim-ids`.

**Tests.** `TestImportRefusesFormattedIDs`, `TestChangedImportedIDIsNotPaidAgain` and `TestLogDecidesWhatImportedLineMeans` in bank.
