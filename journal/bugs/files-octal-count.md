# Zero-padded options were read as octal

Status: fixed. Rank 1.

**Found by** a model that tested payout files.

**How it showed.** `custody sign --expect-count 000012` signed a file that was cut to 10 rows, and refused the whole one. After ten booked batches,
`bank accept --last-batch 000010` listed batches 9 and 10 again, so they were paid twice.

**Cause.** Kong's integer mappers parse with base 0, which takes a leading zero for octal. Every integer option of every command used them.

**Fix.** One mapper for all integer kinds parses with base 10. Refusing leading zeros was the other option, but control records do pad their counts.

**Cost.** `0x10`, `0b1`, `0o7` and `1_000` are no longer integers. No document used them.

**Test.** `TestIntegerOptionsAreDecimal` in cmd/custody.
