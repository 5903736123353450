# Latency of each fault scenario at 12,000 requests/s

## Method

Each row is one run of a scenario of `BenchmarkFaults` on a new cluster.
The seven parties, the proxies and the load generator shared one otherwise idle virtual machine with 32 AMD EPYC cores, on a host with other
tenants. The round trip is simulated. Before the measurement, 12 to 24 GiB of memory was written and freed. For the earlier commits,
one run of `none` was discarded and no scenario was repeated.

```sh
export GOEXPERIMENT=simd
go build -o bin/ ./cmd/custody ./test/byzantine/byzantineproxy
go test -c -o bin/faults.test ./test/faults
CUSTODY_TEST_BINARY=$PWD/bin/custody CUSTODY_TEST_PROXY_BINARY=$PWD/bin/byzantineproxy \
  bin/faults.test -test.run - -test.bench 'Faults/^(none|kill)$' -test.benchtime 1x \
  -rate 12000 -rtt 80ms -fault-duration 7s -tap=false
```

The lasting p99 covers the fault without its first third. `-tap=false` disables the proxy that checks each signer's commitments and shares,
so the violation counts exclude that check. `lost-quorum` and `kill-all` remove the quorum on purpose: their misses are expected, and the
bound of 2 s does not apply to them.

V is one `ed25519.Verify` on the idle machine, timed beside each group of 2 to 9 scenarios. The host wait is the total time for which the
32 virtual CPUs waited for the host during that group. No run had a violation.

## 30 ms round trip, commit 559ec1e beside 97c0637, scalar arithmetic

Three runs of each commit, alternately, with no warm-up, on a machine without AVX-512. Cells list the runs in order. No run had a miss or a violation.

| Scenario | Figure | 97c0637 | 559ec1e |
|---|---|---|---|
| both | steal time, % | 9.1; 0.05; 5.0 | 6.3; 0.03; 3.2 |
| `late-in-every-role` | result | **failed**; passed; passed | passed; passed; passed |
| | worst-window p99, ms | 286; 200; 230 | 206; 200; 210 |
| | lasting p99, ms | 303; 200; 240 | 205; 199; 209 |
| | term changes | 2; 0; 1 | 0; 0; 0 |
| `pause-follows-leader` | result | passed; passed; passed | passed; passed; passed |
| | worst-window p99, ms | 349.6; 343; 320 | **531**; 323; 349.6 |
| | lasting p99, ms | 357; 355; 324 | 546; 327; 347 |
| | term changes | 24; 24; 24 | 26; 24; 24 |

A scenario's own bound is 2 s. **One run of 559ec1e missed the target of 350 ms.** It had 6.3% steal time, but 97c0637 met the target with 9.1%,
so these runs do not show that the host caused it. The message of the failed run was not kept. Its two term changes match the earlier failures
below, in which an honest party led at the end of the fault.

## The worst scenarios, repeated

Worst-window p99 in ms. Each first scalar run is that of the full tables below, and the others are of fd41816, with a V of 66 and 72 µs and
host waits of 72 and 38 s at 80 and 30 ms. The vector runs are from another machine, with a V of 79 to 81 µs.

| Scenario | 30 ms, scalar | 30 ms, vector | 80 ms, scalar | 80 ms, vector |
|---|---|---|---|---|
| `pause-follows-leader` | 333; 350; 336 | 289 | 936; 873; 882 | 775 |
| `pause-changing-pair` | 326; 313; 329 | 301 | 873; 882; 798 | 823 |
| `alternate` | 310 | 275 | 814; 865; 882 | 823 |
| `partition-inbound` | 270 | | 688 | 661 |
| `unequal-distances`, which sets its own round trips of up to 79 ms | 435; 346; 435 | 371 | 406 | |
| target | 350 | 350 | 800, **missed** | 800, **missed** |

## 30 ms round trip, commit 49d82e9, scalar arithmetic

All 60 scenarios passed.

| Scenario | Result | Worst-window p99 (ms) | Lasting p99 (ms) | Longest stall (ms) | Misses | V (µs) | Host wait (s) |
|---|---|--:|--:|--:|--:|--:|--:|
| `lost-quorum` | passed | infinite | infinite | 22,629 | 205,977 | 64 | 44 |
| `kill-all` | passed | 2,911 | 1,371 | 2,734 | 0 | 66 | 11 |
| `unequal-distances` | passed | 435 | 263 | 205 | 0 | 66 | 11 |
| `pause-follows-leader` | passed | 333 | 336 | 212 | 0 | 73 | 13 |
| `pause-changing-pair` | passed | 326 | 333 | 225 | 0 | 66 | 11 |
| `alternate` | passed | 310 | 331 | 140 | 0 | 69 | 13 |
| `propose-to-three` | passed | 310 | 157 | 251 | 0 | 70 | 37 |
| `partition` | passed | 301 | 290 | 215 | 0 | 69 | 13 |
| `withhold-envelopes` | passed | 289 | 158 | 225 | 0 | 61 | 17 |
| `brief-partition` | passed | 289 | 171 | 199 | 0 | 64 | 44 |
| `never-propose` | passed | 281 | 150 | 220 | 0 | 67 | 24 |
| `stall-in-every-role` | passed | 275 | 156 | 114 | 0 | 72 | 48 |
| `propose-junk` | passed | 275 | 153 | 225 | 0 | 69 | 13 |
| `partition-inbound` | passed | 270 | 160 | 119 | 0 | 64 | 44 |
| `equivocate-and-rollback` | passed | 267 | 168 | 117 | 0 | 69 | 13 |
| `censor` | passed | 267 | 156 | 219 | 0 | 70 | 37 |
| `forged-submitter` | passed | 265 | 173 | 160 | 0 | 61 | 17 |
| `restart-beside-throttling` | passed | 240 | 245 | 117 | 0 | 72 | 48 |
| `send-to-leader-only` | passed | 235 | 229 | 114 | 0 | 70 | 37 |
| `cheat-in-ceremony` | passed | 230 | 182 | 112 | 0 | 66 | 11 |
| `partition-outbound` | passed | 223 | 164 | 105 | 0 | 70 | 37 |
| `pause` | passed | 223 | 154 | 117 | 0 | 67 | 24 |
| `slow-links` | passed | 223 | 150 | 108 | 0 | 73 | 13 |
| `never-answer` | passed | 221 | 182 | 111 | 0 | 70 | 37 |
| `pause-separate` | passed | 217 | 155 | 112 | 0 | 72 | 48 |
| `limited-pause` | passed | 210 | 158 | 114 | 0 | 61 | 17 |
| `gateway-reaches-five` | passed | 208 | 175 | 118 | 0 | 70 | 37 |
| `rolling-restart` | passed | 206 | 197 | 112 | 0 | 61 | 17 |
| `late-in-every-role` | passed | 200 | 200 | 117 | 0 | 72 | 48 |
| `obstruct-transfers` | passed | 198 | 178 | 110 | 0 | 73 | 13 |
| `limited-wiped-disk` | passed | 196 | 156 | 112 | 0 | 69 | 13 |
| `withhold-shares` | passed | 196 | 159 | 114 | 0 | 64 | 44 |
| `drain-pools` | passed | 194 | 194 | 121 | 0 | 72 | 48 |
| `propose-late` | passed | 194 | 197 | 108 | 0 | 64 | 44 |
| `old-backup` | passed | 192 | 154 | 113 | 0 | 72 | 48 |
| `flood` | passed | 185 | 192 | 114 | 0 | 67 | 24 |
| `gateway-killed` | passed | 183 | 185 | 107 | 0 | 64 | 44 |
| `forge-in-every-role` | passed | 181 | 178 | 107 | 0 | 66 | 11 |
| `send-small-order-commitments` | passed | 178 | 174 | 115 | 0 | 64 | 44 |
| `failed-write` | passed | 178 | 159 | 116 | 0 | 70 | 37 |
| `starve-parties` | passed | 172 | 176 | 111 | 0 | 61 | 17 |
| `corrupt-disk` | passed | 172 | 156 | 103 | 0 | 73 | 13 |
| `kill` | passed | 169 | 152 | 114 | 0 | 67 | 24 |
| `forge-recovery-data` | passed | 166 | 157 | 121 | 0 | 72 | 48 |
| `kill-separate` | passed | 166 | 153 | 108 | 0 | 73 | 13 |
| `wiped-disk` | passed | 166 | 154 | 103 | 0 | 73 | 13 |
| `sign-late` | passed | 162 | 167 | 115 | 0 | 66 | 11 |
| `send-bad-shares` | passed | 161 | 156 | 115 | 0 | 69 | 13 |
| `replay-commitments` | passed | 161 | 164 | 114 | 0 | 66 | 11 |
| `propose-false-time` | passed | 159 | 151 | 112 | 0 | 61 | 17 |
| `submit-to-leader-only` | passed | 158 | 157 | 121 | 0 | 64 | 44 |
| `request-unlogged` | passed | 158 | 153 | 112 | 0 | 73 | 13 |
| `equivocate` | passed | 156 | 159 | 114 | 0 | 61 | 17 |
| `fork-checkpoint` | passed | 156 | 154 | 113 | 0 | 69 | 13 |
| `send-unlogged-packages` | passed | 156 | 161 | 112 | 0 | 67 | 24 |
| `expiring-copies` | passed | 155 | 152 | 111 | 0 | 64 | 44 |
| `forge-receipts` | passed | 153 | 156 | 106 | 0 | 73 | 13 |
| `suspect-leader` | passed | 152 | 158 | 111 | 0 | 70 | 37 |
| `refuse-and-log` | passed | 152 | 155 | 106 | 0 | 67 | 24 |
| `none` | passed | 150 | 157 | 106 | 0 | 66 | 11 |

## 80 ms round trip, commit fd41816, scalar arithmetic

**Six of 60 scenarios failed, five of them with misses.** All six ran in the three groups with a host wait above 1,000 s, which is 85 to 91% of
the CPU time that those groups received. Each ran once more on a new machine and passed; the table has both runs. The contention is the
probable cause, but no profile confirms it. Of the failures, `suspect-leader` had 38 term changes, `pause` 17, and the others 2 to 9.

| Scenario | Result | Worst-window p99 (ms) | Lasting p99 (ms) | Longest stall (ms) | Misses | V (µs) | Host wait (s) |
|---|---|--:|--:|--:|--:|--:|--:|
| `suspect-leader` | **failed** | infinite | infinite | 4,135 | 257,202 | 60 | 1,196 |
| `pause` | **failed** | infinite | 612 | 1,132 | 102,280 | 68 | 1,032 |
| `rolling-restart` | **failed** | infinite | infinite | 1,135 | 114,225 | 68 | 1,032 |
| `lost-quorum` | passed | infinite | infinite | 22,695 | 218,939 | 61 | 8 |
| `never-propose` | **failed** | infinite | infinite | 904 | 76,483 | 82 | 1,185 |
| `forged-submitter` | **failed** | infinite | infinite | 480 | 34,646 | 82 | 1,185 |
| `late-in-every-role` | **failed** | 4,693 | 2,282 | 659 | 0 | 60 | 1,196 |
| `kill-all` | passed | 3,587 | 2,273 | 3,208 | 0 | 68 | 2 |
| `flood` | passed | 1,165 | 864 | 780 | 0 | 68 | 1,032 |
| `send-unlogged-packages` | passed | 1,004 | 899 | 352 | 0 | 82 | 1,185 |
| `pause-follows-leader` | passed | 936 | 947 | 322 | 0 | 61 | 8 |
| `pause-changing-pair` | passed | 873 | 917 | 403 | 0 | 62 | 103 |
| `alternate` | passed | 814 | 816 | 391 | 0 | 62 | 103 |
| `propose-to-three` | passed | 767 | 307 | 518 | 0 | 60 | 2 |
| `equivocate-and-rollback` | passed | 716 | 451 | 274 | 0 | 68 | 2 |
| `forged-submitter` | passed | 701 | 312 | 381 | 0 | 63 | 3 |
| `restart-beside-throttling` | passed | 688 | 709 | 299 | 0 | 60 | 1,196 |
| `partition-inbound` | passed | 688 | 339 | 283 | 0 | 76 | 2 |
| `never-propose` | passed | 674 | 302 | 437 | 0 | 63 | 3 |
| `propose-junk` | passed | 667 | 304 | 438 | 0 | 63 | 11 |
| `censor` | passed | 661 | 298 | 440 | 0 | 64 | 1 |
| `withhold-envelopes` | passed | 661 | 304 | 430 | 0 | 82 | 1,185 |
| `brief-partition` | passed | 598 | 305 | 258 | 0 | 61 | 8 |
| `limited-pause` | passed | 526 | 316 | 255 | 0 | 68 | 1,032 |
| `partition` | passed | 510 | 438 | 254 | 0 | 68 | 2 |
| `partition-outbound` | passed | 505 | 310 | 258 | 0 | 60 | 1,196 |
| `stall-in-every-role` | passed | 505 | 304 | 255 | 0 | 60 | 2 |
| `pause` | passed | 490 | 311 | 256 | 0 | 63 | 11 |
| `pause-separate` | passed | 485 | 310 | 256 | 0 | 64 | 1 |
| `slow-links` | passed | 485 | 304 | 257 | 0 | 61 | 5 |
| `propose-false-time` | passed | 476 | 310 | 260 | 0 | 82 | 1,185 |
| `forge-in-every-role` | passed | 444 | 425 | 257 | 0 | 62 | 103 |
| `cheat-in-ceremony` | passed | 439 | 306 | 258 | 0 | 63 | 11 |
| `obstruct-transfers` | passed | 439 | 324 | 256 | 0 | 61 | 5 |
| `withhold-shares` | passed | 439 | 333 | 268 | 0 | 61 | 5 |
| `gateway-reaches-five` | passed | 439 | 362 | 261 | 0 | 60 | 2 |
| `never-answer` | passed | 431 | 357 | 261 | 0 | 64 | 1 |
| `rolling-restart` | passed | 427 | 411 | 255 | 0 | 63 | 3 |
| `limited-wiped-disk` | passed | 422 | 318 | 254 | 0 | 62 | 103 |
| `wiped-disk` | passed | 418 | 310 | 261 | 0 | 61 | 8 |
| `old-backup` | passed | 410 | 301 | 258 | 0 | 60 | 2 |
| `unequal-distances` | passed | 406 | 296 | 268 | 0 | 62 | 103 |
| `failed-write` | passed | 402 | 310 | 258 | 0 | 60 | 1,196 |
| `corrupt-disk` | passed | 402 | 305 | 255 | 0 | 61 | 5 |
| `kill` | passed | 402 | 307 | 256 | 0 | 81 | 2 |
| `late-in-every-role` | passed | 402 | 400 | 261 | 0 | 63 | 11 |
| `propose-late` | passed | 390 | 391 | 260 | 0 | 61 | 5 |
| `submit-to-leader-only` | passed | 382 | 301 | 262 | 0 | 76 | 2 |
| `kill-separate` | passed | 379 | 309 | 252 | 0 | 76 | 2 |
| `request-unlogged` | passed | 379 | 308 | 257 | 0 | 76 | 2 |
| `equivocate` | passed | 375 | 378 | 257 | 0 | 81 | 2 |
| `send-bad-shares` | passed | 371 | 306 | 266 | 0 | 62 | 103 |
| `send-small-order-commitments` | passed | 371 | 366 | 257 | 0 | 61 | 8 |
| `gateway-killed` | passed | 367 | 369 | 262 | 0 | 61 | 5 |
| `send-to-leader-only` | passed | 360 | 363 | 261 | 0 | 64 | 1 |
| `suspect-leader` | passed | 353 | 303 | 260 | 0 | 63 | 11 |
| `starve-parties` | passed | 350 | 360 | 252 | 0 | 81 | 2 |
| `sign-late` | passed | 316 | 316 | 254 | 0 | 63 | 11 |
| `replay-commitments` | passed | 316 | 314 | 258 | 0 | 68 | 2 |
| `drain-pools` | passed | 313 | 310 | 273 | 0 | 60 | 2 |
| `expiring-copies` | passed | 313 | 306 | 261 | 0 | 76 | 2 |
| `fork-checkpoint` | passed | 310 | 305 | 260 | 0 | 63 | 11 |
| `forge-recovery-data` | passed | 307 | 300 | 253 | 0 | 64 | 1 |
| `none` | passed | 307 | 303 | 253 | 0 | 63 | 11 |
| `forge-receipts` | passed | 304 | 301 | 258 | 0 | 61 | 8 |
| `refuse-and-log` | passed | 304 | 301 | 256 | 0 | 81 | 2 |

At both round trips, `send-small-order-commitments` sent about 500,000 requests where similar scenarios send 128,000, so it ran 30 s
longer. Its latency was normal. Which check waited was not investigated.

## 30 ms round trip, commit c84a951, scalar arithmetic

A preliminary run of 28 scenarios, with a V of 60 to 74 µs and host waits under 7 s. All passed. Worst-window p99 in ms:
`unequal-distances` 360, `pause-follows-leader` 323, `pause-changing-pair` 316, `partition-inbound` 304, `propose-to-three` 292,
`never-propose` 284, `alternate` 281, `censor` 273, `restart-beside-throttling` 273, `propose-junk` 270, `forged-submitter` 262,
`equivocate-and-rollback` 262, `withhold-envelopes` 257, `send-to-leader-only` 254, `stall-in-every-role` 219, `obstruct-transfers` 200,
`late-in-every-role` 198, `propose-late` 189, `kill` 181, `gateway-killed` 174, `send-bad-shares` 172, `limited-wiped-disk` 167, `flood` 166,
`expiring-copies` 153, `none` 152, `submit-to-leader-only` 150, `suspect-leader` 150, and `lost-quorum` infinite with 205,141 misses.

## Earlier commits

### 80 ms round trip, commit 82ee4da

Of 56 scenarios, 55 passed and one failed.

| Scenario | Result | Worst-window p99 (ms) | Lasting p99 (ms) | Longest stall (ms) | Requests | Misses | Violations |
|---|---|--:|--:|--:|--:|--:|--:|
| `alternate` | passed | 1034 | 1009 | 706 | 252239 | 0 | 0 |
| `stall-in-every-role` | passed | 891 | 287 | 418 | 127639 | 0 | 0 |
| `censor` | passed | 873 | 296 | 626 | 126914 | 0 | 0 |
| `never-propose` | passed | 856 | 291 | 592 | 127107 | 0 | 0 |
| `partition-inbound` | passed | 856 | 298 | 473 | 142303 | 0 | 0 |
| `withhold-envelopes` | passed | 839 | 291 | 582 | 126754 | 0 | 0 |
| `forged-submitter` | passed | 823 | 286 | 518 | 149764 | 0 | 0 |
| `equivocate-and-rollback` | passed | 814 | 337 | 277 | 228983 | 0 | 0 |
| `pause-follows-leader` | passed | 814 | 828 | 287 | 142537 | 0 | 0 |
| `propose-junk` | passed | 806 | 294 | 572 | 127033 | 0 | 0 |
| `slow-links` | passed | 798 | 288 | 391 | 127071 | 0 | 0 |
| `pause-changing-pair` | passed | 737 | 777 | 326 | 134303 | 0 | 0 |
| `brief-partition` | passed | 616 | 287 | 283 | 153373 | 0 | 0 |
| `limited-pause` | passed | 598 | 290 | 287 | 223234 | 0 | 0 |
| `partition-outbound` | passed | 581 | 297 | 355 | 141355 | 0 | 0 |
| `send-small-order-commitments` | passed | 564 | 296 | 283 | 126934 | 0 | 0 |
| `partition` | passed | 558 | 297 | 281 | 142457 | 0 | 0 |
| `send-to-leader-only` | passed | 558 | 549 | 280 | 127041 | 0 | 0 |
| `pause` | passed | 552 | 301 | 344 | 141766 | 0 | 0 |
| `pause-separate` | passed | 552 | 290 | 325 | 139743 | 0 | 0 |
| `never-answer` | passed | 542 | 292 | 272 | 127151 | 0 | 0 |
| `gateway-reaches-five` | passed | 495 | 284 | 269 | 133645 | 0 | 0 |
| `late-in-every-role` | **failed** | 485 | 313 | 270 | 126969 | 0 | 0 |
| `propose-false-time` | passed | 457 | 298 | 297 | 126869 | 0 | 0 |
| `cheat-in-ceremony` | passed | 453 | 327 | 292 | 174184 | 0 | 0 |
| `gateway-killed` | passed | 453 | 461 | 280 | 157457 | 0 | 0 |
| `unequal-distances` | passed | 444 | 265 | 274 | 166789 | 0 | 0 |
| `forge-in-every-role` | passed | 431 | 295 | 284 | 137431 | 0 | 0 |
| `wiped-disk` | passed | 422 | 297 | 272 | 179714 | 0 | 0 |
| `withhold-shares` | passed | 422 | 305 | 280 | 127078 | 0 | 0 |
| `rolling-restart` | passed | 418 | 408 | 274 | 292982 | 0 | 0 |
| `limited-wiped-disk` | passed | 402 | 290 | 326 | 267189 | 0 | 0 |
| `old-backup` | passed | 402 | 285 | 310 | 181900 | 0 | 0 |
| `equivocate` | passed | 398 | 295 | 320 | 126803 | 0 | 0 |
| `kill` | passed | 398 | 298 | 311 | 175153 | 0 | 0 |
| `corrupt-disk` | passed | 394 | 293 | 296 | 181599 | 0 | 0 |
| `submit-to-leader-only` | passed | 394 | 307 | 282 | 127052 | 0 | 0 |
| `kill-separate` | passed | 386 | 285 | 326 | 173152 | 0 | 0 |
| `failed-write` | passed | 367 | 301 | 276 | 172314 | 0 | 0 |
| `propose-late` | passed | 346 | 347 | 283 | 126848 | 0 | 0 |
| `starve-parties` | passed | 339 | 349 | 287 | 126684 | 0 | 0 |
| `send-bad-shares` | passed | 329 | 303 | 278 | 127308 | 0 | 0 |
| `drain-pools` | passed | 316 | 317 | 276 | 127753 | 0 | 0 |
| `forge-recovery-data` | passed | 307 | 288 | 285 | 176757 | 0 | 0 |
| `forge-receipts` | passed | 304 | 302 | 275 | 126776 | 0 | 0 |
| `sign-late` | passed | 304 | 302 | 280 | 127206 | 0 | 0 |
| `fork-checkpoint` | passed | 301 | 294 | 269 | 136112 | 0 | 0 |
| `none` | passed | 298 | 292 | 351 | 126981 | 0 | 0 |
| `flood` | passed | 295 | 289 | 273 | 127221 | 0 | 0 |
| `request-unlogged` | passed | 295 | 292 | 275 | 127252 | 0 | 0 |
| `suspect-leader` | passed | 295 | 292 | 318 | 126650 | 0 | 0 |
| `refuse-and-log` | passed | 292 | 291 | 289 | 126560 | 0 | 0 |
| `replay-commitments` | passed | 292 | 288 | 274 | 127293 | 0 | 0 |
| `send-unlogged-packages` | passed | 292 | 292 | 262 | 126653 | 0 | 0 |
| `kill-all` | passed | infinite | infinite | 3310 | 84768 | 38637 | 0 |
| `lost-quorum` | passed | infinite | infinite | 8243 | 196104 | 97125 | 0 |

`late-in-every-role` failed its check that a Byzantine party still leads when the fault ends. Its row therefore does not measure a leader that
proposes late throughout. The cause of the two term changes was not investigated.

```text
byzantine_test.go:71: an honest party leads at the end of the fault, so the latency is not that of late proposals
effects_test.go:235: events: map[finalized-late:90 ordered-envelope:67 propose-late:309 sign-late:2888 submit-to-leader-only:67] figures: map[delayed_responses:2888 finalize_votes_for_late_proposals:90 late_faults:0 term_changes:2]
```

### 30 ms round trip, commit 8284978

Only 30 of the 56 scenarios were measured: `none`, `kill`, and the 28 with the highest finite worst-window p99 at 80 ms. Of these, 29 passed
and one failed.

The host was contended during the first ten. The virtual CPUs waited for it for 411 s in total during `none`, `late-in-every-role`, `kill`,
`alternate` and `stall-in-every-role`, and for 144 s during `censor`, `never-propose`, `partition-inbound`, `withhold-envelopes` and
`forged-submitter`. Each later group of five waited for under 10 s. Those ten rows may therefore overstate the latency.

| Scenario | Result | Worst-window p99 (ms) | Lasting p99 (ms) | Longest stall (ms) | Requests | Misses | Violations |
|---|---|--:|--:|--:|--:|--:|--:|
| `censor` | passed | 965 | 206 | 800 | 138306 | 0 | 0 |
| `alternate` | passed | 909 | 744 | 337 | 250129 | 0 | 0 |
| `stall-in-every-role` | passed | 681 | 178 | 673 | 143251 | 0 | 0 |
| `unequal-distances` | passed | 431 | 267 | 212 | 154396 | 0 | 0 |
| `never-propose` | passed | 360 | 172 | 286 | 126917 | 0 | 0 |
| `partition-inbound` | passed | 357 | 161 | 273 | 135328 | 0 | 0 |
| `forged-submitter` | passed | 350 | 149 | 297 | 148444 | 0 | 0 |
| `withhold-envelopes` | passed | 350 | 138 | 289 | 126505 | 0 | 0 |
| `propose-junk` | passed | 346 | 153 | 296 | 127310 | 0 | 0 |
| `pause-follows-leader` | passed | 333 | 340 | 175 | 131574 | 0 | 0 |
| `pause-changing-pair` | passed | 316 | 322 | 187 | 130631 | 0 | 0 |
| `brief-partition` | passed | 298 | 137 | 169 | 147623 | 0 | 0 |
| `equivocate-and-rollback` | passed | 278 | 180 | 190 | 183624 | 0 | 0 |
| `partition-outbound` | passed | 267 | 179 | 303 | 127504 | 0 | 0 |
| `send-to-leader-only` | passed | 267 | 246 | 191 | 127115 | 0 | 0 |
| `never-answer` | passed | 249 | 135 | 188 | 127213 | 0 | 0 |
| `send-small-order-commitments` | passed | 242 | 150 | 209 | 127292 | 0 | 0 |
| `partition` | passed | 223 | 163 | 184 | 135212 | 0 | 0 |
| `pause` | passed | 223 | 143 | 197 | 133062 | 0 | 0 |
| `slow-links` | passed | 221 | 145 | 184 | 127053 | 0 | 0 |
| `limited-pause` | passed | 219 | 145 | 208 | 209408 | 0 | 0 |
| `late-in-every-role` | **failed** | 217 | 159 | 150 | 127247 | 0 | 0 |
| `none` | passed | 215 | 158 | 216 | 126868 | 0 | 0 |
| `pause-separate` | passed | 215 | 137 | 182 | 151154 | 0 | 0 |
| `gateway-reaches-five` | passed | 204 | 138 | 189 | 129949 | 0 | 0 |
| `cheat-in-ceremony` | passed | 198 | 138 | 192 | 156702 | 0 | 0 |
| `kill` | passed | 185 | 152 | 196 | 166291 | 0 | 0 |
| `forge-in-every-role` | passed | 178 | 179 | 168 | 134753 | 0 | 0 |
| `gateway-killed` | passed | 166 | 164 | 195 | 120204 | 0 | 0 |
| `propose-false-time` | passed | 162 | 134 | 175 | 126401 | 0 | 0 |

`late-in-every-role` failed the same check as at 80 ms:

```text
byzantine_test.go:71: an honest party leads at the end of the fault, so the latency is not that of late proposals
effects_test.go:235: events: map[finalized-late:800 ordered-envelope:66 propose-late:1120 sign-late:2946 submit-to-leader-only:66] figures: map[delayed_responses:2943 finalize_votes_for_late_proposals:800 late_faults:0 term_changes:2]
```

### 30 ms round trip on a shared machine, commit 31ea74c

These runs cover the other scenarios. The first column ran two at a time while other work saturated the cores. Its worst rows, and the worst of the
table above, then ran alone. No run had a violation. Each failure is a check that the fault had its intended effect: the term changed where the
scenario expects it to last.

| Scenario | Worst-window p99 when saturated (ms) | Alone (ms) |
|---|--:|--:|
| `alternate` |  | 564 |
| `censor` |  | 336 |
| `cheat-in-ceremony` | 326 |  |
| `corrupt-disk` | 252 |  |
| `drain-pools` | 531 | 221 |
| `equivocate` | 295 |  |
| `failed-write` | 329 |  |
| `flood` | 1524 | 204 |
| `forge-in-every-role` | 206 |  |
| `forge-receipts` | 267 |  |
| `forge-recovery-data` | 292 |  |
| `fork-checkpoint` | 471 | 192 |
| `gateway-killed` | 189 |  |
| `gateway-reaches-five` | 259 |  |
| `kill-all` | infinite, 47,272 misses |  |
| `kill-separate` | 284 |  |
| `late-in-every-role` |  | 208, **failed** |
| `limited-wiped-disk` | 346 |  |
| `lost-quorum` | infinite, 96,970 misses |  |
| `never-answer` | 339 |  |
| `old-backup` | 249 |  |
| `propose-false-time` | 304 |  |
| `propose-late` | 316, **failed** | 208 |
| `refuse-and-log` | 292 |  |
| `replay-commitments` | 462 | 162 |
| `request-unlogged` | 1109 | 169 |
| `rolling-restart` | 310 |  |
| `send-bad-shares` | 1154 | 172 |
| `send-unlogged-packages` | 242 |  |
| `sign-late` | 1024 | 210 |
| `stall-in-every-role` |  | 235 |
| `starve-parties` | 313 |  |
| `submit-to-leader-only` | 176 |  |
| `suspect-leader` | 313, **failed** | 152 |
| `unequal-distances` | 422 | 418 |
| `wiped-disk` | 204 |  |
| `withhold-shares` | 198 |  |
