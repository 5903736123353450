# A checkpoint could have a cosignature from a clock that was an hour wrong

Status: fixed. Rank 2.

**Found by** `TestWrongClocks`, which failed in one full test run with `misdated-cosignature`, after it had passed in others.

**How it showed.** A party had cosigned size 882 with an earlier time than size 19, and that cosignature was in a valid checkpoint.

**Cause,** from the code. Peers' cosignatures were compared with the clock on arrival. A checkpoint then left out only those in the future. A party that cosigned just before its slow clock was corrected
therefore combined its own cosignature, an hour old, with four that arrived afterwards. A clock that stepped ahead allowed the reverse: four stored cosignatures and a fifth from the future.

**Fix.** One test of the time applies on arrival and again when a checkpoint is formed. A stored cosignature that fails it is replaced by the party's next one.

Exempting the two parties from the checker was the other option, since their clocks are outside the assumptions. But a verifier may reject a whole note for one such time.

**Cost.** The old cosignature of a stopped party leaves an idle checkpoint after 12 s, and cosignatures that are further apart than that form no quorum until they are refreshed, which happens every second.

**Test.** `TestCosignatureFromASlowClockEntersNoCheckpoint` and `TestOldCosignaturesAreReplacedBeforeTheyFormAQuorum` in `internal/replica/checkpoint`.
