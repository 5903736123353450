# A test stopped a signer before it could handle SIGTERM

Status: fixed. Rank 2.

**Found by** a model that ran the suite.

**How it showed.** `TestHealthReportsAgreeWithSigning` failed once in its cleanup, because SIGTERM had killed a signer. That process had not yet logged its start.

**Cause.** The test's last statement started the killed signers, and the cleanup requires exit code 0.

**Fix.** The test also waits until all parties are ready again.

**Cost.** None.

**Test.** That test.
