# A replacement that was imported as an ID does not block its family

Status: open. Rank 2.

**Found by** a model that tested the bank's ledger.

**How it shows.** A ledger is created or recovered with a paid replacement as a bare ID in `--paid`, although the documents, those of `97c0637` too, ask for its message. It then pays the first payout, or another replacement.

**Cause.** Only a message has `replaces`. The log has a salted commitment, so an imported replacement's ID cannot be told from that of an ordinary payout.

**Partly fixed.** When `accept` sees such a replacement's receipt, it records the family in the journal. If the same run would pay a member, it decides nothing, and the repetition rejects that member.
So accepting the earlier files of receipts once more repairs a ledger. Until then the bug remains.

| Option | Why not |
|---|---|
| Reject each family that began before an imported ID of its key was logged. | That rejects the unpaid payouts from before `init`, and the replacements of returned ones, at every bank with a correct import. |
| Refuse a ledger with imported IDs. | Nearly every ledger has them, and `97c0637` stored only IDs. |

**Test.** `TestReplacementImportedAsIDBlocksItsFamily` in bank is expected to fail. `TestReceiptRevealsFamilyOfImportedID` failed before the partial fix.
