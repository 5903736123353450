# A key without a root delayed its whole call for 9 s

Status: fixed. Rank 2.

**Found by** a model that tested the system.

**How it showed.** While a namespace's root could not be generated, `POST /v1/keys` took 9 s, also for the keys of other namespaces. The manual promised `unknown_key`, but the answer was `unavailable`, often without its cause.

**Cause.** The SDK repeated such a key until the call's timeout, and the last attempt's timeout replaced the parties' reason.

**First fix.** If the call has other results, it waits for the root for only 1 s. The code stayed `unavailable`, and the manual was changed to say so. That removed the delay, but not the broken promise.

**Fix.** The result is the parties' `unknown_key` whenever the last attempt that was sent has that refusal. Three parties then agree on it from finalized state, and no envelope of the call can still create the key.
A call without other results stops repeating after 7 s, so that its last attempt has the time to finish. If that attempt stays undecided, the result is `unavailable`, because the earlier refusal may be false by then.
`custody keys create` and `custody dev` repeat `unknown_key` for their retry timeout, as they repeated `unavailable`. Other callers see the refusal.

**That fix made the answer look final.** `IsRetryable` was true for `unavailable` and false for `unknown_key`, so a caller's retry loop gave up on a namespace that the operators had just created. `TestDerivedKeysBesideLiars` showed this, and was changed to accept it.
A review of the changed tests found that. The test is restored, and a creation's `unknown_key` is retryable. The answer itself is true: the parties order the envelope, so none that follows the root's entry is refused, and `governance submit` says that the keys must wait for the root.

The Python and TypeScript clients retry that code for a creation too; the case `pending root` in `TestClientsWithFaultyGateways` failed before.

**Tests.** `TestCreationWithoutARootEndsAsRetryableUnknownKey` and `TestKeyWithoutARootDelaysOtherResultsOnlyBriefly` expected `unavailable` before. `TestUndecidedRepetitionOfACreationIsNotRefused` catches the false refusal.
