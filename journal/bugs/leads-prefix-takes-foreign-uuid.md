# A submitter took a UUID outside its prefix

Status: fixed. Rank 2.

**Found by** a model that followed up leads.

**How it showed.** A submitter with the prefix `{` cancelled another's UUID in braces. The owner's payout then got `request_id_conflict`.

**Cause.** The prefix was compared with the bytes that were sent, and the index uses the canonical form.

**Fix.** From block version 6, the canonical form needs the prefix too. So a submitter with an upper-case hexadecimal prefix can no longer send UUIDs. Before the activation, `propose set-prefix` refuses a prefix that can start such a UUID. A scoped token had the same mistake, and the gateway checks both forms at once.

**Test.** `TestPrefixBindsTheCanonicalForm` and `TestPrefixBindsTheCanonicalFormOfAUUID`.
