# A client refused the calls that would be late

This rule came with 521b5356, and **was removed**: it [refused calls after faults](bugs/deadline-refuses-after-faults.md), and had shown its gain only in the queue model.

## Problem

A client refused calls only after its queue had grown for 1.2 s at saturated parties. The calls that collected before that were sent, up to 7 s late. That is the [overload from a cold start](bugs/overload-from-a-cold-start.md).
A sweep of the queue model showed that a small overload is worse than a large one, because the order flips between oldest and newest first without a refusal.

Two [earlier rules](stalling-signer.md#when-to-refuse) replaced the refusal after 100 ms with a deadline, and so let calls wait longer. This one keeps that refusal, and only shortens waits.

## The rule

A small write is refused if it has waited for over 700 ms, and its wait and the latest round exceed 1.8 s. The envelope gap counts too, unless the grant still grows. The parties must be saturated, or the queue must exceed a grant.
If the queue also grows, the overload begins at once. The rule is off for 5 s after a stall and until its backlog is gone, and if a round alone takes 1.8 s.

## Results

These figures are of the queue model, before the [bound on overlapping grants](bugs/grants-overlap.md): 400 clients start together for 8 s at a multiple of 160,000/s. Each cell has the p99 of all accepted calls in ms before and after, and then the refused percentage.

| Base latency, intake time | 0.8 | 0.95 | 1.1 | 1.5 | 2 | 4 |
|---|---|---|---|---|---|---|
| 400 ms, 2 ms | 960, 960; 0, 0 | 1,070, 1,070; 0, 0 | 2,640, 1,990; 3, 5 | 2,260, 1,420; 31, 33 | 1,430, 1,420; 48, 48 | 1,820, 1,820; 75, 75 |
| 400 ms, 12 ms | 1,290, 1,290; 0, 0 | 1,610, 1,610; 0, 0 | 2,220, 1,740; 10, 10 | 2,210, 1,640; 34, 34 | 2,320, 1,730; 51, 51 | 2,560, 1,860; 75, 75 |
| 800 ms, 8 ms | 2,130, 2,010; 0, **6** | 4,600, 2,070; 2, **22** | 4,080, 2,110; 20, 32 | 4,610, 2,180; 41, 46 | 2,890, 2,320; 56, 56 | 2,450, 2,180; 77, 78 |

**Costs.** With slow commits, calls below the capacity are now refused, where they were late. After stalls of 3 s at 80% of the capacity, 9,800 calls were refused and 138,000 late, against none and 175,000.
At 1.1 times the capacity, single clients take a slow round for a stall and keep a p99 of up to 5.3 s. The figures of one client's cold start did not change, and large calls are exempt.

On real processes, 64 clients offered 5,000/s to a cluster on one core, of a machine with a load average above 200. That showed no gain: 3.6 to 6.0 s against 4.8 to 6.1 s, in four runs each.

## What lost

| Variant | Result |
|---|---|
| A stall extends the allowed wait by its duration. | Refusals in four tests of stalls. |
| A stall is a silence of two rounds. | It passed all tests, but 400 clients got 42 refusals after stalls of 800 ms, which had caused no miss. `TestShortStallsOfManyClientsNearCapacityCauseNoRefusal` has that case. |
| A late call never begins an overload. | The queue stayed at the deadline, and the steady p99 of a large cluster was 2.0 s instead of 1.5. |
| Only saturated parties cause a refusal. | 2.05 s for the worst client, because a client learns of the saturation up to a gap late. |
| The gap always counts. | A gateway that starts below the capacity had 156 refusals. |
| Late calls go last instead of being refused. | Up to 3.3 s below the capacity. |
| A client with waiting calls pings four times as often. | Slow start overshot, and the p99 at twice the capacity was 2.0 s instead of 1.9. |
