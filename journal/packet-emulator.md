# Real packets in the fault tests

A pair that was paused for 15 s needed 10 to 17 s to count again on separate machines, and the fault tests showed nothing of it. Their link proxies
terminate TCP, so they have no loss, no slow start and one stripe. Their faults also lasted 5 to 7 s, and never hit a party twice in a row.

## Design

`test/packetnet` routes a part of 127.0.0.0/8 to a TUN device in a private network namespace. The destination address names both nodes, and the
emulator exchanges two of its bytes, which keeps the checksums valid and tells the answer's direction without looking at ports. So the servers
listen on 127.0.0.1 as usual, and the Byzantine proxies work unchanged.

- The kernel here has no netem, and a veth pair for each node would need a namespace for each party.
- Each socket of the product asks for BBR, which a privileged process gets. The route locks CUBIC. On separate machines the servers run
  without privileges, and the kernel allows only Reno and CUBIC.
- The emulator runs in the test's process, so that a scenario can change its links.

The first version wrote through one `os.File`, whose write lock serialized all nodes. At 110,000 packets a second the kernel's round trip rose
from 30 to 109 ms and the p99 was 839 ms. With one `write` system call for each packet and no lock, the p99 was 235 ms. The emulator takes 1.6 cores.

## The measure

A return's stall lasts from the step until the first receipt of a request that was *scheduled after* it. That includes the leader change, the
backlog in front of that request and its own latency, so it is stricter than the longest gap between two answers.

The emulator reproduced the problem at once: 8.3 s after 15 s, with 97,936 misses. Separate machines gave 8.0 s and 79,123.

## The load generator

`custody bench` timed `ed25519.Verify` before the load, when it ranged from 47 to 131 µs, and counted the start-up in the CPU time. It now samples
during the load and leaves out the first two seconds. One goroutine generated at most 147,000 single calls a second, so there is now one for each
30,000/s, and a finished call's goroutine takes the next call with its grown stack.
