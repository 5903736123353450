# One UUID in two spellings was signed and paid twice

Status: fixed. Rank 1.

**Found by** a model that reviewed the payment path.

**How it showed.** A backend signed a UUID in lower case, and an export of the same payout had it in upper case. Both were signed, and the ledger paid both.
`custody cancel` of the upper-case form said that the ID would never be signed, which permitted a reissue of a paid payout.

**Cause.** Replicas and the ledger compared request IDs byte for byte, while databases and libraries print one UUID in several ways.

**Fix.** From block version 5 on, the spellings are one ID, and the ledger takes any two for members of one family. [Spellings of a UUID](../uuid-spellings.md) has the design,
its cost, and the one case in which the parties still sign a second spelling.

**Test.** `TestEachSpellingOwnsTheUUID` in `state`, `TestOneSpellingOfAUUIDIsPaid` in `bank`, and `TestSpellingsOfAUUIDArePaidOnce` on real processes.
