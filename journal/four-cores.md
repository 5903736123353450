# 100,000 payouts a second with four cores a party

## Questions

One shared machine cannot answer these. The parties need 28 cores of their own, and the clients and a packet emulator would compete with them.

1. With four cores a party, do 100,000 payouts/s keep a worst window under 1 s on the [fast network](fast-network.md), without a miss, while two parties are down? `9c60989` held that with eight cores.
2. Does the same hold for private payouts?
3. At 100 Mbit/s, is the first second of a cold start at 30,000/s slower than with `9c60989`, as [two emulated runs](client-batch-sizes.md) suggested?

The smallest set-up has seven parties of 4 cores, and four machines of 8 cores for the clients, as in the earlier runs.
