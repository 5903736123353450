-- A backend inserts a row in the transaction that creates the debt, and never changes its payment fields.
CREATE TABLE payouts (
    -- The ID exists before the first call, so a worker that restarts sends the same one.
    request_id  text PRIMARY KEY DEFAULT gen_random_uuid(),
    key_id      text NOT NULL,
    amount      numeric(11, 2) NOT NULL CHECK (amount > 0),
    beneficiary text NOT NULL,
    account     text NOT NULL,
    reference   text NOT NULL DEFAULT '',
    -- A line for `custody bank accept`.
    receipt     text,
    -- Set this to NULL to send the row again. Pay the debt with a new row only after `custody cancel` has cancelled this one.
    refusal     text
);

CREATE INDEX unsigned_payouts ON payouts (request_id) WHERE receipt IS NULL AND refusal IS NULL;
