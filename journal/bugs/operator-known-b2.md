# A damaged epochs.json made systemd restart the replica for ever

Status: fixed. Rank 2.

**Found by** a model that read the start-up code, and shown on real processes by one that tested the operators' procedures.

**How it showed.** With a truncated `epochs.json` the replica exited with 1, so its unit started it again every 2 s.

**Cause.** The file is read with the configuration, and only errors of a running replica had exit code 3.

**Fix.** Every error in loading the configuration exits with 3, since a damaged genesis file or a wrong field needs an operator just as much. The error for `epochs.json` names the remedy. An address that is in use still exits with 1.

Discarding the file and fetching the proofs again would need no operator. It would also put the replica back into an epoch that it knew had ended, which is what [retired keys](retired-secrets.md) need.

**Cost.** A supervisor no longer retries a replica whose configuration or secret file appears late.

**Test.** `TestDamagedEpochsFilePreventsAnAutomaticRestart` in `cmd/custody`.
