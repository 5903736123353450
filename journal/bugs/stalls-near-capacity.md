# Repeated stalls near the capacity delay many clients by over a second more than they last

Status: open. Rank 2.

**Found by** a model, with a new test of the [refusal of late calls](../deadline-refusal.md). The figure is the same without that rule.

**How it shows.** In the queue model, 400 clients send 80% of the capacity, and the base latency is 300 ms. The cluster stalls twice for 1.2 s, 4 s apart. No call is refused, but the worst client's p99 is 2.35 s.

**Cause.** This is from arithmetic, not from a trace. The stall raises the envelope gap to 450 ms, and 160 ms of the first backlog remain at the second stall. With the base latency that makes 2.1 s.

**Tried.** A strict bound of 125,000 on the [sum of the grants](grants-overlap.md) gave 2.29 s.

**Test.** `TestStallOfManyClientsNearCapacityAddsAtMostASecond`.
