# Requests for unknown keys took gateway memory outside every budget

Status: fixed. Rank 1.

**Found by** a model that tested the system.

**How it showed.** Batches in which each request named another unknown key raised a gateway's memory to 2.3 GiB.

**Cause.** The SDK kept a query of 440 bytes for each unknown key ID, until a sweep 15 to 30 s later.

**Fix.** A query ends with the last envelope that waits for it, so the credits bound their number. The sweep is gone. After five million such refusals the gateway had taken 417 MiB.
An unknown key that is used again is now queried again, at most once for each envelope.

**Test.** `TestQueryForAnUnknownKeyEndsWithItsLastSearch`.
