# One budget for the gateway's calls and connections

## Problem

The gateway is documented to need 2 GiB. Its budget of 384 MiB counted only the bodies and results of calls. Testers exceeded 2 GiB with idle connections that had carried a batch (2,896 MiB), and with lookups during a stall (2,725 MiB).

These are the heap and stacks of one idle HTTP/2 connection, measured in a test with 300 of them:

| The connection has carried | Before | With pooled buffers | Charged |
|---|--:|--:|--:|
| one request | not measured | 54 kB | 59 kB |
| a batch of 140 kB, and a client that accepts frames of 1 MiB | 501 kB | 220 kB | 239 kB |

## Options

- **Pool the buffers, and nothing else.** What remains belongs to `crypto/tls` and to the HTTP/2 framers, which never shrink their buffers. 20,000 connections of 220 kB are still 4.4 GB.
- **Charge each connection the worst case.** Then only 6,000 fit, although 20,000 that carry single calls need about 1 GiB. Rejected by that calculation.
- **Charge by the bytes that a connection has carried.** That is an upper bound, but every long-lived connection reaches the worst case. Rejected for the same reason.
- **Give connections a fixed share.** Calls can take about 800 MiB of real memory, which would leave room for 11,000 connections even while there is no call.
- **Charge the peak size of each buffer, in one budget with the calls.** This was built.

## Design

A connection is charged a fixed size when it is accepted, before it has shown a token. It is charged more whenever its largest TLS record, frame, header list or number of concurrent calls grows.
A call's reservation counts twice, because the SDK copies each request, and an admitted call adds 8 KiB for its goroutine. A payout that needs a lookup reserves for that goroutine too.

The sum is at most 1,400 MiB. The gateway makes room by closing the connection that has been unused for longest. Calls and their connections may take 90% of the sum, and a further call gets `overloaded`.
The other 10% lets a new connection send its request before it is the oldest.

## Peaks

Each run had a cluster, a gateway and its callers on three cores. The callers first made one call on each connection. They then repeated calls for 25 s, during 18 s of which three parties were paused.
The figures are peak resident memory in single runs, without a cgroup limit.

| Callers | After the first calls | After the stall | Calls without a response in the stall |
|---|--:|--:|--:|
| 18,900 HTTP/2 connections, messages of 16 KiB | 1,740 MiB | 1,847 MiB | 32,944 of 82,702 |
| 18,900 HTTP/2 connections, two small calls on each | 1,357 MiB | 1,706 MiB | 4,518 of 152,168 |
| 8 HTTP/2 connections, 9,000 small calls on each | 73 MiB | 1,785 MiB | 1,773 of 251,363 |
| 18,900 HTTP/1.1 connections with TLS, messages of 16 KiB | 1,330 MiB | 1,791 MiB | 8,864 of 91,777 |

A tester had measured 5.8 GB for 18,900 such connections as in the first row. The last column mixes closed connections with the callers' own timeouts on saturated cores, which were not counted apart.

## Under a cap

These single runs had a cluster, a gateway and its callers on five cores. The cap was `ulimit -d`, since no cgroup of our own was available. All but the first had 18,500 idle HTTP/2 connections, and all but the first and the last a stall.

| Callers | Peak resident memory | Under `ulimit -d` of 2 GiB |
|---|--:|---|
| 9,000 connections, one batch of 40 payouts on each | 1,719 MiB | survived |
| 480 with batches of 380 expired payouts | 1,739 MiB | survived |
| 480 with batches of 380 replacements | 1,746 MiB | survived |
| 16 with bodies of 61 MB | 1,789 MiB, without the cap | out of memory |
| 30 with batches of 15,000 unknown keys | 1,771 MiB, without the cap | out of memory |
| 12 with 11,200 payouts that conflict with messages of 16 KiB | 1,783 MiB, without the cap | out of memory |

That cap counts all writable mappings, which reached 2,160 MiB. They include the ballast of 128 MiB, which is never touched, and the pages that the runtime has returned. So it is stricter than a limit on resident memory.
The last row had 1,722 MiB and survived the cap before a call kept the receipts of its conflicts. No run had a limit on resident memory.

## Uploads

Other shapes of load found [memory that no call was charged for](bugs/gateway-uploads-exceed-their-charge.md): the elements of a body that has not ended, and the decoder's buffer.

These runs had a cluster, a gateway and its callers on two cores of a busy machine. The gateway first got 18,500 idle HTTP/2 connections, and then 25 s of repeated calls over HTTP/1.1.
Three replicas were paused, except in the rows of stalled uploads and of conflicts. Each figure is one run's peak resident memory in MiB. The gateway's sockets held up to 103 MiB more, in samples.

| Callers | Before | With the charges | And the ceiling |
|---|--:|--:|--:|
| 40 with one string of 34 MiB | 2,000, 2,020, 1,996 | 2,268 | 1,715, 1,730, 1,766 |
| 12 with one string of 60 MiB | 2,209 | | 1,766 |
| 400 with one string of 800 KiB | | | 1,789 |
| 900 that stall after 14,999 empty payouts | 2,002 | 1,751 | 1,760 |
| 16 with bodies of 61 MB | 1,793 | | 1,792 |
| 30 with batches of 15,000 unknown keys | 1,784 | | 1,788 |
| 12 with 11,200 payouts that conflict with messages of 16 KiB | 1,788 | | 1,764 |
| 30 with batches of 15,000 payouts | 1,751 | | 1,749 |
| 30 with batches of 15,000 new keys | 1,714 | | |
| 480 with batches of 15,000 empty payouts | 1,775 | | |
| 400 with batches of 15,000 invalid requests | 1,744 | | |

So the three shapes that die under `ulimit -d` stay 250 MiB below the documented size. Still no run had a limit on resident memory, because the machine had no cgroup of our own.

We first guessed that charging the decoder's buffer would suffice, and the peak rose instead. The likely cause is garbage: a refused call frees its reservation at once, and its buffers only at the next collection.
On saturated cores the runtime caps the collector's CPU time, and then lets the heap pass its soft limit.

- **A limit on one JSON value** would refuse a whole batch for one oversized message, and smaller values make as much garbage for each byte. Not built.
- **Keeping the charge until the next collection** would block large calls at a gateway that is too idle to collect. Not built.
- **Measuring the process** was built. After each 32 KiB of a body, the call compares the runtime's memory with 1,948 MiB, of which the ballast is never resident. Above that it is refused, and starts a collection. A single request is too small to be checked.

**The question for a machine of its own:** does the gateway survive a limit of 2 GiB on its control group, which also counts its socket buffers?

It does. `f6f92849` ran in a control group (version 1) of 2 GiB without swap, on eight cores. No run reached the limit.

| Load, in two runs each | Peak of the group, MiB | Its TCP buffers, which that version counts apart |
|---|---|---|
| 9,000 idle HTTP/2 connections that had carried large bodies | 1,678 and 1,725 | 3 and 3 |
| 15,000 idle connections, and 480 callers with lookups during a stall | 1,721 and 1,675 | 10 and 8 |

The second load had 18,500 connections elsewhere, but that machine had only 16,384 ephemeral ports. The very large values and the stalled uploads were not run under the limit.
