# The cost of an index read outside the page cache

## Problem

With a fixed memory for filters, each fresh ID reads one page of a run, and after some years that page is never cached. A search gave its reads to 16 goroutines, each of which blocked in `pread`.
That took 33 to 47 µs of CPU time a read, or four of a party's eight cores at 100,000 payouts a second. [The design](ten-year-log.md#the-index) expected that only direct I/O with `io_submit` would help.

## Options

A throwaway program read 60 batches of 512 random pages of 1 KiB from an evicted file of 2 GiB, on three cores of a shared virtual machine with ext4. It ran the variants in turn, three times.

| Variant | CPU time, µs a read | Wall time, µs a read |
|---|---|---|
| 16 goroutines with `pread`, as before | 29.8, 33.3, 31.8 | 39.9, 28.6, 28.7 |
| the same with `O_DIRECT` | 23.6, 27.3, 26.1 | 31.0, 29.1, 28.6 |
| `POSIX_FADV_WILLNEED` for each page, and then `pread`, on one goroutine | 7.5, 8.1, 8.5 | 7.5, 7.9, 8.1 |
| `io_submit` with `O_DIRECT`, 512 at a time | 5.3, 4.1, 5.0 | 9.9, 8.7, 9.7 |
| the same with 4 KiB, 16 at a time | 9.0, 8.3, 8.2 | 20.0, 16.8, 17.1 |

I had blamed the page cache, as the design did. It costs only about 5 µs. The rest was the sleep and the wake-up of a thread for each read, and a request to the device that carries only one page.

I chose the prefetch. `io_submit` saves 3 µs more, but `x/sys` has no wrapper for it, so it needs `unsafe` structures, aligned buffers and a second path for other systems. It would also send every read of a small index to the device, although that fits the cache.
The prefetch is one library call, and replaces the workers.

`BenchmarkFreshSearch` ran alternately, three times for each version, on 65 million pairs with filters for 90% of them. A fingerprint then costs 1.02 reads, of which 0.74 reached the device.

| | Before | Now |
|---|---|---|
| CPU time, µs a fingerprint | 24.5, 21.9, 23.2 | 8.9, 7.2, 8.2 |
| Wall time | 25.3, 27.1, 28.2 | 9.2, 8.1, 8.7 |
| CPU time with all filters | 1.9, 2.3, 2.1 | 1.9, 1.3, 2.2 |

Not measured: the cost of reclaiming those pages once the cache is full.

## A small memory broke the bound

Without any filter that index cost four reads, not one. The newest runs cover all fingerprints, have up to 24 million pairs together, and no merge into a base replaces them. So the bound held only from 29 MB, which is why the setting's minimum was 64 MiB.
A benchmark in proportion to ten years needs 2 MiB for 10^8 entries. Such runs are now split at a fifth of the memory's bytes, if that is less than before, and the minimum is 2 MiB. Nothing changes from 60 MiB on.

## Pacing

An unpaced merge of a partition wrote 190 MB/s on one core, in one run. It now writes at most 100 MB/s, unless the filters exceed their memory or the index has more than 128 runs.
Without that exception, 2 GiB of filters could not keep the bound at the peak in the tenth year, which needs 230 MB/s. I have not measured what the pacing gains by itself.

A backfill inserts millions of pairs a second, so it outruns any merge of a base, and would have opened thousands of runs. It now waits above 256.
