# Payouts with NaN make the Python client fail valid payouts

Status: fixed. Rank 2.

**Found by** a model that signed the rows of a table with empty cells.

**How it showed.** Of 2,000 payouts, every fourth had NaN. Up to 679 of the valid ones failed with `overloaded` after 30 s.

**Cause.** `json.dumps` wrote `NaN`, so the whole body was invalid. One worker then halved the batch recursively, one call after the other. TypeScript wrote `null` for NaN, which silently removed the field.

**Fix.** A request without a valid JSON form, including one with a lone surrogate, gets `invalid_request` and is not sent. The halves of a refused batch go back to the queue, where all workers take them. The same run now ends after 1.0 s, with every valid payout signed.

**Test.** The cases `unencodable request` and `concurrent halves` in `TestClientsWithFaultyGateways`.
