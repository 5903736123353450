# Feedback for the shares of an earlier SDK

## Problem

`TestReleaseGatewayKeepsFairShare` overloads a cluster through a gateway of `9c60989` and a current one, and requires a third of the receipts for each. It failed twice by chance, once in each direction:
first with 0.32 for the current gateway, and after [matching 0.85 of the earlier one's load](credits.md#a-fair-share-beside-an-earlier-sdk) with 0.31 for the earlier one.

With three clusters on six busy cores, the earlier gateway had 0.29 to 0.85 in 18 overloads, and three of the nine runs failed. A trace of one party's accounts showed why.

The earlier SDK's window is the larger of 0.6 s of its throughput and 0.85 of the others' reported load, but at most 1.2 s of its throughput. The current SDK got the larger of its own grant and 0.85 of the earlier one's load.
Nothing compared what the two had received, so each error persisted.

| Direction | Mechanism |
|---|---|
| The earlier SDK starves. | The current SDK's own grant keeps the latency above 1.2 s, so the earlier window shrinks in every round. Three things raise that grant: `minWindow`, a commit time that includes some queueing, and a throughput sample from a burst of releases, which was 15,000/s at a capacity of 4,000/s. |
| The current SDK starves. | The earlier SDK takes a slow cluster for a stall or a long base latency. It then assumes half of 12,000/s for up to 4 s, had 17,000 credits in flight, and refused nothing. The matched load was bounded by 1.5 s of its deliveries. |

## The rule

Each party keeps a sum of each client's delivered requests, which decays in 5 s. The *gain* of a client is the cube of the other kind's sum over its own, between 1/8 and 2. So a bias of 0.85 in the loads leaves one of 0.96 in the throughputs.

- The matched load of a current client is multiplied by its gain.
- The mean load that an earlier client reads in a pong is multiplied by its gain, while a current client is saturated. A gain below 1 raises the reported number of clients, which also divides the capacity that the earlier SDK assumes.
- In a queue, a current client's own grant falls by up to twice the earlier client's load. So the latency falls to where the earlier window can grow, and a quiet earlier client costs almost nothing.

Without a client that states no demand, no grant changes.

## Measurements

These are the earlier gateway's shares in both overloads of the test, on six cores of a machine whose load average was 500 to 770. A cluster on its own signs about 50,000 payouts in an overload, and one of several 8,000 to 34,000.

| Variant | Runs | Clusters at once | Share |
|---|--:|---|---|
| no feedback | 9 | 3 | 0.29 to 0.85 |
| a gain of 1/3 to 3 that scales only the reported load | 9 | 2 or 3, on a saturated disk | 0.45 to 0.69 |
| a gain of 1/8 to 2, and the reported number of clients | 6 | 3 | 0.45 to 0.63 |
| the same | 4 | 1 | 0.49 to 0.53 |
| **that, and the own grant also falls in any queue at a latency above 1 s** | 2 | 1 | 0.50 to 0.52 |
| the same | 9 | 2 or 3 | 0.46 to 0.52 |
| the same with AVX2 only | 6 | 2 | 0.47 to 0.54 |
| the same on a saturated disk | 4 | 2 | 0.44 to 0.53 |
| the same after the [faster start of many clients](bugs/gateway-starts-with-many-clients.md) and the [bound for starved parties](bugs/overload-of-one-core.md); six with AVX2 only | 20 | 1 to 3 | 0.46 to 0.54 |

A tenth run of the second variant failed before its load, because the release's cluster did not start on that disk.

## What failed, and the limits

- Lowering the reported load to slow the earlier SDK was wrong. It credits a stall with the capacity that the others leave unused, so it refused even less: that was the share of 0.69.
- A bound of twice the *peak* of the earlier client's load hardly helped in the model, and kept a grant at one envelope after that client had gone.
- A party cannot tell a quiet earlier client from one whose window has collapsed, and does not give up capacity that it believes to be free of queueing.
  If it takes 1 s of a queue for commit time, the earlier SDK gets as little as 0.26 in the model of `TestEarlierSDKGetsHalfOfAnOverloadedCluster`. With 600 ms its least share is 0.41.
