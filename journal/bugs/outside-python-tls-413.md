# Over TLS, the Python client misses a proxy's early 413

Status: fixed. Rank 2.

**Found by** a model that put a proxy with TLS and a size limit before the client.

**How it showed.** The proxy answered 413 and closed the connection. The client repeated its 4 MiB batch until the retry timeout.

**Cause.** A write to a closed TLS connection raises `SSLEOFError`, and the client went on to read the response only after two other errors.

**Fix.** The client reads the response after any failed write. A reset can also destroy that response, so both clients halve a batch above 512 KiB after an unknown outcome.

**Test.** The case `early closing` in `TestClientsWithFaultyGateways`.
