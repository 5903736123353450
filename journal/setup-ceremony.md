# Set-up ceremony and the local network

## Problem

Seven organizations that share no machine must agree on 35 public keys and 14 addresses, and later on
the log key. Two mistakes are fatal and silent: accepting a substituted key, and telling a replica with
an empty disk that it has never voted when it has.

## Who vouches for the genesis file

| Option | Result |
|---|---|
| Each party signs the genesis file, and a server starts only with seven signatures | Rejected. The signatures would be checked against keys in the same file. Whoever carries the files can give party 1 a genesis with six keys of their own and six valid signatures. It looks like a check and adds a round of files. |
| Each party checks its own entry, and all compare one fingerprint out of band | Chosen. If every honest party finds itself in a file with fingerprint F, that file has every honest party's real keys. |

The fingerprint is the full SHA-256, since the carrier chooses both files of a collision and a
truncated hash would give half its bits. It covers addresses, while the cluster ID does not: a wrong
address is worth catching at set-up, but a party must be able to move. The configuration pins the
fingerprint, so a later change of the genesis file stops the server.

The descriptor is signed by the operator key only. Signatures by the replica and signer keys would need
the descriptor to visit three machines. What they would prevent, a party listing another's public key as
its own, is refused anyway, because no key may occur twice in a genesis. Low-order keys are refused too:
anyone can sign for one, which would turn a party's approval into everybody's.

## The first-start marker

`setup init` writes it and `setup restore` does not. Two commands, instead of a flag, leave no default to
get wrong. The remaining risk is an operator who rebuilds a lost machine from shell history. On the new
machine nothing local shows that the party has run. The cluster does show it: the log key needs all seven
parties, so once any party reports one, no party is new. `init` asks the public URLs and refuses in that
case. This is a guard, not a proof: it passes if no party is reachable, or before the log key exists. A
Byzantine party can make it refuse, but that party could block the first ceremony anyway.

## The log key in policy.txt

A checkpoint with five cosignatures and a valid log signature looks like enough proof of a log key. It is
not: cosignatures cover the checkpoint body, not the log key, so one Byzantine party can sign a real body with a key
of its own. `setup policy` therefore needs three matching reports as well. Five would let two Byzantine parties
block it while two other parties are down. `TestTwoByzantinePartiesCannotChooseLogKey` has the case.

## When `custody dev` is ready

A test request would prove that signing works, but would stay in the log for ever. `dev` instead checks
each part: the replicas' reports, a published checkpoint that covers the last key (which took the log
key's signers), each signer's count of shares, and a lookup of a random request ID through the gateway,
whose `not_found` takes three parties that know the submitter. The signer's count is needed because keys
activate at six acknowledgements, before the signers have read the activation entry.

An interrupted set-up resumes from two saved facts. Until the secrets are marked complete no process has
started, so they are deleted and made again. The governance proposal is saved before it is sent, since the
same proposal applies once, while a new one would be rejected for keys that already exist. A test kills
`dev` at five stages of one set-up.

On a 32-core AMD EPYC machine, `dev` with 2,000 keys wrote `dev.json` after 2.6 s, and `demo` took 1.7 s
(one run each).

## The delay proxy

| Option | Result |
|---|---|
| `tc netem` on loopback | Not built: it needs root, and delays a party's own signer link unless filtered by port. |
| A delay inside the transport | Not built: it puts a fault switch into the product. |
| A TCP proxy on the genesis address, with the replica on another port | Chosen: every SDK is delayed without knowing it, and signers dial the replica directly. |

A fixed buffer of 64 MiB would carry any rate, but would also absorb what is sent to a paused replica and
hide the backpressure that fault tests are meant to exercise. The window is 1 MiB plus the delay's worth
of 400 MiB/s. One connection carried 439 MB/s at an 80 ms round trip
(`go test ./internal/delayproxy -run xxx -bench . -benchtime 4000x`), so the window is the limit.

A blackhole holds bytes instead of dropping them. Dropping part of a TCP stream would break TLS with an
error, which a real partition does not do.

## On seven machines

The guide's commands ran once on seven machines and a backend machine, with only descriptors, proposals, approvals and `submitter.pub`
copied between them: ceremony, a submitter, 2,000 keys (1.3 s), a signed file, and a freeze by three operators, after which the key was
refused. All seven printed the same fingerprint and wrote the same `policy.txt`. Party 3 was then restored from its three secret files
under 12,000 requests/s, and rejoined in 12 s with 2.1 million entries.
