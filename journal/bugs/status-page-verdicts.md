# The status page hid an invalid receipt, a void and an unusable namespace

Status: fixed. Rank 2.

**Found by** a model that tried the page in a browser.

**How it showed.** In five ways:

1. An altered receipt came last, below eleven valid ones with a warning.
2. A namespace without a grant, or with a limit of 0, was green.
3. A void payout was not called void when it was looked up by another spelling of its UUID, or by its entry number.
4. At a width of 390 px, a submitter ID of 35 characters left one or two letters a line for its limits.
5. A valid receipt after a byte-order mark was called incomplete. Without a quorum, a key's lookup blamed the party that served the page.

**Cause.** The results were sorted only into green and the rest. A namespace had its own verdict, which knew only the freeze. Only one of three paths to a request's entry checked the voids.
The column of names could take the whole width. The pasted text kept its mark, and one flag stood for both "this party is out" and "the cluster cannot sign".

**Fix.** Results are sorted by four grades, below a line that counts them. A namespace gets the verdict of a key, for which `/lookup/namespace/` now lists its submitters. Every shown request passes one check for voids.
Names take at most 40% of the width, the mark is removed, and a ready party without a quorum says that the cluster cannot sign. A lookup by entry number makes one more request.

**Test.** `TestPublicLog/StatusPage`, in Chromium: its parts `Receipts`, `Namespace`, `RestrictedSubmitter` and `Statements`.
