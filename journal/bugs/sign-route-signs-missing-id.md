# `/v1/sign` signed the ID `payout-None`, and every route signed `eBayPayOut-`

Status: fixed. Rank 1.

**Found by** a model that tested the [checks of private payouts](../shared-payout-checks.md). Another model reproduced both on real processes.

**How it showed.** A backend that builds its own messages got a receipt for `payout-None`. A second equal debt gets the same ID, counts as a retry, and is never paid.

**Cause.** The routes for messages made no check, because they also take opaque messages with any ID. A prefix of short words in camelCase passed for a random token.

**Fix.** Both routes check the ID if the message is a payout. A suspect ID is looked up first, so a logged request still gets its receipt, and `accept_values` overrides the check.
A part of an ID that consists of pronounceable words is no longer random. Three of sixteen prefixes that we tried still pass, such as `AirBnbPayOut-`, because random text has such parts too.

**Cost.** The check takes 0.25 µs for a UUID. A batch with a suspect ID waits for its lookup. Random base64 IDs that end in a separator can be refused, as on `/v1/payouts`: about 600 in a million
of 11 characters, 60 of 16, and 7 of 21. The rule for short words accounts for 0.5, 0.06 and none of those.

The first version broke `custody bench --payouts --via gateway`, whose counter in base 36 reached `nan` at its 30,191st request. We had measured only random IDs.
The rule stays, because Python formats a missing float as exactly `payout-nan`. A refusal leaves the ID unused and has an override, while a signed one loses a debt. The generator now counts in base 23.

**Test.** `TestNoRequestIDLooksLikeAMissingValue` covers the generator. The fix has `TestMessageRoutesRefuseNewPayoutWithMissingID`, `TestMissingValueIsNoIDBankOrPayee`, and `TestClientsOnRealCluster` for the clients' override.
