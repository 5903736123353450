# Some titles state a currency that the check does not recognize

Status: open. Rank 2.

**Found by** a model that tested the checks of payout files.

**How it shows.** `Amounts in US$` passes above rows in EUR, which are signed as EUR. The summary prints the title.

**Cause.** A title is free text. [The check](files-title-currency.md) knows codes, bare symbols and common names in a few positions.

**Attempts.** The first version also read the `$` of `US$`, and so refused `R$` above rows in BRL. Testers broke three versions in both directions. Refusing every title would refuse ordinary exports.

**Test.** `TestTitleWithAPrefixedSymbolRefusesAnotherCurrency` in `internal/payoutfile` is an expected failure.
