# Saying whether the cluster can sign

With three signers dead, or three clocks 8 s ahead, nothing signed while every report was green. A replica knew only
its own signers and clock, and the SDK only which replicas answered its pings.

## Options

Only the last was built.

- **Sign a probe.** It tests the real thing, but adds log entries or spends nonces, and names no cause.
- **Derive health from consensus and the coordinator.** Under clock skew they blame the wrong side: with parties 1 to 3
  ahead, the status command listed parties 5 to 7 as skipped leaders.
- **Heartbeats on their own lane.** Each replica dials all six others, so a second process with the same key is seen even
  if it listens elsewhere. One function finds the largest set of healthy parties that all hear each other.

The SDK and the status command take the majority of at least five diagnoses. The rule is conservative: a party with any
problem counts for nothing, although a skewed party's signer and a signerless party's vote might together suffice.

## Measurements

Single runs on seven parties of real processes, on a shared 32-core machine at a load average of about 200. Clocks were
shifted by building the binary with an overlay of Go's `time.Now`. A signing attempt failed in every row.

| Fault | `/status` | `/readyz` |
|---|---|---|
| three signers killed | 0.07 s | 0.11 s |
| three signers paused, first version | 4.4 s | 4.5 s |
| three signers paused | 2.0 s | 2.1 s |
| three replicas paused | 1.3 s | 1.6 s |
| three replicas restarted 8 s ahead, start-up included | 0.9 and 2.5 s | 0.3 s, naming two and the third as unreachable |
| gateway 20 s ahead | | 0.04 s |
| submitter revoked | | 0.18 s |

The first version waited for a paused signer's connection to time out. It also made the operator's guide fail three runs
in four, because `status` ran before the first heartbeats; `setup policy` and `dev` now wait for them.

An idle replica misses the target of 1% of a core on that machine: 11.7% before heartbeats, 13.5% with them, and 6.0%
after the transport, consensus and signing were rebuilt and the heartbeats' ticks aligned. In a profile of the second,
the exchange's own goroutines had 4.5% of the samples and the Go scheduler half. A quiet machine was not available.
