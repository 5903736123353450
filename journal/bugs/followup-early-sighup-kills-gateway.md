# SIGHUP kills a gateway that is starting

Status: fixed. Rank 2.

**Found by** a model that followed up earlier finds.

**How it showed.** A SIGHUP 100 ms after the start ended a gateway with an encrypted key, in 10 of 10 starts. systemd counts that as a clean exit, and so would not restart it.

**Cause.** The gateway and the approval service installed their handlers only after loading their keys.

**Fix.** Every server subscribes to SIGHUP as soon as its arguments are parsed, and performs the pending reload once it runs. The two units with a reload have `RestartForceExitStatus=SIGHUP` for the first milliseconds. That setting was not run under systemd.

**Test.** `TestHangupDoesNotKillAServerThatIsStarting` in `cmd/custody`, and `TestDeferredHangupIsHandledLater` in `internal/platform/process`.
