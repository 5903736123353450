# Pages and messages that said something false

A model that used the product as a merchant and a bank found six true-looking statements that were false.

| Statement | Cause | Rule now |
|---|---|---|
| The status page called a void payout valid. | It verified the receipt offline, and a void is later than the receipt. | Each verdict on a logged request passes through the party's current voids. Without them the verdict is "cannot say". |
| It called a key active whose payouts were all refused. | It knew only the key's own freeze and limits. | The ledger describes a key's whole access. "Active" needs an unrevoked submitter and no restriction at all. |
| It did not say which of several receipts had failed, and a truncated line hid the next. | It split the text only between `}` and `{`. | A line that starts an object starts a value, and each result has its line. |
| `governance list` said that a frozen key signs any amount. | Keys were grouped only by their limits. | The freeze is part of the group. |
| The curl example's payouts were rejected by the ledger. | They had no account and no bank. The SDK example had the same defect. | The test of the examples passes their output to a new ledger. |
| An unknown member got an error about sorting. | The parser reported what it expected. | It reports what it found. |

## Options for the voids

| Option | Result |
|---|---|
| Ask the party about the receipt's submitter. | It reveals a part of a pasted receipt, and the page promises to send none. |
| Fetch the voids with the page, as the policy is. | A tab that is open during a theft would call void payouts valid, which is when the answer matters. |
| Verify the voids in the browser, from the proposals. | The party serves the script, so that proves nothing more, and it would be a second implementation of governance. |
| Fetch all voids for each check. | Chosen. There is at most one for each submitter. |

`can_pay` is a second description of the rules, so a test compares it with the state machine's own checks under all 256 combinations of eight restrictions.
It ignores what remains of a daily total, which is private. So a key with any limit is "usable only within the restrictions", and never "active".

The text of a refusal is compared among replicas, and the parser's errors are such texts. Old and new replicas give two texts, and three of any five honest parties still agree.
The SDK also runs the same check before it sends.

## A blocked standard error

`slog` writes under a mutex, so one full pipe stopped every goroutine that logged, and the runtime ends a process whose standard error has no reader.
A non-blocking descriptor was the smallest fix, but its flag is shared with the parent and the terminal, and it does nothing for a stalled file system.
Servers now queue up to 1 MiB of lines for one goroutine, and wait at most 1 s for it at exit. The cost is that SIGKILL can lose the lines of the last moment.
A panic's trace is still written by the runtime, and can block; that process has already failed.
The monitor keeps its blocking output, because an alert that is dropped is worse than one that is late.
