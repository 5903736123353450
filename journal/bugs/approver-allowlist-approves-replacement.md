# An allowlist approved a replacement that blocks an approved payout

Status: fixed. Rank 2.

**Found by** a model that read the code while it built the rules of block version 6.

**How it showed.** In a test, the approval service approved EUR 0.01 to a listed account with `replaces` naming another payout. That approval satisfies version 6, so a thief of the gateway's token could still block any payout of the key.

**Cause.** The allowlist compared only the key and the payee.

**Fix.** The allowlist approves no payout with `replaces`. The service asks its endpoint, which sees that field, and refuses without one. The cost is that people must approve each replacement where the service has only an allowlist.

**Test.** `TestAllowlistApprovesNoReplacement`.
