# Lookups timed out after archiving

Status: not reproduced. Rank 2.

**Found by** a model in the [final check of epochs](../final-check-epochs.md): 98 lookups and cancellations got `unavailable` after 9 s, while parties restarted or changed epoch. Its guess was that they shared a batch with an archived request.

**Tried.** All seven parties archived the first segment. Under 3,000 payouts a second on a busy machine, 40 callers looked up and cancelled archived, recent and new IDs through one SDK client. Four times, two replicas were killed and
started again, and then all shares were refreshed. All 15,103 calls had the expected code: `archived` for an archived lookup, and success otherwise. The slowest took 1.5 s. An earlier attempt with 3,667 calls at light load
also found nothing.

**Likely cause.** The SDK has changed since that check. It now resolves the requests whose messages a party lacks apart from the others of their batch, and answers `archived` once five parties lack the message.

**Test.** `TestLookupNeedsOnePartyWithTheMessage` looks up archived and recent requests together.
