# A program of an earlier release got EOF instead of both protocol versions

Status: fixed. Rank 2.

**Found by** a model that tested the upgrade.

**How it showed.** `governance submit` of the second version timed out against an upgraded cluster with "EOF", and advised a retry.

**Cause.** The listener offered the earlier lane so that it could log the mismatch. The old dialer therefore negotiated its own version, saw no mismatch,
and then lost its connection. The code that answered version 1 had been removed without a successor.

**Fix.** Both ends offer versions 2 and 3 beside 4. On an earlier client lane the listener answers pings, and each submission with a failure that names both
versions. Such a connection stays in the table of handshakes and under the handshake's timeout, so an anonymous dialer gains no resources by it. An old signer
and an old gateway's `/readyz` cannot be told, since their protocols have no message for it; the replica logs both versions.

**Cost.** None.

**Since then.** Version 4 is the [minimum](../mixed-versions.md#a-minimum-version), and no listener offers an earlier one. An old dialer therefore gets
`no application protocol` from TLS, not EOF, and the replica logs both versions.

**Test.** `TestOtherVersionsAreRefusedAndLogged` in `internal/network/transport`.
