# `cancel --expected` took Schmidt and Schmitt for different payees

Status: fixed. Rank 2.

**Found by** a model that read [the earlier fix](cancel-misses-respelled-name.md).

**How it showed.** In a test of the package, two payouts of one amount, without an account and with such names, compared as payouts to different payees. That is exit code 3, which permits a fresh ID.

**Cause.** Words had to have exactly the same consonants.

**Fix.** Words also match if they have the same Soundex consonant classes, which covers transliterations, or half of their bigrams in common, which covers typing errors. An acronym is also compared without its periods, which a tester of this fix found missing. A nickname or a trade name still gives 3.
The manual says so, and the error shows both names. `custody bank` pays no payout without an account, so this concerns banks that do not use it.

**Cost.** More of a thief's payouts without an account need the banks' answer before the reissue.

**Test.** `TestAnotherSpellingOfANameIsNoOtherPayee`. Its 12 new pairs of spellings failed without the fix.

**Later.** That test went with the comparison of names. No name now proves another payee, which `TestLoggedPayoutPermitsOnlyASafeReissue` checks.
