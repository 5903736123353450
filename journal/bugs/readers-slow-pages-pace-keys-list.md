# Two parties set the pace of `keys list` for a namespace

Status: fixed. Rank 2.

**Found by** a model that tested the fixes of the readers.

**How it showed.** Two parties sent each correct page after 4 s. A list of 100,000 keys took 33 to 37 s instead of 2 s.

**Cause.** Each page waited for three random parties, and only an error demoted one.

**Fix.** The reader asks a further party for each that fails, disagrees or exceeds the hedge delay, and demotes those. Over a link on which every page takes longer than that delay, it can download a page from all seven parties instead of three.

**Test.** `TestTwoPartiesCannotSlowTheKeysOfANamespace`, in virtual time.
