# A SEPA payout outside the EEA is signed without the debtor's address

Status: fixed. Rank 2.

**Found by** a model that tested real processes.

**How it showed.** A payout to a Swiss IBAN was exported without the address that SEPA requires.

**Cause.** The scheme did not distinguish the EEA within the SEPA area.

**Fix.** A [shared check](../shared-payout-checks.md) objects. A platform whose bank adds the address accepts its debtor's IBAN, so no further setting is needed. The ledger's rule is unchanged.

**Test.** `TestSEPAPayoutOutsideTheEEANeedsTheDebtorsAddress`.
