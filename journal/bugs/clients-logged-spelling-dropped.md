# Both clients drop `logged_request_id`

Status: fixed. Rank 2.

**Found by** a model that repeated a UUID in upper case.

**How it showed.** The conflict had only a code and an English detail, so a program could not find the logged spelling.

**Cause.** The clients copied two fields of the error.

**Fix.** `CustodyError` has the three `logged_` fields.

**Test.** The case `documented errors` in `TestClientsWithFaultyGateways`.
