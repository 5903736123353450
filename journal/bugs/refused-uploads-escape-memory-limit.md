# Stalled uploads of refused calls were outside the gateway's memory limit

Status: fixed. Rank 2.

**Found by** a model that tested the [fix for oversized headers](http2-header-refusal-lost.md).

**How it showed.** Six HTTP/2 connections with the token each opened 50,000 calls with oversized headers, and sent no body. The gateway took 3,168 to 3,421 MiB. With a mistyped path it took 1,998 MiB, against 253 MiB at 97c0637.

**Cause.** A refusal first [discards the body](clients-refusal-lost-with-large-body.md). During that read the call held no reservation, so nothing counted or ended it before its timeout of 30 s.

**Fix.** That read is a transfer of 4 KiB like any other upload, and other calls end it at the limit. One run each then took 1,807 and 1,379 MiB.

**Cost.** Refused calls whose uploads are in progress take room from valid ones, for up to a second each.

**Test.** `TestStalledUploadOfARefusedCallYieldsItsMemory` in `internal/gateway` failed before the fix.
