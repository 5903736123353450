# On a slow cluster one of two clients stayed starved

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** At a base latency of 2 s, one of two clients kept refusing about half of its calls. It showed in 2 of 2 runs on a busy machine, and in 0 of 3 later ones.

**Cause.** Each client estimated the base latency alone, and took the other's load for the cause.

**Fix.** The [rebuilt window](../admission-window.md) of f731bf7 compares the latency with the load of all clients. In one run afterwards neither client failed a call. The bug was intermittent, so the model is the better evidence.

**Cost.** See that page.

**Test.** `TestSeveralClientsAdaptToAnyBaseLatency` in `internal/sdk`.

**Without the fix.** The test fails without the rule that raises the base latency. The earlier window was not put back.

**Later.** The parties now grant [credits](../credits.md), and `TestSeveralClientsAdaptToSlowDisksAndToTheirRecovery` has replaced that test.
