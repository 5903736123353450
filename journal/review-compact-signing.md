# Model review of the rebuilt signing path

A model that wrote none of the code read it at commit abf4db9. This is not a human audit, nor a security proof.

Scope: the changes since 6d969cb in `client`, `sdk`, `coordinator`, `signer`, `relay`, `clientapi`, `entrycodec` and the envelope frames.
The question was whether two lying parties, a lying client, a reconnection or an epoch switch can cause a reused nonce, a share outside the gate,
a wrong receipt or refusal, a leak between submitters, a panic or unbounded memory. The SDK's admission window was read only through its tests.

Result: no reused nonce, ungated share, wrong receipt or refusal, leak or panic was found. Five other defects were, and eight checks that their packages' tests did not cover.

## Fixed

| Who | Finding | Fix | Test |
|---|---|---|---|
| a failing disk | The systemd unit restarted a replica 2 s after a failed fsync. The page cache can then hold data that the disk lacks. | The replica exits with 3 after any failure of its phases or data, and after a divergence. The unit does not restart it then. | `TestFailedFsyncPreventsAnAutomaticRestart`, `TestOneHistory`, the scenario `failed-write` |
| every refresh | A retired signer exited with 1, so its unit restarted it every 2 s, and it loaded the retired secret each time. In 6d969cb it exited with 0. | It exits with 3, and both signer units leave it stopped. | each signer's exit in `test/membership` |
| whoever blocks the public log | `custody sign` warned and exited with 0 when it could not fetch the voids. | It exits with 1 and keeps the receipts. `--skip-void-check` is the explicit exception. | `TestUnknownVoidsFailTheRunAndKeepItsReceipts` |
| a revoked submitter | Only four anonymous connections may send a large frame, but a small packed frame decodes to a large envelope. All 64 could hold such envelopes, until they were refused. | A packed frame counts with its decoded size. | `TestRevokedSubmittersFrameCountsWithItsDecodedSize` |
| one party | All parties shared one backoff for resending an envelope. One that kept sending failures withheld the broadcast from a party that had just connected. Jobs still brought the envelope to their signers, so this cost only time. 6d969cb has it too. | Each party has its own backoff. | `TestFailureDelaysTheEnvelopeOnlyToItsSender` |

Each unit's setting is compared as text with the real exit code. No test runs systemd.

## Guesses that were wrong

| Guess | Why it fails |
|---|---|
| A new member cosigns a tree of the previous epoch, and the SDK builds a receipt that the policy rejects. | `VerifyQuorum` refuses a size up to the switch. |
| Two liars and a lagging party give the SDK the commitments from before a refresh. | Only a party that has caught up is asked, and that requires the switch block. |
| A party without the message lacks the salt too, so a cancellation with the right message gets a conflict. | The salt is stored with the entry. |
| Some envelope packs by more than `maxFrameExpansion`, so that its stored frame is unreadable. | The densest one expands about 83 times, and a test round-trips it. |
| A message in a job gets signed without being logged. | The gate compares it with the entry's commitment. |
| A false timestamp or previous index gives a wrong rebuilt entry. | The inclusion proof covers the rebuilt bytes. |
| A revocation refuses an envelope that was applied before it. | That refusal requires an unexpired envelope that is not applied. |

## The changed tests

Of the six test names that are gone, four are renamed or ported with the same assertions. The relay's lookup test follows the new job format.
`TestOutageLeavesNoBacklog` became two tests, because calls now wait out an outage: its bound of 1 s no longer covers the calls that arrived during the outage.
One replacement was weaker: `TestOverloadedCallSendsNothing` had been the only test of `maxInFlightBytes`. `TestInFlightBytesAreBoundedInALargeWindow` restores that.

Sixteen more checks were each removed by themselves, and the package's tests run. These eight removals passed, and now fail:

| Removed check | Consequence without it | Test |
|---|---|---|
| the request ID of a read entry | another ID's cancellation is returned for a paid request | `TestFalseReadResultCancelsNoLoggedRequest` |
| the number of messages in a read result | a panic in the SDK | the same |
| the request ID of a signed entry; the tests of 6d969cb miss it too | an invalid receipt | `TestProvenEntryOfAnotherIDYieldsNoReceipt` |
| that a search for a message was not ended by the epoch | a false conflict or `archived` | `TestSearchThatEndsWithItsEpochResolvesNothing` |
| the root of a checkpoint that a job brings | the signer gets another tree's checkpoint | `TestSignerGetsNoCheckpointOfAnotherTree` |
| the number, and the size, of a job's messages | oversized jobs reach the signer | `TestMessagesOfAJobAreBounded` |
| that an unknown key gets no frame decoded | anybody can make a replica decode | `TestUnknownKeyGetsNoFrameDecoded` |

With half of the sample uncovered, other checks probably are too.

## Runs

| Fuzzer, 2 minutes on 2 workers | Executions | Failures |
|---|---|---|
| `FuzzParseFrame` | 867,520 | 0 |
| `FuzzDecodeEntries` | 703,580 | 0 |
| `FuzzFrameRoundTrip` | 380,341 | 0 |
| `FuzzExpandEncodings`, scalar build | 2,044,468 | 0 |

The SDK compresses points only for a connection with a backlog. With every package compressed, `TestHealthyCluster` passed on real processes of the vector build.

## Not fixed

- `custody sign` decides by its machine's clock whether a row was logged before the run. A clock that is behind hides a void of rows younger than that error.
  The bank's ledger does not depend on it. Always fetching the voids would make every first run depend on the public log.
- A malformed frame can make `DecodeFrame` grow its buffer beyond the stated size within one request, before it fails. The frame's own size bounds that.
