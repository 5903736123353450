# A name that an export had turned into question marks was signed

Status: fixed. Rank 2.

Found by a model that tested payout files on real processes. The beneficiary `?????? ????????` was accepted, and used up its ID.

**Cause.** Only a single `?` counted as a missing value.

**Fix.** A question mark in the beneficiary or the bank is refused, and so is a word of three or more in the reference.

**Options and wrong guesses.** `Jos? Silva` cannot be told from `Guess? Inc`, so both are refused with the cause. Text that was encoded twice, and
UTF-7, are valid UTF-8 that may be meant as it stands; they are still signed, and no detection of encodings was written.

**Cost.** A name that really has a question mark must be written without it.

**Test.** `TestRowThatIsNoWholePayoutIsNotSigned`.
