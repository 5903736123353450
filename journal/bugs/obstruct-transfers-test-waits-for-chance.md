# A fault test waited for a faulty party to be asked by chance

Status: fixed. Rank 2.

**Found by** a model that read the durations of the fault tests.

**How it showed.** `TestFaults/obstruct-transfers` pauses a party again and again, until it asks a faulty one for blocks. Seven runs took 8 to 102 s, of a limit of 120 s. A later one on a busy machine timed out after 14 catch-ups.

**Cause.** The proxy dropped every store response to its replica, so a faulty party that fell behind never had a block to delay. Pausing the faulty pair gave the same symptom in 7 of 7 catch-ups. Whether the failed run had such a lag is not known.
Also, a pause leaves a backlog of 40 kB, which the party often takes from its sockets without any transfer. With the proxy fixed, only 22 of 52 catch-ups on a busy machine had an obstructed response, and seven in a row had none.

**Fix.** The proxy drops only responses with `Records`, which the flood requests. The scenario is that of 97c0637, so it still repeats the catch-up until a faulty party is asked.

**Wrong attempts.** Removing the delay of the faulty links after the first catch-up did not prevent the timeout. Restarting the party reset its ranking, but a reviewer found that less strict. Tripling the round trip to the honest servers gave 17 of 51, so the ranking was not the main cause. Adding 4 MiB to each repeated catch-up gave 39 of 41, but changed the workload, and no timeout was seen after the fix of the proxy. All four are undone. The scenario has [timed out again](../obstructed-transfers-test.md) since.

**Cost.** None.

**Test.** That scenario.
