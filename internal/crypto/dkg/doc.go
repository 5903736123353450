// Package dkg generates and reshares threshold keys without a trusted dealer. It implements
// Pedersen's protocol with proofs of possession (PedPoP) for many independent keys at once, with
// the log as the broadcast channel. It has no I/O and no clock. docs/design/keys.md has the steps
// and the security argument, docs/design/membership.md those of a resharing, and
// docs/reference/formats.md the log entries.
//
// A Registry, in the replicated state machine, orders the messages, keeps the deadlines and
// compares digests. A Participant, in each signer, does all curve arithmetic. An Auditor checks
// from the public entries alone that at least five parties signed a dealing, and that the holders
// signed that very public key.
//
// # Timeouts
//
// At most MaxOpenCeremonies ceremonies are open at a time, and further keys wait in a queue. The
// selection of dealers waits for the last two dealings for dealingTimeout, and a dealer has
// answerTimeout, plus maxLeaderStep from block version 6 on, to answer a complaint.
// A ceremony restarts under a new ID at its third exclusion,
// or when it has accepted no message for stallTimeout. Each restart doubles the last two timeouts,
// up to a limit. A signer that starts late joins the open ceremony, and need not wait for a
// restart.
//
// # Restarts of a signer
//
// A signer stores nothing. At its start it reads the ceremony entries, decrypts and sums its
// values, and checks each sum against the key's commitments. It does not verify the proofs again.
// In key generation, a dealing also holds the seed of its polynomials, encrypted to the dealer, so
// any signer of that party can answer a complaint. In a resharing the seed stays in memory, so a
// dealer that restarts cannot answer and is left out.
//
// # Refresh
//
// A refresh returns open key generation to the queue, and groups the existing keys by their
// holders. It then runs one ceremony at a time: first for the log key, and then for each
// maxResharingKeys payout keys or roots. A dealing repeats the keys' current commitments, which a
// new signer checks against the digest in the start entry. The new commitments stay unused until
// the epoch switches, which is switchDelay after the last acknowledgement.
//
// Until a new signer has every key, it reads the whole refresh again on each connection, so an
// entry that one replica omits is not lost. A cancelled or replaced refresh logs an abandonment
// entry, at which its signers erase their shares and exit. A signer that misses the entry exits
// when the next epoch begins without it.
package dkg
