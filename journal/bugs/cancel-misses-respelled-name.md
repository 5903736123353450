# `cancel --expected` took another spelling of a name for another payee

Status: fixed. Rank 1.

**Found by** a model that tested the decision table. A backend had signed a payout without an account to "Muller", and its records exported "Müller". The command exited with 3,
for which the table prescribes a fresh ID, so the payee could be paid twice. "Smith, John", "Acme Limited" and a transliteration did the same.

**Cause.** Two names counted as different payees unless one contained the other.

**Fix.** Names differ only if they are in one alphabet and share no word, after accents, vowels and legal forms are removed. Anything else with the same amount is undecided, which the banks settle.
That step assumed that a paid payout had reached the payee, which would leave a debt unpaid after a thief's payout to a similar name. The bank now confirms whom it paid.

**Options.** Never deciding by name is simpler, but would turn the documented exit code 3 into 1 for a thief's payout of the same amount without an account. A trade name against a legal name, or a
transliteration that changes the consonants of every word, still gives 3; the error shows both names.

**Cost.** A thief's payout with your amount, no account and a word of your payee's name needs the banks' answer before the reissue.

**Test.** `TestAnotherSpellingOfANameIsNoOtherPayee`. All 38 of its undecided cases failed without the fix.

**Later.** That test went with the comparison of names. No name now proves another payee, which `TestLoggedPayoutPermitsOnlyASafeReissue` checks.
