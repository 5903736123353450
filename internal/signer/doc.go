// Package signer holds one party's key shares and nonces, and releases a signature share only for a
// request that it has itself found in the log. docs/design/signing.md has the safety argument.
//
// A signer talks only to its own party's replica, and does not trust it. The only call that
// produces a share is in package gate, and the only code that hands out a nonce is in package
// nonce. A party can run up to 16 signers.
//
// At each start a signer rebuilds its shares from the ceremony entries of the log, and verifies the
// inclusion of each. Only then does it report that it is ready, offer nonce pools and take part in
// ceremonies, which have their own connection and one goroutine. It exits if it cannot lock its
// memory. The Linux default of 8 MiB for RLIMIT_MEMLOCK suffices for 100,000 independent keys.
//
// # Nonces
//
// The signer sends the commitments to its nonces ahead of time, and refills each pool to the depth
// that its coordinator asks for. The two scalars of a nonce are 252 bits of each half of the
// SHA-512 digest of its seed. The group order exceeds 2²⁵² by less than 2¹²⁵, so each is within a
// statistical distance of 2⁻¹²⁷ of uniform.
//
// # Fairness
//
// Every limit applies to an account, which is a submitter with all its connections, or a party. So
// reconnecting resets no limit. Accounts that have work get equal time, including the time to
// generate their nonces, so hedges and refused jobs cost only their own account. Jobs with evidence
// go first, then new jobs, and then refills.
//
// The nonceCapacity unused nonces are divided among the accounts, and then among their pools, by
// max-min fairness. An account's pools are refilled in turn, and a pool's part is announced if it is below a full job.
// A coordinator that lacks the nonces for one job repeats its depth, and the last
// pools that did so may each hold a full job's nonces, up to maxReservedNonces in all. When memory
// is short, the signer closes an idle pool that exceeds its part, and the relay opens a smaller
// one.
package signer
