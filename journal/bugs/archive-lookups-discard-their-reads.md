# A lookup beside a slow archive began its reads again every second

Status: fixed. Rank 2.

**Found by** a model that asked why `TestOldDataInS3` had to repeat lookups.

**How it showed.** 100 concurrent lookups of archived messages take about 3 CPU-seconds in all processes together. Beside 60 to 80 busy loops on the same five cores they took up to 10, and in some rounds 55 to 82 of them got `unavailable` after 9 s.

**Cause.** A job waits 1 s for its messages, and its end cancelled their reads. The SDK then asked all seven parties, which each began the same reads, slowed each other, and cancelled them after a second too.
Without any CPU load, a party could never use its own bucket if two reads in series took over 1 s. Only its peers' reads outlived a job.

**Fix.** A party's read of a message continues for up to 10 s, and a later job joins it or collects its result. At most 1,024 reads and results are kept, which have up to 16 MiB. Further reads end with their job, as before.

The builds alternated on one cluster with a bucket that added 50 ms, on a host whose load average was 125 to 145. Each cell has three rounds of 100 lookups.

| Busy loops | Build | Failed lookups | Slowest, s | CPU time, s |
|--:|---|---|---|---|
| 60 | old | 0, 0, 0 | 5.0, 5.1, 6.0 | 5.3, 5.5, 6.9 |
| 60 | new | 0, 0, 0 | 6.6, 4.2, 4.2 | 8.7, 5.3, 5.1 |
| 80 | old | 0, **55**, **75** | 5.4, 9.1, 9.1 | 5.1, 8.1, 9.8 |
| 80 | new | 0, 0, 0 | 8.3, 4.5, 5.0 | 8.2, 5.9, 6.2 |

**Cost.** A party finishes the reads of a job whose messages another party has already sent. Lookups still fail if the hosts do not supply that CPU time within 9 s.

**Tests.** `TestRepeatedFetchContinuesTheReadsOfAnEarlierOne` and `TestAbandonedFetchesAreBounded`, in virtual time. `TestOldDataInS3` again requires that all 100 first lookups succeed.
