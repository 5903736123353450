# One invalid URL kept the monitor in alert

Status: fixed. Rank 2.

**Found by** a model that tested the monitor as an auditor.

**How it showed.** Under load, a proxy answered 150 ms late and cut each genuine checkpoint after four cosignatures. Nearly every pass raised `unconfirmed`.

**Cause.** Such a note is larger than the others of its pass, and was reported at once. The next pass confirmed it and received the next one.

**Fix.** A claim is stored at once, and reported only by a pass that begins at least a second later. `--once` makes that second poll itself.

**Options.** Ignoring notes that have the log key's signature would have ignored the most dangerous ones.

**Cost.** A real `unconfirmed` is raised one to two seconds later.

**Test.** `TestGenuineCheckpointWithoutQuorumRaisesNoAlert` in internal/verify/monitor.
