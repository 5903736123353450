# Latency of each fault scenario at 12,000 requests/s

## Method

Each row is one run of a scenario of `BenchmarkFaults` on a new cluster. No scenario was repeated, so the variance between runs is unknown.
The seven parties, the proxies and the load generator shared one otherwise idle virtual machine with 32 AMD EPYC cores, on a host with other
tenants. The round trip is simulated. Before the measurement, 24 GiB of memory was written and freed, and one run of `none` was discarded.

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

## 80 ms round trip, commit 82ee4da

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

## 30 ms round trip, commit 8284978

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

## 30 ms round trip on a shared machine, commit 31ea74c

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
