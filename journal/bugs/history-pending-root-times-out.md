# A key without a root delayed its whole call for 9 s

Status: fixed. Rank 2.

**Found by** a model that tested the system.

**How it showed.** While a namespace's root could not be generated, `POST /v1/keys` took 9 s, also for the keys of other namespaces. The manual promised `unknown_key`, but the answer was `unavailable`, often without its cause.

**Cause.** The SDK repeated such a key until the call's timeout, and the last attempt's timeout replaced the parties' reason.

**Fix.** If the call has other results, it waits for the root for only 1 s. The error keeps the parties' reason. The code stays `unavailable`, and the manual now says so: a root normally follows within seconds, and clients do not repeat `unknown_key`.

**Test.** `TestKeyWithoutARootDelaysOtherResultsOnlyBriefly`.
