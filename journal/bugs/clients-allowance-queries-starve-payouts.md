# Allowance queries starved payouts

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** Thousands of `GetAllowances` calls a second pushed payouts past 2 s, or made them fail, at other clients too.

**Cause.** Each query needs an envelope of its own, which costs the cluster as much as one of many payouts. Admission charged it as one small request.

**Fix.** Calls for one key share the next query, and a client has 32 slots that each stay taken for 200 ms. A call never joins a query that was already sent, whose answer could be older than the call. Beside 6,000 queries a second, payouts then had a p99 of 88 ms.

**Cost.** A client gets at most 160 answers a second for distinct keys.

**Test.** `TestAllowanceQueriesShareABoundedNumberOfEnvelopes` in `client`.

**Without the fix.** That test failed without the sharing, but passed without the slots and without the 200 ms. `TestAllowanceQueriesAreLimitedTo160ASecond` was added, and fails without either.
