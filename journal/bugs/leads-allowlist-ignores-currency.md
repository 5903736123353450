# An allowlist row approves another country's account with the same digits

Status: fixed. Rank 1.

**Found by** a model that tested real processes.

**How it showed.** The list had the British account `200000 40118822`. The service approved AUD 90,000 to those digits, which also form an Australian account.

**Cause.** A row without an IBAN, a BIC or a clearing system names no country, and the payout's currency was not compared.

**Fix.** The list has the column `currency`, which restricts any row. A row that names no country needs it, so a service with such a row does not start until the row has one. A lookup hashes twice instead of once.

**Test.** `TestNationalAccountIsListedOnlyInItsCurrency`.
