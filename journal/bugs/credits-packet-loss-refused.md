# Packet loss made the parties refuse a small load

Status: fixed. Rank 2.

**Found by** the model that made a [final check](../final-check-derived-keys.md#findings). It was a regression against `9c60989`.

**How it showed.** At 1% packet loss on saturated cores, with two wiped parties and a gateway's restart, 6,669 of 49,346 requests failed. A repetition at 1,450 requests a second had 3,624 refusals with `overloaded`.

**Cause.** Retransmissions delay the pings by 30 to 250 ms at any load. A party below 10,000 credits a second took four times that delay for a queue. It reported saturation, divided its least window by four,
and tolerated less of the commit time. The latency of over a second did not fall with the window, so the throughput did. Released credits also came back in small amounts, and most of the grant went to the own cost of small envelopes.
The wipes and the restart only added to the latency.

**Fix.** The [window's new rule](../credit-rule.md) is the same for small parties, and a saturated client spends about a fifth of its grant on envelopes.

**Cost.** A call at saturated parties can wait for 250 ms for its envelope.

**Test.** `TestPacketLossCausesNoRefusalOfASmallLoad`. The earlier code refuses 1,470 of its 3,000 calls.
