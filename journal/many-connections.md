# Hundreds of clients that connect together

Of 400 clients of 40 submitters that started together on separate machines, 48 never became ready. Of 120 load generators, 100 timed out while they listed 2,000 keys.

## Method

`go test ./test/startup -run Together -v -submitters 40` starts 400 clients in 40 processes at the same moment, on the emulated reference network with 2,000 keys. Each waits until it is ready, signs one
request, and checks its readiness for 10 s more. The cluster, the emulator and all clients shared 8 cores, so the times are far longer than on separate machines.

## Causes

1. **Stripes.** Each connection opened 31 further TLS connections at once, which is 12,800 handshakes for each replica, against a table of 512. They evicted each other and the first
   handshakes of other clients. A client did scale its stripes by its share of the load, but before any load exists, each takes its share for the whole.
2. **Keys.** Each client fetched 2,000 keys from each party, about 350 kB. That is 11 s of every party's 100 Mbit/s, which the votes and the answers to pings share.
3. **The generator's list.** It fetched all seven parties' lists of keys and the bundles that prove them, from a public API that is limited to 20 Mbit/s.

## Changes

The party decides in the first two cases, because only it sees how many clients there are. That also protects it from earlier SDKs.

- The listener sends the striping marker to four clients a second, and among more than 16 only to busy ones. This replaces the client's estimate of its share.
- The list of granted keys, which starts a client's download, goes to 16 clients at once and two a second. The others fetch each key at its first use.
- The generator asks one party, and verifies nothing, since a wrong key only gets its requests refused.

- A handshake may take 8 s instead of 2 s.

| Variant, one run each | Clients with a receipt | Ready: median; last, s |
|---|--:|---|
| 9c60989 | 20 | 40.1; 40.8, of those 20 |
| paced stripes | 236 | 3.6; 23.4 |
| and limited lists of keys | 400, and 371 after a small change | 3.1; 8.9 and 3.0; 13.2 |

Two guesses were wrong. I first scaled the threshold for a busy client by the round trip, but a saturated host inflates that, so quiet clients counted as busy. It is now a constant.
I then blamed the timeout of the handshake for the remaining dials. A count showed seven SYNs for each dial instead: the clients' processes starved the emulator, and its packets waited for 2 s.
The test now runs the clients at the lowest priority. I kept the longer timeout, although it gained nothing measurable by itself.

## Results

9c60989 and a1df6e7 alternated three times, with the clients at the lowest priority.

| | 9c60989 | a1df6e7 |
|---|---|---|
| clients with a receipt, of 400 | 26; 44; 109 | 400; 400; 400 |
| the last of those was ready after, s | 44; 34; 55 | 5.4; 4.8; 4.8 |
| the last of those had its receipt after, s | 49; 42; 59 | 5.8; 4.9; 5.0 |
| 120 generators, one run: the last had its list of keys after, s | 10.5, and 7 got no receipt | 1.5 |

With the gateway's `BurstSize` of 15,000, all 400 had a receipt within 7.9 s (one run). In each run with 400 clients, up to 14 were briefly not ready afterwards. The test first failed on that, and now only reports it:
it also happened to one of 40 clients on two cores, and the likely cause is that a process at the lowest priority reads no answer for 2 s. Separate machines were not measured.
A [review](review-changed-tests.md) has confirmed that cause, and made the test fail in every other case.

## Descriptors

A replica divided any limit into fractions, so at 1,024 descriptors it admitted 224 clients but only 112 handshakes. It now needs 4,000, and reserves fixed numbers for files, peers and handshakes.
4,224 would have kept the old fractions, but Linux's default hard limit is 4,096, and Go raises the soft limit only to one below that.

## Telling a client about the limit

| Option | Verdict |
|---|---|
| a response frame | An earlier SDK backs off only if it has read no payload, so it would redial every 250 ms or sooner. |
| keep the connection open until a place is free | It needs a second limit, and a refusal beyond that one. |
| a probe with the cause in its sequence number (kept) | An earlier SDK ignores it and still backs off. |

The replica waits for the client to close, since closing a socket with an unread ping resets it. Three parties must state the same cause before the client reports it.

## Failover

Serving a new client on probation would need no wait at all. But a 33rd client beside healthy ones would then be ready for a second and be evicted, so I did not build it.
Instead a connection yields after 1.5 s of silence, and the refusal says when that can first be. This replaces the client's growing redial delay, with which the wait would have been 2.1 s by calculation.
