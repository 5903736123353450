// Package sdk is the engine behind package client. It admits calls, builds envelopes, owns the
// connections to the parties, and verifies everything that they send.
//
// Requests are grouped in these ways, each under one name:
//
//   - A call is the requests that one caller waits for.
//   - An envelope is the requests, of one or many calls, that the parties order together. Its
//     submission is its state in one epoch.
//   - A task is the requests of an envelope that are signed or read together.
//   - A session is one attempt at a task, and a job is one party's part of it.
//
// # One envelope
//
//  1. The SDK sends the envelope to all seven parties, ahead of any queued jobs. After a party's
//     failure it sends the envelope again, with a separate backoff for each party.
//  2. At once, package coordinator sends signing packages to four parties for each task, and to
//     five for the log key.
//  3. Each party reports the envelope's outcome. The SDK accepts an outcome that three parties
//     report, and from then on the jobs are due.
//  4. Each signer returns its shares with the cosigned checkpoint, the entries and their proof. The
//     SDK adds up the shares, verifies the signatures, the checkpoint and one party's proof, and
//     builds the receipts.
//
// The SDK asks all parties for a key that it has not seen, and caches the answer that three give.
// That round trip passes while the envelope is ordered. The SDK computes a derived key itself, from
// a root that three parties have confirmed. Every receipt is also checked against the public key in
// its own log entry.
//
// # Lookups and cancellations
//
// A lookup or a cancellation is ordered like a request. The SDK then reads the entry and its
// message from one party, and checks them against the log. It starts a session if the entry is a
// request with the expected key and message. The jobs carry the message, so one party that has it
// is enough.
//
// If the first party lacks the message, the SDK asks all others at once. It answers "archived" only
// after five parties have answered, and waits messageSearchTimeout for the other two. The same
// holds for a conflict with a cancellation's message, because a salt cannot be verified without its
// message, and three of five parties send the true one.
package sdk
