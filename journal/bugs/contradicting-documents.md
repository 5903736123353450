# The documents contradicted each other in twelve places

Status: fixed. Rank 2.

**Found by** a model that listed the promises.

| Subject | Settled as |
|---|---|
| repeated signature lines | They are rejected, as both verifiers do. |
| the return bound and restarts | The promise has no such bound. It is a target, and its misses are known issues. |
| a retry after a revocation or withdrawal | It gets `forbidden`. A receipt would reveal the message to a stolen key. |
| entries of a frozen key | Cancellations are logged, since they move no money and settle an unknown outcome. |
| who may cancel | Only with its own prefix, or one submitter could burn another's IDs. |
| when a lookup gets `archived` | After five parties and a wait of 1 s. Waiting for all seven would let one party block the answer. |
| `setup` never overwrites | `setup update` replaces public files, and nothing else does. |
| old receipts stay valid | The section of the second version names its one exception itself, and describes a past release. It is unchanged. |
| exit code 1 of `bank accept` | A batch may be complete, and the repeated run lists it. |
| `Retry-After` in `custody sign` | The program now obeys it. |
| `Cache-Control`, resuming `custody dev`, and the 10 s of an answer | The reference's exceptions stand. Go's server answers invalid HTTP before any handler, a refreshed cluster's secrets are not in the directory, and a call cannot be answered before its body has arrived. |
| secrets of an abandoned refresh | Its replica and operator secrets may be used in another attempt, so they never become `retired`. The rule names that exception. |

A cosignature in a receipt can be 30 s ahead. The SDK keeps that margin, since a smaller one would drop honest cosignatures at a gateway whose clock still gets its envelopes accepted. The formats page says so.

Only `Retry-After` changed the program. The others need no test, as the behaviour already has one.
