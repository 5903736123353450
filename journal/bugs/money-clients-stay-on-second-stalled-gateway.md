# The clients stay on the second gateway that stalls

Status: fixed. Rank 2.

**Found by** a model that tested [the fix for stalled gateways](readers-clients-return-to-stalled-gateway.md), which caused this bug. It paused the first of two real gateways for 20 s, and later the second, under up to 100 payouts a second.

**How it showed.** In two runs, 336 and 363 of about 3,300 TypeScript payouts failed, and 476 and 481 Python payouts took over 25 s, although the first gateway had recovered.

**Cause.** The first gateway kept its mark as stalled, since no call went there. When the second stalled, the client found no unmarked gateway and kept the second for new requests.
Only a successful retry could move them, but the queued first attempts were due before the retries and took the free calls.

**Fix.** If the gateway of new requests stalls and all others are marked, new requests move to the next one. A quick refusal still does not move them to a marked gateway.
In one run of the same faults, none of 3,854 TypeScript and 4,401 Python payouts failed, and the slowest took 16.0 s.
The cost is that one slow failure of a healthy gateway can send new requests to a gateway that is still stalled, until a retry succeeds elsewhere or a call there times out.

**Test.** The case `second stalled gateway` in `TestClientsWithFaultyGateways`.
