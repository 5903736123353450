# A row without a scheme was sent to the archived ID of a private payout

Status: fixed. Rank 2.

**Found by** a model that read the [fix for logged private payouts](clear-row-sent-for-private-id.md). Another model reproduced it on real processes.

**How it showed.** All parties had lost the message of a private payout. A file with an objection had that payout's row without a scheme. `custody sign` sent the row in clear, and the parties refused it as a conflict.

**Cause.** `archived` counted as a logged row that may be sent, although that answer does not show the kind of the message.

**Fix.** The command first passes such a row to `/v1/cancel`. The ID is logged, so that cancels nothing. The SDK compares the message with the entry's commitment itself, and the parties get it only if it is the logged one.
Refusing every such row would have been simpler, but an expired public row could then never get its receipt again.

**Cost.** One further call for such a row. A token without the route `cancel` gets `forbidden` for it.

**Test.** `TestRowWithoutASchemeIsSentToAnArchivedIDOnlyIfThatHasItsMessage` fails without the fix. On real processes, the private payout's row was refused locally, and an archived public row got its receipt.
