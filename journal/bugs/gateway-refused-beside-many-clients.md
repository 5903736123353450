# A gateway that started beside hundreds of busy clients was refused

Status: fixed. Rank 2.

**Found by** the model that ran [400 clients on separate machines](../credit-rule.md#on-separate-machines). Another reproduced it in the queue model, from which all figures here are. The fix was not run on those machines.

**How it showed.** 400 clients of 16 submitters sent 88,000/s, at a capacity of 160,000/s. A gateway of one of those submitters started with 3,000/s, and about 1,300 of its first 3,000 calls were refused. A gateway with a submitter of its own had no refusal.

**Cause.** Each client demanded twice its cost in flight, less its own limit. So steady clients demanded all shared credits, although they used none, and the gateway got a 400th of them.
The queueing delay was just high enough to end its slow start, so its grant grew by little more than that share in each round.

**Fix.** A client demands twice the part of its cost that its own limit does not cover. That gateway now has no refusal, whether it starts after the others or with them.

A division in two passes, first of the uncovered costs and then of the room for growth, also ended the refusals. But it was longer, and an overload of a very small cluster had a p99 of 5.3 s with it.

**Cost.** None was found. Beside an overload by 4 to 64 connections, a client at 80% of its share had 1,772 refused calls in ten runs, against 2,557.

**Limit.** A start in the same instant was [still refused](gateway-starts-with-many-clients.md) at a lower capacity or with more delay, until a later fix.

**Test.** `TestGatewayStartsBesideManyClientsOfItsSubmitterWithoutRefusal`.
