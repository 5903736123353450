# A gateway that starts in the same instant as hundreds of clients is refused

Status: open. Rank 2.

**Found by** the model that fixed [a gateway's later start](gateway-refused-beside-many-clients.md), in the queue model.

**How it shows.** 400 clients of 16 submitters start with 88,000/s, and a gateway of one of those submitters with 3,000/s. It has 457 to 698 refused calls in three of eight settings, against 430 to 1,962 in seven before that fix.
Those three have a capacity of 125,000/s, or 250 ms of signing delay. With a submitter of its own, the gateway has none in any setting.

**Cause.** While all clients wait for credits, each gets an equal share. The start forms a queue that ends the gateway's slow start, and its rate is 14 times that of another client.

**Tried.** The division in two passes had no refusal in any setting, but failed `TestOverloadOfAVerySmallClusterKeepsPromisedLatency`.

**Test.** `TestGatewayStartsWithManyClientsNearCapacityWithoutRefusal`.
