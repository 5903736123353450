# A party was incomplete without a message

Status: fixed. Rank 3.

**Found by** a model that read the inventory's code, as a lead.

**How it showed.** In a unit test, a segment of an unknown version kept the store from being complete, with no damaged range and no log line. A denied permission takes the same path.

**Cause.** The inventory logged only corruption.

**Fix.** It logs any other failure too, at most once a minute.

**Cost.** None.

**Test.** `TestUnreadableSegmentIsLogged` in `internal/replica/storage`.
