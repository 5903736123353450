# A proxy could hide payouts from `reconcile --follow-chains`

Status: fixed. Rank 1.

**Found by** the model that [reviewed the speed work](../review-speed-work.md), with a proxy in front of seven real parties. The option was never released.

**How it showed.** The proxy asked each party for the heads at an earlier size. The command then exited with 0, although 30 logged payouts had no receipt. A monitor of a namespace listed 24 of its 48 entries, and raised no alert.

**Cause.** Both readers trusted three equal heads, but no party had signed its heads. So whoever could change the responses of plain HTTP needed no party's key. The scan that they replace proves its entries.

**Fix.** A search along chains accepts only heads that a party has signed together with the size and the question. Without three of those it scans the range.

**Cost.** Each request for heads takes one signature at each party. Against parties of the fourth version, the option always scans.

**Test.** `TestChainsGiveTheReportOfTheScanWithoutReadingOtherEntries` has five proxies, each of which changed the report before.
