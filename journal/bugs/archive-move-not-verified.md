# A party relied on an incomplete copy of its archive

Status: fixed. Rank 2.

**Found by** a model that followed the guide's steps for moving an archive. It was shown in a unit test.

**How it showed.** After a change of `url`, the party was `complete` before it had listed the copy. A truncated object went unnoticed until the next pass of the scrubber, up to 30 days later, when the original would be gone.

**Cause.** A copy has the random ID of its original, and the catalog remembered only that ID.

**Fix.** The catalog remembers a digest of the ID and the location. Another digest means that the party is incomplete until it has listed the archive, and that a pass of the scrubber starts at once. The guide says to keep the original until that pass has ended.

**Options.** The party could be incomplete for the whole pass. That would forbid planned work for three days for each terabyte.

**Cost.** A move reads the whole archive once.

**Test.** `TestMovedArchiveIsListedAndScrubbed`.
