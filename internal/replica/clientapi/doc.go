// Package clientapi serves a replica's client lane. It gets envelopes ordered, reports their
// outcomes from finalized state, and passes signing jobs to the relay. proto/client.proto defines
// the messages.
//
// A client opens a submission by sending an envelope. The replica answers with the envelope's
// outcome: the refused requests, and the tree head at the end of its block. The replica keeps each
// outcome in memory until the envelope expires, so a late or repeated submission gets the same
// answer. After a restart it has only the outcomes of the blocks that it has replayed.
//
// # Limits of a submitter
//
// A submitter's open submissions and jobs may use thresholdFactor times the memory that is still
// free, so some always remains for another. Beyond that, its submissions fail as busy. If its
// unread responses exceed their limit, the connection that has the most is closed.
//
// A client needs five replicas, so all replicas must keep the same maxSubmitterConnections clients
// of a submitter. They keep those that started first, by the time that each states as the serial
// number of its certificate. The certificate also has the client's current time and a random
// instance ID. A client whose clock is too slow for its envelopes to be admitted ranks as the
// newest. Before any client, a replica evicts a connection of a rotated key, or one whose instance
// has dialed again.
//
// # Anonymous connections
//
// The lane accepts any key, so that an operator needs none to submit a proposal. Such a connection
// gets no nonce pool and no job. A replica keeps the newest maxAnonymousConnections of them, each
// for anonymousLifetime, with one socket and maxAnonymousSubmissions submissions. Only
// maxLargeFrameSenders of them may send a large envelope. That bounds their memory without letting
// large frames displace a small emergency proposal.
//
// A revoked or rotated submitter key is anonymous too, but has separate limits, so that it
// displaces no operator.
package clientapi
