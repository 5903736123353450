-- A backend inserts a row in the transaction that creates the debt, and never changes its payment fields.
CREATE TABLE payouts (
    -- The debt's own permanent ID, such as 'invoice-501'. It has no default, because a debt that is entered
    -- again after a restore would get another random or serial ID, and would be paid twice.
    request_id      text PRIMARY KEY,
    key_id          text NOT NULL,
    amount          numeric(11, 2) NOT NULL CHECK (amount > 0),
    beneficiary     text NOT NULL,
    account         text NOT NULL,
    reference       text NOT NULL DEFAULT '',
    -- A line for `custody bank accept`.
    receipt         text,
    -- Set this to NULL to send the row again. Pay the debt with a new row only after `custody cancel` has cancelled this one.
    refusal         text,
    -- The worker postpones a row that has no answer yet. The default puts a new row before all of those.
    next_attempt_at timestamptz NOT NULL DEFAULT '-infinity'
);

CREATE INDEX unsigned_payouts ON payouts (next_attempt_at) WHERE receipt IS NULL AND refusal IS NULL;
