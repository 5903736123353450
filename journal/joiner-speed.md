# A joiner's latency, and the time until it is complete

## One request for chunks and branches

While each receipt needed a joiner, 2% of old IDs raised the p99 from 161 ms at 10^6 entries to 592 ms at 10^8. A record is verified by the digest in its parent, so the joiner fetched one level after another.

It now lists what it lacks, from the root downwards, and sends that list to one peer. Any prefix of the response can be verified. I did not put the entries into the answers:
six peers would send what one suffices for, and none knows which branches the joiner has.
