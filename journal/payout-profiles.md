# Profiles, and rules instead of cases for payout files

## The problem

The reader had 101 regular expressions and 42 bug reports, and still gave wrong answers. It signed rows in EUR below `USD payouts`, read `12,3333,` as 12.00, dropped the
bank code `058` because the account `0581234567` starts with it, and took `NOTPROVIDED` for a request ID. `custody cancel` let Soundex decide whether a fresh ID is safe.
The ledger paid the accounts `None` and `****6789`, which only the reader refused. And no real export could be signed without an edit, because its columns have other names.

## Decisions

**Errors and objections.** Every new check would have withheld the receipts of a file that the release had signed. So a check now only *objects*: the file keeps its
messages, logs nothing new, and its logged rows get their receipts. That replaced a flag that nine files tested. It also gave `custody cancel` a rule that the
old value checks only approximated: a file with an objection may be misread, so its difference from the log never gives exit code 3.

| Option for a file with objections | Cost |
|---|---|
| Require `--accept-value` | Two spellings of a UUID must have no override, so their receipts would be lost. |
| Look up every row | A new file of a million rows with one typing error would send a million lookups. |
| Look up all rows only if one of the first 1,000, or one that the error lists, is logged | Chosen at first, and later replaced by looking up every row (see below). A refused file of 100,000 rows ends after 1.2 s on a local cluster. It misses a logged row only behind 1,000 new ones, in a file whose listed rows are all new. |

**Titles** are compared as sets of currencies. Of the release's test inputs, that newly refuses 50 titles, most of them with two currencies or an incidental one such as `Dollar Stores Inc`.
It newly signs 11, such as `Amounts: USD,Settlement: EUR` above rows in both currencies. The sets are equal there, and only a grammar could tell more.
I deleted the rule for `Amounts in` followed by an unknown word, saw that `Values are in tiyn` was then signed, and restored it for titles that mention no currency.

**Split values.** A row's second reading is found by joining two cells and running the ordinary parser, so the rule holds for any profile. The amount is the exception: `12,3333` is no valid
amount in EUR, but is no evidence for a trailing separator either, so any number that continues after a comma counts.

**Profiles.** A file without a profile is read by a built-in one, so there is one path. A request ID must use a column that is not the payee or the amount. Such an ID would change when a
name is corrected, which pays twice, and would repeat next week, which pays nothing. A reference column is allowed, since some exports keep their ID there, and no rule can tell it from free text.
The first draft listed each column's observed values under `require`. Pasted unread, it would have signed `Cancelled` rows, an amount in the source currency, and an account without its bank code.
Such columns now get an empty list, which does not load.

**Ignored columns** are not read at all. I first still compared them between two rows with one ID, which catches two invoices under one ID. That contradicts what the user has stated, and refused a
repeated row with a new row number. The summary counts repeated rows, and `--expect-count` detects them. That was wrong, and [is reversed](bugs/files-ignored-column-hides-invoice.md).

**Accounts.** The reader and the ledger share one check. The ledger has no override, so the check refuses only what no account has, and exempts UUIDs and providers' random tokens, in which `xx` or `nan` occur by chance.
A bank code counts as contained only as a separate part. The refusal of UUID accounts was the replicas': (6/16)² × (10/16)² = 5.5% of them start like an IBAN. They are exempt from block version 5 on.
About one UUID in 2,500 also has valid check digits, and the release signed it in upper case without hyphens. It keeps those bytes.

## Comparison with the release

| Input | Same bytes | Both refuse | Newly refused | Newly signed | Other bytes |
|---|--:|--:|--:|--:|--:|
| The 815 inputs of the release's tests, with their options | 221 | 522 | 53 | 19 | 0 |
| 71 runs on the sample file and on the forms in which people save it | 48 | 22 | 1 | 0 | 0 |

The 53 are the 50 titles, two split amounts and one bank code without a separator. The 19 are the 11 titles, four values in ignored columns, three values with `--accept-value`, and an IBAN inside
the text of an address. The one form is `BANKDEFF.`. A fuzzer that ran both readers found no file that the release signs and the new reader cannot read to the same bytes, in 250,000 runs.
On a cluster of the release, five files that only the release signs were refused, signed by the release, and then got all their receipts from the new command.

## Size

| Lines without tests and without the signing job | Release | Now |
|---|--:|--:|
| Reader, word lists and account check | 3,259 | 3,257 |
| The same, without comments and empty lines | 2,607 | 2,583 |
| Regular expressions | 101 | 66 |

The rules removed less than I expected, and profiles with their draft added about 300 lines. The first working version had 3,533 lines. A second pass removed the state that amounts carried from row to row,
the peeking in the search for the header, and several wrappers. I kept the lists of harmless columns and payable statuses, because files that pass them today would otherwise need a profile.

## Speed

`custody sign --dry-run` on a million rows with IBANs and uneven keys, on two cores of a shared host, in three alternating runs. All outputs had one checksum.

| File | Release | Now |
|---|---|---|
| Nine columns, no profile | 5.5, 6.0, 6.0 s | 5.1, 5.2, 5.8 s |
| Eight columns, with a profile | | 5.1, 4.3, 6.1 s |
| Every line ends with a comma | 12.8, 9.7, 11.8 s | 6.2, 6.0, 5.5 s |

The first version took 7.2 s for the first file and 19.4 s for the last. Testing a cell's first and last character before the patterns gave the first gain. Parsing only one second reading of a row,
plus those that can move a number into the amount, gave the second.

## After an independent test

A model that had written none of this tested it with the manual and real processes. It found that [drafts decided too much](bugs/files-draft-decides.md), that
[two invoices under one ID became one payout](bugs/files-ignored-column-hides-invoice.md), and that [a profile's text hid damaged cells](bugs/files-profile-hides-damage.md).

**Every row of a refused file is looked up.** The search among the first 1,000 rows missed a logged row behind them, which broke the promise that a logged row always gets its receipt. It is deleted, and the
ordinary run does the lookups, with its retries. The cost is time: 20,000 rows took 4.8 s on two cores that also ran the cluster, and an unreachable gateway delays the refusal by `--retry-timeout`.
The command says so first, and `--dry-run` needs no lookup.

**Alternatives in `account`.** An export with an IBAN in some rows and a sort code and a number in others had no profile at all. Treating an empty IBAN column as no missing part would have signed
a bare bank code for `{BLZ} {IBAN}`, so the profile names its alternatives.

**A UUID account with valid check digits** keeps its form as an IBAN, and the reference now says so. It is the same 128-bit value, so it names no other payee. Signing it as written would give a logged row
other bytes and a conflict. An objection would stop one correct row in 2,500, and its override would sign the same bytes.

**Size.** These fixes added about 35 lines, and five simplifications removed as many, so the count of the table above is now 3,257. The name of the amount's column has only the titles' rule,
one pattern finds a date's time of day, one list holds the values that contradict a payment, the draft judges no value, and the profile's loader has two cases fewer. Two larger cuts were rejected.

| Cut | Lines | Why it was rejected |
|---|--:|---|
| The shortcuts for plain accounts, plain unsigned cells and second readings | about 20 | Validating 200,000 rows took 3.1, 3.2 and 4.0 s instead of 1.0, 1.6 and 1.3 s, in one run each on three files. |
| The list of payable statuses | about 35, not built | Every file with `Status` set to `Approved` would need a profile, and `--expected` would need a new rule for withheld rows. |
