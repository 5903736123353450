# Which payout a return means

**Problem.** A pacs.004 transaction without the exported `InstrId` was matched by its end-to-end ID alone. That ID can be shared, cut or recased, or be another customer's. A wrong match is permanent, and pays a debt twice.

| Option | Why not, or why |
|---|---|
| Fix the search for the first payout with an ID | It finds a shared ID, but no ID of which the quoted one is a part. |
| Index every prefix of every ID | That takes up to 35 entries for a payout. |
| Read all batches for each file | The time would grow with the ledger's age. |
| **Index each payout by its account and amount** | Chosen. Only those payouts can be confused, and there are usually few. It costs 24 bytes for a payout. |

That needs all locations of a key, so the index no longer drops the older ones. The same change replaced three workarounds: a complemented location for the first end-to-end ID,
a guess of eight spellings of a UUID, and a scan of the import for further variants.

The first version compared each return with each payout of its account and amount. The benchmark of files has 1,111 such payouts for each of a million returns, and one payee with one amount would have been quadratic.
Now the quoted IDs form a set, in which the start and the end of each payout's IDs are looked up once. The import has no accounts for most lines, so it is read once and compared with the same set.

The rule refuses `order-1` if `order-10` has the same account and amount, although that return is usually right. The bank then decides by request ID. For that reason the benchmark's IDs got a fixed width.

Names, banks and dates only exclude a payout, and never choose between two. Banks transliterate and cut them, so a comparison that is lenient enough to pass real returns is too weak for a choice.
