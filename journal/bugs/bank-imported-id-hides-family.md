# A replacement that was imported as an ID did not block its family

Status: fixed. Rank 2.

**Found by** a model that tested the bank's ledger.

**How it showed.** A ledger was created or recovered with a paid replacement as a bare ID in `--paid`, although the documents, those of `97c0637` too, ask for its message. It then paid the first payout, or another replacement.
`bank refuse` confirmed that the family was unpaid, after which the decision table prescribes a fresh ID.

**Cause.** Only a message has `replaces`, and the log has a salted commitment. Take a log with A and then B under one key, and an import of B's ID. The ledger's inputs for A are the same whether B replaces A or not,
yet it must reject A in one case and pay it in the other. So no rule decides both correctly, and a fix can only ask for more input.

**Fix.** Before a run pays or refuses a family that began before the first batch, it walks the key's verified chain back to the first payout. It decides nothing if it meets an imported ID whose message it does not know, and names both payouts.
The bank supplies the receipts, or states with `--no-unknown-replacements` that the rest are no replacements. A receipt of an imported replacement records its family, now also if the import has only a variant of its ID.
The journal records where the bare IDs end in the import, so the booked lines of a successor never count.

| Option | Result |
|---|---|
| Only record the family when `accept` happens to see the replacement's receipt. | The first attempt. It helped only if that receipt came first. |
| Reject the line instead of failing the run. | A rejection goes to the platform, but only the bank can resolve this. A later line of the file may also be the missing receipt. |
| Stop at every family from before `init`, without reading the log. | That also stops a bank which has paid in log order. |
| Refuse bare IDs in `init`. | They are the documented input, and existing ledgers have them. |
| Store each ID whose receipt was seen. | The journal is rewritten at each commit, and would grow by the whole import. |

**Cost.** A bank with a correct import gets one failed run if it pays, replaces or refuses a payout that precedes an imported ID of its key, and must then make the statement. Until it has, such runs, and each before the first batch, read the
keys' entries since the oldest of those payouts. In one measurement on two cores, a first run with 10,000 payouts of 250 keys took 1.2 s instead of 0.5 s, which includes converting the index of `97c0637`.
A false statement still pays twice. So does a replacement that was logged before its own first payout, which `custody sign` refuses and the decision table never prescribes;
covering it would stop every bank with an import at its first run.

**Tests.** The five tests of bank/unknownreplacements_test.go that expect an error failed without the fix. `TestModel` now imports such an ID, and `TestProcedures/ImportOfReplacementIDPaysEachDebtOnce` in `test/e2e` runs the commands.
