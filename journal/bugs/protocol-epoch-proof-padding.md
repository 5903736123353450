# One faulty party stopped every bank at a change of membership

Status: fixed. Rank 1.

**Found by** a model that tested the protocol with a faulty party.

**How it showed.** At an epoch switch, a party padded the valid proof with a signature line of an unknown key to exactly 16,384 bytes. The honest replicas
stored it and served it with a newline, one byte more than their readers accept. `bank accept` and `setup update` then failed for good.

**Cause.** A verified proof kept the peer's note verbatim, and the writer's limit was not below the readers'.

**Fix.** Verification rebuilds the note from the valid cosignatures. Every path goes through it, loading `epochs.json` or a genesis file too, so a padded proof that
is already stored is served clean after the upgrade. It also drops invalid signature lines of known keys, which a review had noted. The writer's size check is gone:
each part of a verified proof has a limit, and the largest possible proof fits every reader. Letting the readers take one more byte would have left the peer in
control of what the parties store.

**Cost.** Up to seven more signature checks for each proof.

**Test.** `TestOnlyVerifiedLinesOfAProofAreKept` and `TestLargestProofFitsEveryReader` in `internal/tlog/epochs`.
