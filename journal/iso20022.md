# ISO 20022 in and out

## Problem

A platform's accounting system writes pain.001, and a bank's payment system reads it. The service read only CSV and JSON Lines, and its ledger wrote a format that no bank takes.

## Reading

| Option | Result |
|---|---|
| Unmarshal each transaction into a struct | Rejected on paper. An element that the struct lacks vanishes silently, which is the one thing that must not happen. |
| Validate against the schema | No maintained Go library does it, and the schema permits much that we cannot sign. |
| One table from paths to fields, and a list of harmless elements; all else is refused | Chosen. The writer uses the same table, so a field cannot be read and then lost on export. A property test writes 1,000 payouts with every field, validates them with `xmllint`, and reads them back. |

A transaction becomes a row of the existing validator. So a pain.001 file and a CSV file with the same values give the same records, and share all checks.

The public samples showed a gap. A British or American debtor's account is unique only with its bank code, which is in `DbtrAgt`, and the instruction had no member for that.
It now has `debtor_bank_code` and `debtor_clearing_system`. A key list names such an account as `CODE/ACCOUNT`. A plain number that matched any code would let a stolen key debit another customer's account at another branch.

Of the six valid samples, four sign. One has regulatory reporting, which is not signed. One has wrong check digits, a wrong `NbOfTxs` and a repeated ID.

Where the schema has a choice, such as `Cd` or `Prtry`, the instruction keeps only the value. The reader therefore refuses a value that the writer would put into the other element.

A date of execution in the past is accepted. German systems write 1999-01-01 for "at once", and a retry of an old file must give the same bytes. `pay_by` is the field that expires.

## Identifiers

A request ID has up to 128 characters, and the format 35. A hash would need a new entry in the ledger's index for each payout. The `InstrId` is the payout's location instead, with 48 bits of the ID's hash as a check, and needs no entry.

A return often quotes only the `EndToEndId`, which the platform chooses and may repeat. A replacement usually does repeat it. Then the first payout's old return file, read again, must not return the replacement,
since that would permit a second replacement of a payout that was paid. The index has the first and the last payout of each such ID, and the file is refused if they differ.
A test for a successor ledger failed at first: its import kept only the request IDs, so the lost ledger's payout was invisible, and its return matched the later one. The import now keeps those records.

## Speed

`encoding/xml` needs about 12 s of CPU time for a million indented transactions (463 MB), so the reader cuts the text before a `<` and tokenizes the blocks on all cores.
On a busy host, validating that file took 8.6 s. Dropping indentation in the workers, and giving the serial checks their own goroutine, together made it 7.3 s; a CSV file went from 2.1 to 1.8 s. These are single runs.
Looking up returns on all cores took 500,000 of them from 15.5 to 7.1 s, and parsing old receipts on all cores took a repeated `custody sign` from 14.5 to 7.7 s.

[Performance](../docs/performance.md) has the figures for a million payouts. I planned three runs of each format, but my timeout of 290 s ended the benchmark after four runs in all.
A run with ten million rows, which signs, signs again and accepts before it reports, did not finish within the same timeout, so it gave no figure.

## Review

A [tester](review-iso20022-and-clients.md) found that a return could still match the wrong payout in three ways, one of which permitted a double payment. That review has the fixes.
