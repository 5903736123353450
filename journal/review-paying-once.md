# Model review of the ways to pay twice or never

A model that wrote none of this code reviewed the bank's ledger, voids, replacements, payout files and the procedures that destroy secrets. It read
the code against each rule for paying once, and used the commands on a development cluster as a bank, a platform and operators would. No human has audited it.

## Defects, all fixed

| Sequence | Result | Fix |
|---|---|---|
| `bank init --paid` gets a JSON array, a `psql` table, CSV with a footer, aligned columns, or one ID with a spreadsheet's `'`. | Each line was a valid ID, so the import succeeded and the payouts were **paid again**: six of six such files. One plain line was enough to pass the check for CSV. | Refuse quoted, rounded and tabular lines. `--verbatim-ids` admits such IDs. |
| A bank loses its ledger, imports a returned payout and its paid replacement as documented, and repeats the return. | The ledger did not know the family, and **paid a second replacement**. | A line of `--paid` may be a payout message. Every imported member of a family needs a return, in any order of lines, since `cat batches/*` puts batch 10 before batch 2. |
| A key list has `key-{0..9} sole T`, and the bank adds `key-5 sole T UNTIL` when that key moves. | The periods were united, so **both banks** were the sole one. | Refuse a period that continues past another's end. |
| A payout file has a column `Reissue of` or `original_request_id`. | It was left unsigned, so the row was **a second payout**. | Refuse the column. |
| `bank init --state DIR --paid DIR/paid.txt` | It truncated and then **deleted the bank's file**, whose name was that of its own import. It also emptied a directory named `index`. | The import is named `imported-ids`, and files under `index` count as a ledger. |
| A replacement is logged before the return is recorded. | The rejection said that the first payout "was accepted", which the decision table reads as "it is paid". It was **never paid**. | The rejection says that nothing is paid, and the table has the case. |
| One cosigner dates its cosignature early. | That hid a slow clock at the bank, which then accepts an old checkpoint. | Three cosigners that are ahead fail the run. |
| A party moves while `operator-N/next` holds a rotation's secret. | The move's last command removed that directory, without `custody setup check`. | A move uses a directory of its own. |
| A sort code's digits occur in the account number, as `00-12-34` in `00123456`. | The number was signed alone. | The code must be whole groups of the account, or precede a whole number. |
| `Account` stands beside `To Account`, or beside an IBAN with a typing error. | The payer's account was signed. | Refuse both. |
| An account is `****6789` or `-`; a column `State` has `CANCELED_BY_USER`, or `Active` has `false`. | The row was signed. | Refuse them. |

A first rule for `To Account` also refused `Vendor account`, which is an ordinary number in the books, and was narrowed.

## Checked without a finding

- **Crashes.** Two concurrent loops made 80 runs over overlapping files: 20 were killed at a random time, 20 met the lock, and 7 hit a limit on the
  file size. After one more run, the batches had each of the 20,000 payouts once. A ledger that lacks `--last-batch` refuses to run.
- **Hiding a void** (read). A party signs a list of proposals only up to its published size, and publishes only trees that it has applied, so a lagging
  honest party cannot complete two liars' list. The members of an ended epoch cannot pass their last tree for a current one.
- **Families** (read). Ownership depends only on the first payout, so one bank decides a family. A thief's member, paid or returned, leads to one row of the decision table.
- **Key lists and receipts** with a byte-order mark, CRLF, UTF-16 or tabs give the same result. Line ends of only CR are refused.
- **A stolen key.** `cancel --expected` and `POST /v1/cancel` report a conflict, `reconcile --expected` reports different, unexpected and void payouts, and
  `replace-submitter` carries over grants, limits and prefix. Both verifiers reject a replacement with `--payouts` and `--bank`.
- **`custody setup check`** says `retired` only for a key that no later proposal can list, and only once five members of the next epoch have cosigned.
- The fifteen known kinds of wrong payout file give their expected results. The status page's fixes were read, and their browser tests pass.

## Replicas check no proof of possession

One faulty party gains nothing from that, even as the proposer, who can skip the check in `propose`. No key is aggregated, so there is no rogue-key attack.
Replicas refuse any key that is or was a party's or a submitter's, and run the followers' own parser on the result. A test gives them the log key
and colliding key IDs. What remains is a key that the party cannot use, or that somebody else can, in its own seat, which already counts as faulty.

Replicas cannot see which parties move in epoch 1, because the first log entry has no addresses. But `governance approve` compares them with the genesis
file, and five approvals include three honest ones.

## Changed tests

- The upgrade from the first version had lost its retries through the SDK, its monitor of `key-0`, and the verification of old receipts before a start can
  rewrite the policy. All three are back, for both versions.
- The check of the restored spending would have passed without it once the fixture was a day old. It now applies a block at the fixture's own time, and fails if the
  snapshot's amounts are dropped. The log holds the fixture's ports, so the test waits until all are free, for a bounded time.
- The operator's guide and the vetoed refresh are tested at least as strictly as before.
- The runbook test starts over a thousand processes. With `GOMAXPROCS=2` it took 224 CPU-seconds in place of 297 (one run of each, at the same time, on a busy 32-core host).
  That gains nothing on two cores. A fifth of its CPU time went to 359 calls of `custody setup check`, which the procedures and their checks need.

## Left as it is

- `bank return` trusts the local clock. If that is far behind only then, a replacement that was rejected earlier becomes payable; if it is far ahead, none is until then.
- A backup that has the last batch but lacks a later key list is not detected. `--last-batch` is all that the payment system knows.
- `custody sign` only warns if it cannot read the voids. The bank still rejects those payouts.
- An ID such as `payout-None`, and a status such as `Completed` in every row, are signed: each also has an ordinary meaning.
- Nothing reveals a paid-ID file whose IDs have lost a leading zero or changed their letter case.
