# A test of power loss appended one block twice

Status: fixed. Rank 2.

**Found by** a model that ran the default tests.

**How it showed.** `TestCosignedBlocksSurvivePowerLoss` failed once with "block has height 2, expected 3".

**Cause.** By reading: enabling cosigning causes one more commit, which can repeat the last durable height. The test appended a block after every report.

**Fix.** It appends a block only once the previous one is durable. The blocks, seeds and assertions are unchanged.

**Cost.** None.

**Test.** That test.
