# The gateway refuses some random IDs that the release signed

Status: open. Rank 2.

**Found by** the model that [added the check](sign-route-signs-missing-id.md), which recorded it as a cost.

**How it shows.** 6 to 600 in a million base64 IDs of 11 to 21 characters get `invalid_request`. Nothing is lost, and `accept_values` overrides the check.

**Cause.** An ID that ends in a separator counts as random only if one of its parts has irregular letter case. Some random IDs have none.

**Attempts.** [Three rules](../random-request-ids.md) removed nearly all of those refusals. Each let a real mistake be signed, so they are reverted: a refusal leaves an ID unused, and a wrong signature loses a debt.
One part is fixed. After a prefix with a colon, such as `po:`, every ID without a digit had been refused, which was 1,052 in a million. That now applies only below 20 characters; without that length, a tester got `acme:PayoutEUR-` signed. A random part before the colon excuses nothing, so `cus_Nf3kD9xQ2a:payout-` is refused. `acme:MonthlyVendorPayoutEUR-` is now signed, as that name is without a colon.

**Test.** `TestRandomIDThatEndsInASeparatorHasNoObjection` is expected to fail. `TestRandomIDAfterAPrefixWithAColonHasNoObjection` fails without the partial fix.
