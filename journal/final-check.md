# Final check of the claims

A model that wrote none of the service made this check, on commit 86d63aa. It is no human audit. It found no wrong answer and
no lost data. It found four lesser points in the product, one weakened test and one broken test.

## Method

The list comes from the service's guarantees, its APIs and the manual's pages on security, the gateway, the log API,
governance, monitoring and payout files. It was compared with `test/e2e`, `test/faults` and `test/history`. What they leave
out was checked against `custody dev` by throwaway Python scripts with their own verifier of notes, proofs, entries and
signatures: 1,393 assertions, on 10 keys and six cores. Product code was read only afterwards, to review the tests.

"Tests" names existing coverage, which was read and not run again. "Checked now" passed unless it points to a finding.

## Claims

### Safety and availability

| Claim | Tests | Checked now |
|---|---|---|
| Every signature verifies, with a proof under five cosignatures and the log key. | history | every receipt of the history check; the scripts' own verifier |
| An acknowledged request keeps its index; all checkpoints form one chain. | history, faults | history check |
| An ID signs one message; a retry gets the same entry. | history, e2e | 10 races of 12 calls on one ID: one 200 and eleven 409 each; 300 messages of 16 KiB under one ID in one batch: the first wins |
| No nonce is used twice, across restarts and rollbacks. | history | history check, with the tap |
| Two parties get no share for an unlogged message. | faults | the planted gate defect is caught |
| Without five parties, calls are refused or delayed, within 10 s. | e2e, faults; no duration | 503 after 1.7 s with three killed, and after 5.7 s with three paused; finding 4 |
| Refusals are reliable. | history | history check; the planted SDK defect is caught |
| After an envelope's expiry, `not_found` is final. | none | three parties paused for 17 s: 404 afterwards, and the ID can be signed anew |
| `overloaded` has `Retry-After` and sends nothing. | history, if it occurs | seven bodies of 60 MiB at once: three got 429, and none of the three is logged |
| Three operators freeze, five unfreeze; logged requests stay signable. | e2e, without load or faults | history check |
| Grants, rotation, revocation, no replay of approvals | e2e | |
| An idle cluster renews its cosignatures. | none | the time advances at a constant size |
| Messages and salts are not public and not in logs. | e2e: 13 paths for one receipt; logs for plain text | 598 salts, a marker in the text messages and the token, as raw, hex and three base64 alignments: in no entry, bundle, lookup, status, metric or log file. The same search finds a salt and the marker in `data_dir` |
| A signer locks its memory, dumps no core and serves no profile. | not read | `VmLck` 988 kB, core limit 0, `/debug/pprof/heap` 404; secret files have mode 0600 |
| p99 is under 2 s with five honest parties. | benchmarks | not checked |

### Commands

| Claim | Tests | Checked now |
|---|---|---|
| `demo` signs, verifies, audits and cleans up. | e2e | |
| `dev.json` and `policy.txt` have their fields and lines. | e2e | key types and key IDs recomputed |
| `dev` uses only 127.0.0.1 and its 100 ports. | e2e, for the URLs | all 30 listeners |
| `dev` resumes, removes `dev.json` first, outlives its children, and stops them on a signal. | e2e | SIGINT and SIGTERM; resuming with two `data_dir` deleted |
| `command` restarts a process anywhere, with no environment. | e2e, for one party | all seven parties, from `/` |
| A party writes only inside `data_dir`. | none | every other file of the directory, except the captured output, is unchanged after the faults |
| A party recovers from a deleted or old `data_dir`, shares included. | e2e, faults | two deleted at once; a copy taken while running, with an emptied directory beside it. Each pair then signed with every key while two other parties were down |
| `sign` keeps the input order, and exits 0 only if every row has a receipt. | e2e | JSON Lines, CSV, and CSV with a BOM, title, semicolons and decimal commas give the same entries; exit 1 for an unknown key, a wrong token and no rows |
| `verify` exits 0 only for one or more receipts, all valid. | e2e, two cases | five empty or malformed files and 15 alterations, such as four cosigners, a repeated one, no log signature, an extension line, a shifted salt boundary and S + L |
| `audit` exits 0 only for a sound log. | e2e, faults | 0 with two or three parties down; not 0 with none up, or on a fork of its saved state |
| `monitor --once` exits 0, 3 or 1; `--key` lists entries. | e2e, faults | 0 with two parties down; 1 with three or all down, all behind, damaged state, no policy or an unknown key; 3 after all seven were rolled back and signed on, and again offline |

### HTTP

| Claim | Tests | Checked now |
|---|---|---|
| Receipt fields, entry layout, acceptance by OpenSSL | e2e | exact field set and entry bytes |
| A request ID is 1–128 printable characters, percent-encoded in a path. | e2e, five IDs | 119 IDs, such as each single character, `..`, `a//b`, `%2F` and 128 slashes, signed, fetched and looked up in two encodings; 12 invalid ones |
| Key ID, message, batch and body limits | e2e | 64 and 65 characters; 16,384 and 16,385 bytes; 15,000 and 15,001 requests; 64 MiB and one byte more, with a length and chunked |
| Errors are `application/problem+json` with their status, code and field. | e2e | wrong JSON types, missing and repeated fields, trailing data, deep nesting, seven wrong credentials on each route; finding 2 |
| In a batch, an error fails only its request, and results keep their order. | e2e | also for items that are not objects; finding 3 |
| Proofs are RFC 6962; an empty one is `[]`. | e2e, history | recomputed for each pair of 16 sizes around 1, 8, 256, 512 and the head |
| Tiles and bundles follow `tlog-tiles`. | e2e, publiclog | full, partial and level 1 tiles recomputed, on every party; four values of `Accept-Encoding` |
| Bad arguments get 400, a future size 404 with `no-store`; every response has `Cache-Control`. | e2e, 13 paths | 60 paths with `GET` and `HEAD`; finding 1 |
| A key is activated once; timestamps and `previous_index` chain. | history | history check |

Also not checked: rates above 400/s, the default port and key count, the read limits of the log API, TLS, and power loss.

## History check

`TestFreezeHoldsUnderLoadAndFaults` in `test/e2e` sends batches of 10 through the gateway, at up to 400 requests/s: 70% new, 20%
retries and 10% conflicts, over half of them for one key. In order:

1. Party 3 is backed up. Party 4 is killed and wiped, party 5 is paused, and the busy key is frozen.
2. Party 3 is rolled back to before the freeze. Once 3 and 4 have rejoined, 1 and 2 are killed, so every quorum needs both.
3. The gateway is killed. Then a third party is, and then all.
4. All restart, and the key is unfrozen.

Beside the history checker and an audit, it requires that no receipt of the key has an index inside the freeze, and that
`forbidden` occurs only for that key and in that interval.

All four runs passed, one of them on two cores: 12,700 requests, 7,183 receipts, 48,813 shares, no violation, and no batch
longer than 2.1 s. With `IsFrozen` changed to return false, the history checker still reports nothing and the freeze check fails.

## Findings in the product

None was changed.

1. A path with a malformed percent escape, such as `/proof/inclusion/%zz/5`, gets 400 without `Cache-Control`. Go's HTTP server
   answers before any handler, and the manual says so. It is an exception to "every response", but a 400 is not cacheable by default.
2. The gateway accepts a line break inside the base64 of `message`. The signed bytes are the right ones.
3. A large batch is not logged in its own order: 400 messages of 16 KiB got indexes that do not ascend. The results are in request
   order and equal IDs take effect in order, which is all that the manual claims.
4. With three parties just paused, `GET /v1/receipts/` of an earlier request returned 200. Four parties can sign under an
   existing checkpoint, so five are needed to log a request, not to sign a logged one.

## Changes to existing tests

| Change | As strict? | Reason |
|---|---|---|
| `test/byzantine/signing.go`, dd2544c | No, until 3f0c934 | Signers refused forged jobs for their false R, which hid the gate. Now the planted gate defect gives 215 `ungated-share` violations. Replays carry a package that is valid for any message, and draining uses up whole pools. |
| `mutation_test.go`, 1079e50 | Yes | Keeping half of the nonces is a smaller defect than keeping all. It gives 48 `reused-nonce` violations. |
| `TestGate`, dd2544c | Yes | A FROST3 package has no commitment of a single signer. The new case alters R and requires the same refusal and the deletion of the nonces. |
| `TestNonceIsUsedOnce`, dd2544c | No; strengthened | A stale job used to get no share. Now it gets one, and the test accepted any invalid share. See below. |
| `TestCheckPayload`, bda1e9e | Yes | No assertion changed. The added call makes the block the last proposal. The test fails if proposals cause no fetch. |
| `TestRotationAndRevocationOverrideEarlierPreparation`, 66e70d4 | Yes | The inverted assertion follows the new admission rule. Applying the envelope must still give `forbidden`, and a new test requires equal answers on both paths. |
| `checkNamed`, 92d297d | Stricter | A counter must rise after the onset. A restart that resets it can only fail the check. |

Two tests were changed in this check:

- **`TestNonceIsUsedOnce`** now requires that the stale job consumes the new nonces, that the next job is signed correctly, and
  that no commitment is announced twice. A signer that carries 64 nonces into its next pool passed before and fails now.
- **`TestProductMutations/sdk-trusts-one-refusal`** failed in both of two runs. When the gateway's call met the false refusal,
  `requireService` ended the scenario before the history check. It now fails the scenario without ending it, so the verdict is
  the same. Three runs then reported 10, 17 and 13 `false-refusal` violations.

Both changes were read by a model that had not written them: each keeps every earlier assertion.

## With the admission stage and the saved checkpoint

Another model that wrote none of the service made this check. It used eight cores that other work shared, at load averages of 42 to 58.
It found no wrong answer and no lost data. **A gateway that lacks CPU time misses its limit of 10 s.**

The [recording checker](final-check-payouts.md) has a rule for each of the four promises. Unchanged, it recorded 223,344 calls on 559ec1e, with no
violation and a worst window of 1,755 ms. Lying parties, power loss and unused shares remain with the fault tests. Both upgrade tests passed on 559ec1e and 495899d.

A second scenario keeps that checker's rules for calls and the log, and sends the gateway's calls over TLS and HTTP/2.

- **Overload.** The gateway shares one core with four busy processes, and gets about 6,000 attempts a second for 22 s, with a stall of 3 s. Until the last 6 s, a third of the
  attempts have a timeout below 2 s. Half of the failed single calls are repeated. Two of the four clients have a connection window of 64 KiB.
- **`store/checkpoint`.** Pairs restart with a file from before a key generation, of another cluster, with a flipped bit, truncated, empty, zeroed, of the
  previous epoch, or newer than a rolled-back store. Two other parties then stop, so every receipt needs the pair. Finally all seven restart with such files.

| Run | Commit | Calls | IDs that only got 429 | Of those, logged | Calls of 10 s or more | Longest, s |
|---|---|--:|--:|--:|--:|--:|
| 1, with a wrong script | 559ec1e | 613,207 | 45,008 | 0 | **377** | 14.1 |
| 2 | 559ec1e | 306,584 | 42,546 | 0 | **410** | 13.0 |
| 3 | 559ec1e | 274,907 | 41,342 | 0 | **1,487** | 15.2 |
| 4, at over twice the load, without the busy processes | 559ec1e | 487,372 | 33,760 | 0 | **214,830** | 22.7 |
| 5 | 495899d | 238,088 | 45,816 | 0 | **310** | 12.5 |

In every run each receipt was that of its own request. Runs 2, 3 and 5 violated no other rule, and each restarted signer held all 101 keys. The clients with small windows
had 85% of the slow HTTP calls in run 3, and all but one in run 5. The manual now states this exception.

Run 1 also stopped a third signer, although the log key needs five, so it signed nothing in those phases. There, 324 cancellations ended with a true conflict
but without the payout of the other key. The manual allows that when a call ends early, and the checker only from 9 s on; nearly all took 7 to 9 s. The phase after the overload had 8 misses and a p99 of 3.3 s.
In run 4, calls ended up to 7 s after the recorder's own timeout, so the recorder was saturated. Misses continued for over 30 s after the overload, and the record cannot tell
which side caused them.

By reading: a saturated gateway can also shed `GET /v1/policy`, for which `openapi.yaml` lists no 429. `custody sign` does not repeat that call, and exits with 1 after saving its receipts.
The README and the security model have no new caveat that describes a wrong result, a loss or a leak.

After the two fixes of a stopping replica, the unchanged checker ran once more, on commit 3ac3e75. It recorded 139,988 calls and found no violation.
