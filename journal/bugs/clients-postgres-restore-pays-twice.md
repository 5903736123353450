# After a restore of its database, the PostgreSQL example pays a debt twice

Status: fixed. Rank 2.

**Found by** a model that restored a backup of the database.

**How it showed.** The backend entered a lost debt again, and the bank paid one invoice under two IDs.

**Cause.** `request_id` defaulted to a random UUID, so only the lost row related the debt to its ID.

**Fix.** The column has no default, so the backend must supply the debt's own ID. The table cannot check that the ID is permanent; the manual gives the rule, and the steps after a restore. The script now takes the invoice's ID once the table has refused the default.

**Test.** `TestPostgresExampleRequiresRequestID`.

The script that showed the bug relies on the default of `request_id`, which the example no longer has. A copy that supplies the IDs passes.
