# An ID that an opaque message had taken could never be settled

Status: fixed. Rank 2.

**Found by** two models, which tested the clients and the bank. A backend omitted the member `type`, so its message was signed as opaque. `cancel --expected` saw the payee in it and demanded the banks' refusal.
`bank refuse` always failed with "message is not a payout", and so did a replacement, so the documented steps never paid the debt.

**Cause.** The refusal required a payout message, although it needs only the request ID.

**Fix.** It takes the ID from the receipt, and still fails if that ID was imported as paid. Exit code 3 for every opaque message was rejected: a bank may execute such messages without the ledger.

**Cost.** None.

**Test.** `TestOpaqueMessageCanBeRefusedUnlessItsIDIsPaid`, which failed without the fix.
