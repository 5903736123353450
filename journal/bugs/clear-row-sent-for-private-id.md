# A refused file showed the payees of its private payouts to the parties

Status: fixed. Rank 2.

**Found by** a model that tested private payouts as a platform and a bank, before their release.

**How it showed.** A payout was signed as a private one. A later run read its row without a scheme, as happens without the profile, and objected to an unknown column. It still sent the row in clear, and the parties stored the envelope that they refused.

**Cause.** A file with an objection sends each logged row to fetch its receipt, and did not look at the kind of the logged message.

**Fix.** A row without a scheme is refused locally if its lookup shows a private payout. A file without any objection has no lookups and is still sent in clear, as the manual says. The rows of an archived message were [fixed later](clear-row-sent-for-archived-id.md).

The SDK's guard against a record that is sent as a message had a similar gap. It knew only the canonical encoding, so a record with Python's default spaces reached the parties.
It now recognizes any encoding (`TestHasInstructionFindsARecordInAnyEncoding` in `receipt`).

**Cost.** None.

**Test.** `TestPrivatePayoutsArePaidOnceAndReachNoParty` in `test/clients`, which searches every party's envelopes.
