# One party's status 429 held `reconcile` for 30 minutes

Status: fixed. Rank 2.

**Found by** a model that looked for further cases of earlier bugs.

**How it showed.** One party answered everything with status 429, and `--key` was mistyped. Six parties said so at once, but the command was still running after 60 s.

**Cause.** The audit's timeout of 10 minutes was meant for a cluster in which all parties limit requests. It applied to each single party, in each of three rounds.

**Fix.** A request waits for `Retry-After` beyond its ordinary timeout only while three parties limit requests, of which one is honest. Once five parties have answered 404, later rounds ask only those.
An audit that can reach only two parties, both overloaded, now fails after three timeouts of 12 s instead of 30 minutes.

**Test.** `TestTwoRateLimitingPartiesDoNotHoldAnError`.
The original reproduction now reports its error after about 20 s. It was rerun with `--receipts-only`, which `reconcile` now requires without `--expected`.

The script that showed the bug now ends at the usage error, since it lacks `--receipts-only`. A copy with that option passes.
