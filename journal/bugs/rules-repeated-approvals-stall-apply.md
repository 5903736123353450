# Repeated approval signatures stalled the application of blocks

Status: fixed. Rank 1.

**Found by** a model that tested the rules.

**How it showed.** Seventy envelopes that each repeated one signature 256 times made 82 of another submitter's 200 calls time out.

**Cause.** Each request scanned all signatures for each approver, four times, on the goroutine that applies blocks.

**Fix.** `Prepare` numbers the signatures, and builds a bit set for each batch and each approver. A question about a request is then a few operations on 256 bits for each of its batches and approvers. A cache for each set of approvers would have failed for an envelope whose keys all have different approvers. With 256 signatures and 16 approvers, the four questions of a refused request take 3.4 µs, against the 89 µs that the report measured. No verdict or text changes.

**Test.** `TestQuestionsReadNoSignatureAfterTheFirst`, `TestEvidenceAnswersForEachBlockTime` and `BenchmarkRepeatedSignatures`.
