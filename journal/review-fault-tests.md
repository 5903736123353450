# Model review of the ported fault tests

A model that wrote none of the tests compared `test/{faults,history,e2e}` and parts of `test/byzantine` at d32f6a5 with the release,
0bf4ecd. It read the code and ran no scenario. This is not a human audit.

## Checked

- All 44 scenarios of the release exist, two under new names. There are now 56.
- Crash and link faults read the current leader. Byzantine scenarios make a faulty party the leader, or the next leader, before the onset.
- The new scenarios include `pause-changing-pair`, `pause-follows-leader`, `starve-parties`, `submit-to-leader-only`, `gateway-killed`,
  `send-unlogged-packages` and `gateway-reaches-five`. `propose-late` is the leader just inside its timeout.
- The benchmark keeps its rate, round trip, fault duration and 2 s limit, and now also fails on any miss.
- The history checker keeps its checks, and adds two on shares: evidence must precede them, and the key must be the entry's.
- No end-to-end test was deleted. Two were renamed.

## Findings

The port is not yet as strict as the release in findings 1 to 4, 7, 9 and 10.

| | Severity | Finding | Suggested change |
|---|---|---|---|
| 1 | high | On fewer than four cores a fault lasts at least 1 s instead of 3 s, the margin is 200 ms instead of 500 ms, requests come in batches of 10, and parties have one thread. | Restore the duration, or run the full profile in CI. |
| 2 | high | `alternate` does not elect a faulty leader for its second and third attacks. | Call `electLeader` before each. |
| 3 | medium | `equivocate-and-rollback` does not require the equivocator to lead at the rollback. An earlier vote satisfies its effect. | Require a vote for a variant after the restore. |
| 4 | medium | `request-unlogged` lost its ceremony entry and its index beyond the checkpoint. A faulty replica still chooses the indexes and entries of its own signer's `JobEvidence`. | Send both on that connection. |
| 5 | medium | `pause-changing-pair` and `pause-follows-leader` require one term change, which their first pause causes. | Require several changes of the pair, and of the term. |
| 6 | medium | `propose-late` passes with one Finalize vote, even if the leader is then replaced. Its delay ignores the backoff of the timeout margin. | In the benchmark, require that a faulty party still leads at the end. |
| 7 | medium | In `late-in-every-role` the leader is faulty, so `SendToLeaderOnly` has no honest target and no effect check. | Use the faulty submitter. |
| 8 | low | `suspect-leader` does not check that the term survives. `gateway-killed` proves delivery only when four parties are reached. | Check both. |
| 9 | low | `send-small-order-commitments` and `withhold-shares` require blame only from the SDK, although replicas still coordinate checkpoints. | Require both, as `send-bad-shares` does. |
| 10 | low | `TestEveryCommandHasHelp` accepts an empty version. The lookup test no longer proves that the unreached party itself serves the message. | Restore both assertions. |

## Not checked

Whether the scenarios pass, their latency at 12,000/s, and the planted product defects. Of `test/byzantine`, only the proposals, the flood,
the share delay and the configuration were read. The delay of `sign-late` fell by half a round trip, to 13 ms against a least hedge delay
of 15 ms; the actual hedge delay was not measured. The new end-to-end tests and fixes after d32f6a5 were not reviewed.
