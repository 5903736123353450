# Rewriting the design pages

## The problem

The 18 pages of `docs/design` had 30,800 words by `wc -w`. They mixed three things: safety arguments, descriptions of mechanisms, and lists of cases
and tests. The argument for a joiner was split over two pages, half of it in a table, and the terms of a proof were often defined only in the code.
Most package comments had two sentences and a link to such a page, so a change to a mechanism had no description beside it.

## The decision

Nine pages of about 12,500 words keep the architecture and every safety argument. An argument states its claim and assumptions before its steps. Each
mechanism moved into the comment of its package, as in etcd's `raft`, and the formats of the ceremony entries into the reference.

| Removed | Where it is |
|---|---|
| the effect that each fault scenario requires, and the list of schedules | the scenarios in `test/faults` and `test/schedule` |
| the tests and seed counts of each suite | `go test -v`, and the calls of `suite.RequireFull` and `suite.SelectCount` |
| the history checker's table of claims | the constants of `history.Check` |
| tuning details of the margin, penalties, quotas and permits | the comments of their constants |

Comparing the arguments with the code found no bug, and four statements that were incomplete. Recovery also assumes that no earlier run had a deeper
pipeline. A block's time may exceed a voter's clock by more than 5 s if its parent's does. A nonce's seed does have temporary copies, which are
erased. And a refresh must not reuse an approver's key either.
