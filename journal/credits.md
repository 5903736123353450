# The parties grant credits

## Problem

Each SDK estimated the cluster's capacity from the latency of its own calls. With every fsync at 100 ms it took the higher latency for a queue, and refused up to 63% of 12,000 payouts/s.
Four clients on a very small cluster each assumed 12,000/s, and accepted calls took up to 4.3 s. No constant window fixes both, since one case needs 12,000 requests in flight and the other 2,500.
