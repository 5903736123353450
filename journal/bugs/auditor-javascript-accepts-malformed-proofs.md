# The JavaScript verifier accepted proofs that Go rejects

Status: fixed. Rank 2.

**Found by** a model that tested the verifiers.

**How it showed.** Seven alterations of the unsigned parts of a genuine proof passed in JavaScript and failed in Go: bad base64 in the `extra` line, too many
signature lines, an oversized note, and malformed lines of unknown keys.

**Cause.** The JavaScript verifier matched those parts with `\S+` and never decoded or counted them.

**Fix.** It applies the rules of `parseNote`. Comparing the two parsers line by line gave more differences, all now closed: JavaScript's `\s` and `trim` include
U+FEFF and omit U+0085, Node's line reader ends a line at a lone carriage return, it replaced invalid UTF-8 instead of rejecting it, and two lone surrogates
are one name in Go. Before the fix it judged 16 of the test's 25 lines differently from Go.

**Cost.** None.

**Test.** `TestAllVerifiersJudgeAlteredProofs` in `internal/verify/receiptfile` gives one file to both, with each limit met and exceeded.
