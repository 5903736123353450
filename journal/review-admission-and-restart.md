# Model review of the gateway's admission, the faster start and the deleted mechanisms

A model that wrote none of the code reviewed the commits from `97c0637` to `a016431` as they landed. No human took part.
It found no wrong result and no violation of an invariant. Its runs had two cores.

## Findings

| # | Finding | Evidence | Outcome |
|---|---|---|---|
| 1 | A shed call with a body above 1 MiB ended in curl's error 92 instead of 429, which `--retry` does not repeat. The stage reset the stream during the upload. | curl 7.88 | Fixed in `a5d0a24`: an unfinished large upload goes to the handler. Confirmed with curl and Node. |
| 2 | One slow upload counted as a stall, and raised the wait of all streams from 0.5 s to 4 s for 10 s. | reading | Fixed in `a5d0a24`: only the signer's latency for a small call counts. Confirmed by reading. |
| 3 | The server's reset of a refused stream could overtake the 429. | failing test | Fixed in `a5d0a24`, with a test. |
| 4 | `FuzzConn` failed after 11 s. It took a malformed frame for the end of its input. | fuzzing | The test was fixed in `a5d0a24`, and then passed for 60 s. |
| 5 | A start held all spool segments in memory, which is up to 30 s of a submitter's input. | reading | Fixed in `60808f4`: 32 MiB and one segment, with a test. |
| 6 | One submitter, with no faulty party, raised everyone's p99 from 97 to 447 ms at 30 ms RTT, and from 258 to 921 ms at 80 ms. It trickled copies to two pairs, and each pair assumed that the quorum did not need it. At `97c0637` the same input gave 133 and 314 ms. | failing simulation | Fixed in `835b139`: 168 and 312 ms. The test is `TestSlowStreamsToTwoPairsDelayAnotherSubmitterBriefly`. |
| 7 | Two peers that trickle bytes, and a third that lacks the data, could delay a transfer's hedge from 0.3 s to 3 s. | reading | Fixed in `878d30b`, with a test of the estimate. |
| 8 | Halving the distance between snapshots doubled their cost, to 7.7 MB/s of writes with 100,000 keys at 12,000/s. | calculation | Fixed in `a49e6c8`: a large state keeps the old distance. |

## What remains

- Early cosignatures are not verified. So a faulty submitter and two parties that send false ones still cause the wait of finding 6:
  p99 was 443 ms in a simulation that counted two peers as ahead.
- A faulty holder that answers one query is no longer ranked down for its earlier timeouts. By reading, each fetch that it withholds costs one query timeout.
- Node's HTTP/2 client got no problem document with any of 600 refusals, because it does not enlarge its window. The changelog says to go by the status.
- The stage withholds up to an eighth of a caller's largest window increment. A client that grants credit only when its window is exhausted would stall. None that was tried does so.
- `TestEpochSwitchKeepsListenersCountersAndHealth` loses its quorum under `-race` on two cores, at `97c0637` too.

## Checks without a finding

- curl 7.88 and Node 20, against the gateway's server with an echoing signer: batches of 15,000, slow uploads, `Expect: 100-continue`, HEAD, trailers, padding,
  a stream window of 1,000 bytes, and header tables of 0 and 100 bytes. Each of 600 concurrent calls got its own answer. No Python client or nginx was tried.
- At `60808f4`, one party of a dev cluster ran with the race detector, and was killed nine times at 300 payouts/s. It restarted with an intact disk, a torn or altered
  saved checkpoint, a torn or altered spool, a torn chain, an old disk, an empty disk, and only the saved checkpoint. It rejoined each time.
  There was no data race, miss or wrong answer in 18,690 requests. Lying peers during a start were considered by reading only.
- The first three inputs for finding 6 showed nothing, apparently because more than two parties lacked envelopes of one block, and so fetched them to vote.

## Changed tests

| Test | Compared with `97c0637` | Compared with `6d969cb` |
|---|---|---|
| `TestCatchUpFetchesOnlyFinalizedEnvelopesWithinTheLookahead` | stricter in time, **looser in held bytes**. `TestQueriesStayAtTheHeadWhileRangesAreOpen` keeps the tighter bound while a range is open. | the same |
| `TestBacklogOfAnOutageDelaysNoLaterCall` | stricter | **looser for the calls of the outage itself**, which `TestOutageLeavesNoBacklog` let the SDK refuse and which now wait; stricter for later calls |
| `TestOnlyASilentPartyStopsGettingEnvelopes`, `TestPartiesThatTheQuorumNeedsAreNeverSilent` | without the assertions on the deleted class of slow parties | not compared |
| the five tests of the gateway's backlog, and `TestBackoffGrowsWithTheAgeOfTheCall` | deleted with their mechanisms. New tests cover the wait, the refusal, the memory bound and the new backoff. | not compared |

The other changed tests are as strict as at `97c0637`, or stricter.
