# A party that had supplied a key was asked for it again every 250 ms

Status: fixed. Rank 2.

**Found by** a model that compared the tests with those of the release.

**How it showed.** `TestKeyQueryIsRepeatedOnlyAfterItsAnswer` allows each party three queries. It failed on a busy machine, and was then changed to allow one more for each 250 ms. We had wrongly taken those queries for necessary.

**Cause.** Until three parties agreed on a key, the SDK asked each party that had answered, whatever its answer. So the fastest two sent their keys again and again while the third was slow.

**Fix.** A party that has supplied a key is asked again only if another has supplied a different one. Honest answers can differ, because a key can gain its seventh holder.

**Cost.** None measured. A faulty party can still cause the repetitions with a false key, until three honest ones have answered.

**Test.** The test of the release is back unchanged. `TestPartyThatSuppliedAKeyIsNotAskedAgain` in `client` counted five queries without the fix, and allows one. `TestPartiesAreAskedAgainWhileTheirKeysDiffer` covers the exception.
