# The fast network and many clients, on separate machines

## Questions

One shared machine of 32 cores cannot answer these, because the parties alone need 56 cores, and the clients compete with them.

1. Do 100,000 payouts/s keep a worst window under 1 s on the fast network, without a miss? The cases are no fault, two parties down, and a pair that returns after 15 s, 4 s before another fails.
   The [credits](credits.md) and the new [catch-up window](catch-up-window.md) have never run at that rate.
2. Do 120 and 400 clients that start together stay under 1 s at 12,000/s in all? Do 120 cost the servers at most twice the CPU time of one?
3. Do a [restarted pair](bugs/restart-return.md) and [single calls through gateways](bugs/evening-single-calls.md) keep their bounds on the reference network?

The smallest set-up has seven parties of 8 cores, and four machines of 8 cores for the clients.
