# The clients accept a receipt for another amount and account

Status: fixed. Rank 1.

**Found by** a model that put a proxy between the clients and a real gateway.

**How it showed.** Both clients, with a verifier, were asked for 12.50 EUR, and returned a valid receipt for 99,000.00 EUR to another account.

**Cause.** They compared only `request_id` and `key_id`, and discarded the fields that the verifier returned.

**Fix.** Each client compares every field of the call with the receipt's record, and refuses a field that only one of them has. It skips `accept_values`, which is not signed. Without a verifier it still parses the message and checks the instruction's hash.
A field that differs is normalized as the gateway does it, and must then be equal. A looser comparison, such as one that ignores letter case and separators, would have needed no shared cases, but `12-3456` and `123456` can be two accounts.

Without a verifier, parsing and comparing at first cost a third to over half of a client's rate, and [profiling recovered a part](../language-clients.md#the-cost-of-comparing-receipts). These are payouts a second in three alternating runs of 15,000, on three CPUs of a busy machine that also ran the cluster. The new clients include [their changed retries](../client-retries.md).

| Client | Before | After |
|---|---|---|
| Python, no verifier | 5,391, 5,030, 7,028 | 2,589, 2,168, 2,404 |
| Python, verifier | 2,054, 2,038, 2,048 | 1,360, 2,369, 2,317 |
| TypeScript, no verifier | 5,290, 6,625, 7,018 | 4,379, 3,388, 3,962 |
| TypeScript, verifier | 2,044, 1,861, 1,793 | 2,214, 2,049, 2,098 |

NFC depends on the version of Unicode. If the runtime and the gateway normalize a recently added character differently, the call gets `unavailable`, and the gateway's spelling of the text gets the receipt.

**Test.** `normalizationCases` in `test/languages` serves `TestGatewayNormalizesSharedCases`, a real gateway in `TestClientsOnRealCluster`, and `TestClientsCompareReceiptWithPayout`. The last one also changes, adds and removes each field, and gives both clients seeded random spellings that Go has normalized.
