# The clients could not send an archived first payout with its replacement

Status: fixed. Rank 2.

**Found by** a model that tested the real programs after all parties had lost an old message.

**How it showed.** A backend passed a first payout and its replacement to the Python client, one after the other. 3 of 10 replacements went in another call than their first payouts. They were signed unchecked, and without `replaced`.

**Cause.** The gateway has an archived payout only if the same HTTP call contains it, and both clients choose their own batches. At first we only told their users to add the field themselves, which left the replacement unchecked.

**Fix.** The method for payouts takes the first payout as an optional argument. The pair is one request of a separate batcher, so no retry or halving separates it. The first payout is logged, and so needs no approval.
Taking the first receipt instead would have needed a copy of the gateway's checks in each language.

**Cost.** One optional argument. It covers only a private first payout, as the route does.

**Test.** `checkFirstPayout` in `TestClientsOnRealCluster`, with a key that needs approvals. With really archived payouts, the Python client got `replaced` for 9 of 9, and `invalid_request` for a replacement at another bank.
