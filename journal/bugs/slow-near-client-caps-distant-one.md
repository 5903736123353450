# A near client with a slow link of its own throttled a distant gateway

Status: fixed. Rank 2.

**Found by** a model that tested the limits of the flow control on real processes.

**How it showed.** A gateway at a round trip of 400 ms sent 12,000 payouts/s. Another, 2 ms away, had a downlink of 2 Mbit/s. The distant one's p50 rose to 6.4 s, and 117,800 of 432,100 payouts were refused, while the parties were half idle.

**Cause.** [No round trip counts for more than that of a saturated client](overstated-round-trip.md). The near client was saturated by its own link, so the distant one's grant was computed for 2 ms.

**Fix.** A saturated client limits the others only while this party has a queue: at its processors, its signers or its commits, or in its memory. The rule does not use the stated link delay alone, because a full link of the party raises that too.

**Cost.** On a party's full link, a submitter that overstates its round trip is limited only once commits exceed the tolerated time.

**Test.** `TestOnlyAQueueAtThePartyLimitsTheRoundTripOfADistantClient` fails without the fix. In one run of the tester's case, no call missed 2 s, and the worst p99 of a 6-second window was 1.04 s.
