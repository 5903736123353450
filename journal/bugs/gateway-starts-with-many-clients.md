# A gateway that started in the same instant as hundreds of clients was refused

Status: fixed. Rank 2.

**Found by** the model that fixed [a gateway's later start](gateway-refused-beside-many-clients.md), in the queue model.

**How it shows.** 400 clients of 16 submitters start with 88,000/s, and a gateway of one of those submitters with 3,000/s. It has 457 to 698 refused calls in three of eight settings, against 430 to 1,962 in seven before that fix.
Those three have a capacity of 125,000/s, or 250 ms of signing delay. With a submitter of its own, the gateway has none in any setting.

On 19 machines, four gateways with a submitter of their own refused about 10,000 calls in the first 4 s of 70,000/s, and the parties counted all 404 clients as saturated. The model shows that with commits of 300 ms and a signing delay of 170 ms.

**Cause.** Any delay of 136 ms after the commit ended slow start and counted as saturation, although the model's queue was empty. With the envelope gap of 400 clients a round takes a second, and a grant then grew by about a quarter in each.
While all clients wait for credits, each gets an equal share. The start forms a queue that ends the gateway's slow start, and its rate is 14 times that of another client.

**Tried.** The division in two passes had no refusal in any setting, but failed `TestOverloadOfAVerySmallClusterKeepsPromisedLatency`.

**Fix.** The threshold of saturation includes 4/5 of the gap that the number of clients causes, so it is 496 ms with 400 clients and unchanged with one. In slow start a client also gets its part of all demands, up to an eighth.
The table shows the four gateways' refused calls of ten requests and their p99 in ms, beside 400 clients. The column titles give the clients' rate, the capacity, the commit time and the signing delay.

| Variant | 60,000; 125,000; 300; 170 | 88,000; 125,000; 130; 100 | 88,000; 160,000; 300; 250 | 88,000; 125,000; 300; 250 |
|---|---|---|---|---|
| before | 2,199; 960 | 1,141; 760 | 2,582; 1,020 | 2,800; 1,090 |
| only the part of the demands | 2,009; 1,010 | 1,136; 780 | 2,053; 1,440 | 2,073; 1,200 |
| only 0.4 of the gap | 1,074; 2,940 | 0; 1,680 | 2,463; 1,030 | 2,979; 1,130 |
| only the whole gap | 0; 2,350 | 0; 1,680 | 0; 3,050 | 2,714; 5,070 |
| **4/5 of the gap, and the part of the demands** | 0; 2,000 | 0; 1,230 | 0; 2,070 | 1,954; 2,920 |
| the whole gap, that part, and a ping after each answer | 0; 1,830 | 0; 1,090 | 0; 1,940 | 0; 3,720 |

The 400 clients gain too: their 6,602 to 8,280 refusals in the last two settings are gone. The extra pings were not built, since they cost CPU time in an overload.

On 19 machines at 100,000/s, the gateways' worst window was 476 to 873 ms in three starts, against 674 and 1,494 ms. None of those five starts had a refusal, while 8 of 17 earlier ones had.

**Cost.** An overload by many clients is noticed later. At twice the capacity, the model's p99 in the first 8 s rose from 2.3 to 3.0 s with 400 clients at 100,000/s, and from 1.85 to 2.15 s with 120 at 20,000/s. The later p99 and the goodput are unchanged.
On the 19 machines, an overload of 160,000/s had an accepted p99 of 1.9 to 2.7 s, and the earlier rule 2.2 to 2.8 s on other hosts.

**Limit.** The last column still has refusals. There the parties take 550 ms without any queue, and a load that takes almost 90% of their capacity starts at once.

**Tests.** `TestGatewayStartsWithManyClientsNearCapacityWithoutRefusal` and `TestGatewaysStartWithManyClientsOnSlowPartiesWithoutRefusal`.
