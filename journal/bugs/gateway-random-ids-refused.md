# The gateway refuses some random IDs that the release signed

Status: open. Rank 2.

**Found by** the model that [added the check](sign-route-signs-missing-id.md), which recorded it as a cost.

**How it shows.** 6 to 600 in a million base64 IDs of 11 to 21 characters get `invalid_request`. Nothing is lost, and `accept_values` overrides the check.

**Cause.** An ID that ends in a separator counts as random only if one of its parts has irregular letter case. Some random IDs have none.

**Attempts.** [Three rules](../random-request-ids.md) removed nearly all of those refusals. Each let a real mistake be signed, so they are reverted: a refusal leaves an ID unused, and a wrong signature loses a debt.
After a prefix with a colon, such as `po:`, every such ID without a digit is refused, which is 1,052 in a million. We excused those too, and then only from 20 characters on.
Testers got `acme:PayoutEUR-` and `acme:MonthlyVendorPayoutEUR-` signed, so that is reverted as well. [Two rules that ignore letter case](../random-request-ids.md#rules-that-ignore-letter-case) were worse overall.

**Test.** `TestRandomIDThatEndsInASeparatorHasNoObjection` is expected to fail. `TestPrefixAfterAColonIsNoID` has the testers' IDs.
