# The SDK closed a connection after an invalid response without a message

Status: fixed. Rank 2.

**Found by** a model that read the SDK.

**How it showed.** It was not seen on real processes. A party that sent an undecodable or invalid response was dialled again and again, and neither the log nor an error named the cause.

**Cause.** `serveConnection` dropped the error.

**Fix.** The client logs a warning, at most once in 10 s for each party, and the error of a later timeout cites the response.

**Cost.** None.

**Test.** `TestUndecodableResponsesAreLoggedOnceAndCitedByTimeouts` failed without the fix.
