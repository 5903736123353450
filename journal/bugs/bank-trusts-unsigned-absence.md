# A proxy could hide a logged request ID from a bank

Status: fixed. Rank 1.

**Found by** a model that put a proxy without any key in front of a real cluster, to test the [signed heads](bank-trusts-unsigned-heads.md).

**How it shows.** The proxy answered each lookup of a request with status 404. Two runs then exited with 0, and both exited with 1 without the proxy.

- A ledger had imported the paid replacement `order-7-b` as a bare ID. `custody bank refuse` got the receipt of another replacement of `order-7`, without the field `replaced`.
  It printed that the family is refused, which permits the platform to sign the paid debt again.
- A ledger had imported the logged ID `ORDER-8`. `custody bank accept` called the unpaid payout `order-8` accepted earlier.

**Cause.** `FindRequest` took three unsigned answers with status 404 as proof that an ID is not in the log. The refusal then skipped its search for imported replacements, and the import's line stood for another ID.

**Fix.** An ID is absent only if three parties have signed that, for the log size that the run has proven at its start. The statement is the one that `custody lookup` already required.

No party signs the absence of one spelling of a UUID while another is logged, so a proxy can still answer with the other entry if both were logged before the rules of version 5.
A refusal that cannot locate its first payout therefore searches the key's whole chain. That also covers a family whose first payout was never logged, which those earlier rules permitted.

**Cost.** An absent ID takes 15 requests instead of 8. Parties of the fourth version sign no absence, so with them such a run exits with 1 and decides nothing. Only ledgers that imported bare IDs make these lookups.

**Tests.** `TestProxyCannotHideRequest`, `TestProxyCannotHideImportedID` and `TestReplacementImportedAsIDBlocksRefusalOfUnloggedFirstPayout`.
