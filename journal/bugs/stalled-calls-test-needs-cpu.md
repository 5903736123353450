# A test of the gateway failed when it lacked CPU time

Status: fixed. Rank 2.

**Found by** a model that ran the suite on a busy machine.

**How it showed.** At a load average of 165 on 32 cores, `TestStalledCallsShareOneConnection` failed once after 71 s. Of its 3,000 calls, 2,555 had waited until the server's write timeout.

**Cause.** Each call waits until all have arrived. By inference from those counts, the other 445 had waited a second for their permits, and were refused, as a gateway without CPU time must do. The test is older than that rule. Five runs on a tenth of a core did not repeat it, but a reviewer did with a pause of 1.2 s: 3 of 12 runs hung after refusals.

**Fix.** The same calls and checks run under a virtual clock, over an in-memory connection.

**Cost.** The test no longer uses TCP, and no longer fails if each call takes much CPU time. Both versions caught the same 7 of 8 planted defects.

**Test.** That test.
