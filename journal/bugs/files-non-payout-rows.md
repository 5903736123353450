# A commented-out row and a totals row were signed

Status: fixed. Rank 1.

Found by a model that tested payout files on real processes. A row disabled with `# ` was paid under the new ID `# comment-2`. A totals row with its
key filled down was signed as `Total`.

**Cause.** Nothing looked for comments, and a totals row was recognized only by having few values.

**Fix.** An ID or an unquoted first cell that starts like a comment is refused, and so is an ID with a totals label as a word.

**Options and wrong guesses.** `#1001` is a shop's order number, so it passes if every row has one. One base64 ID in 4,096 starts with `--` or `//`,
which would refuse most large files of such IDs, so text that looks random is exempt. `total-1` passes.

**Cost.** A file that mixes `#1001` with other IDs must be split.

**Test.** `TestRowThatIsNoWholePayoutIsNotSigned`, `TestUnusualIdentifierIsSigned`.
