// Package scheduler is the core of the signing coordinator: it decides which parties get which
// session, and when a session is hedged. It performs no I/O, reads no clock, starts no goroutine
// and sees no cryptographic value. The host reports events, and calls Schedule after them and at
// its deadline.
//
// The tasks of one envelope form a Group, whose first sessions need only five parties in all.
//
// # Faulty parties
//
// Each party is compared with the fifth fastest, which two faulty parties cannot make faster or
// slower than every honest one. So at most two parties count as late, a cluster that is slow as a
// whole causes no extra work, and no penalty can keep the only five working parties out.
//
//   - A party that is not caught up gets no sessions.
//   - If a ping is overdue and the party sends nothing else, its sessions are replaced at once,
//     even before they are due.
//   - If a due job is late, its task gets new sessions, and the party gets none until it has
//     answered. If the delay doubles, all its sessions are replaced.
//   - If the party refuses a job or loses a signer, that task gets new sessions.
//   - If a share, a proof or a nonce commitment is invalid, the party is excluded, and all its
//     sessions are replaced.
//
// After a fault a party is avoided for minEjection or a multiple of its delay, or for minExclusion
// after invalid data. That time doubles with each repetition. The party then gets one job at a time, and more as it answers
// them.
//
// # Hedges
//
// A hedge is a further session for a task that has a late one. The earlier session keeps running,
// because a late party may be honest. A job is late once it lags by more than the slack, which is
// slackMargin plus a multiple of the fifth fastest party's lag.
//
// Hedges have a budget, which is a share of the coordinator's own first sessions. So they take little
// of the capacity of saturated machines, on which each party is late or silent in turn. Beyond the
// budget, a session is replaced only if it is overdue, or waits for a party that is excluded or has been
// unavailable or late for a while. The age at which it is overdue grows with the debt, up to a bound.
//
// If only one faulty party is known, a hedge may pick the second. So the scheduler starts enough
// sessions that one avoids any second faulty party: three for a payout key with seven holders, five
// with six holders, and six for the log key. These extra sessions have a budget of their own.
package scheduler
