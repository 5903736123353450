# `cancel --expected` called the platform's own payout a thief's

Status: fixed. Rank 1.

Found by a model that tested the bank's ledger. A backend signed names with a decomposed accent, a zero-width space and a soft hyphen, and exported
the same bytes to a payout file. `cancel --expected` exited with 3, the table prescribed fresh IDs, and the bank made 6 payments for 3 payouts.
`reconcile` reported `different_payout`.

**Cause.** The message format permits such text, the file reader normalizes it, and both commands compared bytes. No file could express the signed
message.

**Fix.** `NormalizeMessage` passes the logged payout through the reader's normalization of text and accounts before any comparison. After a conflict,
`cancel` asks again with the logged message, so it compares a receipt, which `--policy` verifies; before, exit code 3 rested on the gateway's word. A
logged payout that only lacks optional fields of the row, as earlier releases signed it, gives exit code 2 with a note. A conflict under the same key
whose message is archived gives exit code 1, since nothing can be compared. Differences are quoted in ASCII.

**Options and wrong guesses.** Refusing such messages in the replicas would break backends and would not help with those already signed. Skipping
normalization for `--expected` would break the files that `custody sign` normalized. A thief can also omit an optional field, but then pays the same
payee the same amount, and a replacement is the safe reissue; `reconcile` still lists it as different. Putting the comparison into `internal/verify`
failed the test of import boundaries, so it is passed in as a function.

**Cost.** One more call after a conflict. An archived conflict needs an operator. A conflict with a key that is not granted still rests on the refusal
of three parties, as relayed by the gateway.

**Test.** `TestProcedures/ReissueTablePaysEachDebtOnce`, `TestLoggedMessageEqualsTheRowWithItsFields`, `TestOtherPayoutDiffersAfterNormalization`,
`TestUnreadMessageIsAConflictOnlyUnderAnotherKey`.

**Later.** `TestLoggedPayoutPermitsOnlyASafeReissue` and `TestUnreadMessageDecidesNothing` have replaced the last two tests.
