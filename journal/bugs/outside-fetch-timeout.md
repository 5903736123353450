# The TypeScript client gets no receipt on a slow link

Status: fixed. Rank 2.

**Found by** a model that throttled the link to a real gateway.

**How it showed.** Over 12.8 Mbit/s, 16,000 payouts were logged, and the caller got no receipt.

**Cause.** A timeout of 15 s covered the whole response. Sixteen responses shared the link, so all were aborted together.

**Fix.** The timeout restarts after every 64 KiB of the response. The same run now gets all 16,000 receipts in 25 s.

**Test.** The cases `slow response`, `stalled response` and `oversized response` in `TestClientsWithFaultyGateways`.
