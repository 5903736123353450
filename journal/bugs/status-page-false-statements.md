# The status page made ten false statements

Status: fixed. Rank 2.

**Found by** a model that tested the status page in Chromium.

| It said | Cause | Now |
|---|---|---|
| "The cluster cannot sign", on a party that reached only two or three peers | It counted as cut off only with five unreachable peers. | It says that it does not know whenever the parties that it misses [could complete a quorum](protocol-false-no-quorum.md). |
| A key without limits "signs any amount and any message". | The sentence ignored freezes, grants and the submitter's limits. | It names those conditions. |
| A logged request "can be signed at any time". | A revoked submitter's cannot. | It "may be signed already or later". |
| An age of 1 s without a quorum | It took the third-newest cosignature. | It takes the fifth-newest. |
| A green "active" for a key, on a party that was cut off | The lookup ignored the party's health. | It says that the answer may be out of date. |
| `Ready` parties and "Payout keys 0" on a retired replica | That replica's report has empty defaults. | The parties and the count are unknown. |
| A green verdict beside another pasted text | Nothing cleared it. | Any input clears it. |
| "It was altered", of a number or a request | Every failure had that text. | "This is not a receipt". |
| An ID with `"code":` was taken for a receipt. | The guard that keeps receipts in the browser also matched errors, which hold no secret. | It matches only `request_id`, `message` and `salt`. An ID with one of those still needs a link with `#request=`. |
| An unreachable "Leader" | The label followed the last term. | Only a reachable leader of a cluster that can sign has it. |

The page also says when planned work must wait for this party.

**Cost.** A key's lookup makes one more request.

**Test.** `TestPublicLog/StatusPage/Statements` in `test/publiclog`, in Chromium. It edits the party's report in a proxy, so it checks the page and not the diagnosis. The
subtest `Lookups` expected the false sentence about limits, and expects the new one.
