# Masked or damaged accounts and request IDs were signed

Status: fixed. Rank 1.

Found by a model that tested payout files on real processes. The accounts `021000021 1.23457E+11`, `021000021 NULL` and `021000021 XXX789`, and the
IDs `1001.0` and `20,270,108`, were accepted by the bank.

**Cause.** The checks matched whole values, although the manual asks for the bank code in the same cell. They knew few masks, and needed five digits
before `.0`.

**Fix.** Each part of an account is checked, and any symbol but a single separator is refused. An account needs a digit unless it is an e-mail
address. IDs with a zero fraction, grouping, an exponent or a month's name are refused. `replaces` and `--expected` still read them.

**Options and wrong guesses.** The first version listed mask symbols, and missed `█` and `⁎`. `DEUTDEFFXXX`, a final check digit `X` and
`1234.56.78901` are real forms, and pass. Running every pattern on every row raised a dry run of 200,000 rows from 0.7 s to 2.3 s on four cores; cheap
tests for single characters now come first, and three alternating runs took 0.58 to 0.81 s against the release's 0.49 to 0.80 s.

**Cost.** An account alias without a digit cannot be signed from a file.

**Test.** `TestRowThatIsNoWholePayoutIsNotSigned`, `TestUnusualIdentifierIsSigned`.
