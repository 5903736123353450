# A fault test waited for a faulty party to be asked by chance

Status: fixed. Rank 2.

**Found by** a model that read the durations of the fault tests. No run had failed yet.

**How it showed.** `TestFaults/obstruct-transfers` pauses a party again and again, until it asks a faulty one for blocks. After the flood scenario, seven runs took 8 to 102 s, of a limit of 120 s.

**Cause.** The ranking of peers favours the one that answered last, and the faulty parties are one proxy farther away than the others.

**Fix.** The first catch-up is unchanged. For any further one, the faulty parties' links to the paused party have no delay, so they win its probes. Six runs then took 8 to 23 s. No limit or assertion changed.
A model that did not write the change judged it about as strict: the obstruction is exercised sooner, but a run has fewer pauses, and its 250 ms no longer add to a round trip of 20 ms.

That was not enough: a later run on a busy machine timed out after 14 catch-ups. The proxy dropped every response to its replica, so a faulty party that fell behind never had a block to delay.
Pausing the faulty pair gave the same symptom in 7 of 7 catch-ups; whether the failed run had such a lag is not known. The proxy now drops only the flood's responses.
Each catch-up after the first also follows a restart, which resets the ranking. Six concurrent runs, four of them with that pause, took 13 to 35 s.

**Cost.** None.

**Test.** That scenario.
