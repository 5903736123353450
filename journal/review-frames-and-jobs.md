# Model review of pooled buffers, the strict frame decoder and larger jobs

A model that had written none of them reviewed these changes. It found two [regressions of lookups](lookup-cost.md), and no wrong answer.

| Risk | What was tried | Result |
|---|---|---|
| A buffer is used after its release. | Reading each borrow and release. | The writer releases frames only after it has copied them into chunks. `Receive` releases after a decoding that copies. A signer's jobs alias frames of `ReceiveFrame`, which are never pooled. |
| A pooled buffer leaks earlier bytes. | The same. | A borrowed buffer is overwritten up to its length, and a short read discards it. Pooled buffers are not erased, and the collected ones before them were not either. |
| An envelope has a second frame. | 1.4 million mutated frames of envelope versions 1 to 4, at 25 claimed sizes each. Accepted ones became new seeds. | 723,000 were accepted, and each was the frame that the encoder gives for its bytes. |
| Frame `0x81` has new verdicts. | The decoder of `9c60989` ran beside the present one on those frames. | Verdicts, bytes and digests were equal. |
| Larger envelopes or jobs reach an earlier program. | The present SDK against a cluster of `9c60989`, and the reverse: 40,000/s with retries and conflicts, calls of 15,000, and 90% lookups. `TestRollingUpgrade`. | No miss and no wrong answer. |
| 128 messages exceed a job's frame. | Lookups of messages with means of 8,000 and 16,384 bytes. | No miss. |
| Data races | The race detector on `transport`, `protocol`, `signer`, `relay`, `clientapi`, `coordinator`, `sdk` and `client`. | None. |
