# Some flags, accounts and units were misjudged

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of payout files.

**How it showed.** `--ignore-column` was suggested for flags such as `Locked` and for `Duplicate of`. The accounts `021000021nan`, `021000021 0` and `/12345678`, and the
title `Amounts in satoshis`, passed. The invoice number `1/100` was refused as a unit. `custody-signer --cores 010` used 8 cores.

**Cause.** Each check was a list that lacked the case. The signer parses its options with the package `flag`, which reads a leading zero as octal.

**Fix.** A column of 0 and 1 that differs between rows is a flag, whatever its name. A title that says "amounts in" must go on with a currency. An account must not start
with a separator or have a bank code with the number 0. A fraction is no unit in a harmless column. `--cores` is decimal.

**Cost.** A title that names an unlisted unit without a word for the amounts still passes; the summary prints it.

**Test.** `TestColumnThatIsNotUnderstoodIsRefused`, `TestUnderstoodColumnIsAccepted`, `TestRowThatIsNoWholePayoutIsNotSigned` and `TestCoreCountIsDecimal`.
