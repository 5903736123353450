# A submitter that did not read held more of a replica's memory than its limit

Status: fixed. Rank 2.

**Found by** a model that tested the protocol with a faulty client.

**How it showed.** Responses that were queued after a submitter's last request stayed in the replica's heap, beyond the limit for all its connections.

**Cause.** The limit was checked when a request arrived, and not when a response was queued.

**Fix.** It is checked whenever a frame is queued. The submitter then held 43 MiB, against a limit of 48. The estimate for anonymous connections, from a review, was not measured again.

**Cost.** One more lock for each response.

**Test.** `TestResponsesAfterTheLastRequestAreBounded` in `internal/replica/clientapi`.
