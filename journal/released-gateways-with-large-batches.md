# Gateways of de5420b3 with batches of 16 KiB messages

A model that tested the limits saw 24 such gateways get no receipts after their first round. Each sent batches of 400 messages of 16 KiB in a closed loop for 28 s, at 30 ms and 100 Mbit/s. A quiet gateway of the replicas' version sent 20 calls a second.
Each row is one run on a busy machine.

| Replicas | The 24 gateways | Their receipts | The quiet gateway |
|---|---|--:|---|
| de5420b3 | de5420b3 | 577 | No receipt after 5 s, since the log stopped. |
| current | de5420b3 | 1,600 | All were signed, with a p99 of at most 0.6 s. |
| current | current | 21,068 | The same. |

So it is no regression, and the current replicas confine it to those gateways. The likely cause is that they [send each batch whole](large-calls-and-full-mempools.md): a round is 157 MB, which takes a party's link 12.6 s, and a call ends after 9 s.
A gateway's upgrade ends it. No change of the replicas was tried.
