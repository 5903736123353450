# Rehearsing 100,000 private payouts a second

## The question

Does the whole target hold at once? That is 100,000 private payouts/s on a million keys with limits, a tenth of them as single calls, with 400 clients and 10,000 monitors.
Meanwhile one party lies, and in turn the leader loses power, a party loses its disk and half of the gateways restart.
The goal is no wrong answer, no miss at a running gateway, and a worst window under 1 s.

One machine with 32 cores cannot answer this. The parties alone need 56 cores, and a power loss needs a machine of its own.

## Method

[`test/rehearsal/prepare`](../test/rehearsal/prepare/main.go) configures the cluster. The production build runs on these machines, with eight cores each:

| Machines | Programs |
|--:|---|
| 7 | A replica and a signer. The Byzantine proxy of party 4 shares that party's cores. |
| 8 | Two `custody bench` processes, each a submitter with 25 SDK clients and 5,625 payouts/s in calls of 20. |
| 2 | Two gateways, each with a `custody bench` that sends 2,500 single calls a second to `/v1/payouts`. |
| 2 | `monitorload` with 5,000 monitors, each with its own connections and a pass every 10 s. |

All load has `--private --uuids --derived-keys 1000000 --retries 0.01 --conflicts 0.001`. The links have an RTT of 30 ms, 0.1% loss each way and 1 Gbit/s for each machine.
A local run at a twentieth of one submitter's rate checked the scripts first.

## Attempts
