# `cancel` permitted a fresh ID although the logged payout paid the same payee

Status: fixed. Rank 1.

**Found by** a model that tested the fixes of payout files.

**How it showed.** For a file with an invisible character before an opening quote, the release had signed the beneficiary with its quotes. After the upgrade,
`cancel --expected` exited with 3, and the fresh ID paid the account again. The same followed from an extra `pay_by`, the bank's name in another case, another amount or
another key. With the request ID in that cell, the release had signed another ID, and the command exited with 0.

**Cause.** Any difference counted as a thief's payout. For another key, the command also relied on a refusal that the gateway relayed without proof, or compared no message.

**Fix.** Exit code 3 needs a receipt whose message cannot pay the row's payee. Accounts are compared loosely, because a wrong match only leaves the answer undecided.
A conflict without a message exits with 1. So does an ID that the release read with its quotes; the error names the ID to cancel first.
Emulating the release's parser was rejected: it covers one cause of a changed text, and a corrected export is another.

**Cost.** Another amount for the same account, and an ID under a key that is not granted, exit with 1 instead of 3. The second needs an operator to show the message.
Two accounts of one payee that share no number still count as different payees, since a thief keeps the beneficiary's name.

**Test.** `TestLoggedPayoutPermitsOnlyASafeReissue`, `TestRequestIDThatWasOnceReadWithQuotesHasTwoReadings`, `TestUnreadMessageDecidesNothing`, and `testPayoutCommands` in test/clients.
