# After many rotations, a file's retry never gets its receipts

Status: fixed. Rank 2.

**Found by** a model that followed up earlier finds.

**How it showed.** After 31 rotations of the blinding secret, a rerun of 15,000 private payouts got no receipt in 40 s.

**Cause.** The gateway sent all conflicting payouts under each earlier secret in turn, within one timeout.

**Fix.** The gateway sends 16 of the payouts under all earlier secrets in one batch, and the others only under the secrets that gave a receipt. It looks up what still conflicts, and reads the logged `blinding_id`. Only archived payouts are tried under the remaining secrets.
The first attempt looked up every conflicting payout, and the rerun took 10 s. With the sample it takes 3 s.

**Test.** `TestRetryIsNotSentUnderEachEarlierSecret` in `internal/gateway`.
