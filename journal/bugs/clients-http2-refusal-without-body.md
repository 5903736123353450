# Node's HTTP/2 client got 429 without a problem document

Status: fixed. Rank 2.

**Found by** a model that tested the gateway and the SDK.

**How it showed.** The 429 of a saturated gateway had no body, so a backend that reads `code` failed to parse it. The release always sent one.

**Cause.** The admission stage took flow-control credit for these bodies only from the caller's window updates. Node sends none until it has used half of the initial window.

**Fix.** The stage tracks the connection's window. A refusal borrows from it or waits for an update, and the server's data is held back where it would exceed the window. Node then got 2,999 of 2,999 refusals with their documents, over several windows.

**Cost.** A refusal can wait until 5 s after its call arrived, and has no body if the caller has given no credit by then. A caller that gives none for 10 s while data is held back loses its connection.

**Test.** `TestEachRefusalHasItsBodyInTheInitialWindow` in `internal/gateway/admission` fails if refusals cannot use the initial window. The other tests of its file cover the waits.
