# Sixteen expired approvals displace the approval service's valid one

Status: fixed. Rank 2.

**Found by** a model that tested the gateway.

**How it showed.** A payout on the service's allowlist got `approval_required` if its call had 16 expired approval files that covered it.

**Cause.** The gateway put the caller's approvals first, and cut the list to 16.

**Fix.** The services' approvals come first, and the caller's follow with the latest expiry first. That order needs no clock, and has no cost.

**Test.** `TestExpiredApprovalsDisplaceNoValidOne` in `internal/gateway`.
