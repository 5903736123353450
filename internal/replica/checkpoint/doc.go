// Package checkpoint cosigns a replica's tree heads, collects the peers' cosignatures into quorums,
// and keeps the latest published checkpoint.
//
// # Cosignatures
//
// A replica cosigns the tree at the end of each durable block, and again every refreshInterval
// while the tree does not grow. A receipt needs the tree head of its own block, so the collector
// keeps the cosignatures of the last maxHeads heads. It verifies one from each party for each head,
// and at most one refreshed one in each idleAge.
//
// A cosignature states that its tree was the largest that the party knew at its timestamp. So a
// tree that has been superseded gets the time at which that happened, and after a start a replica
// cosigns no tree below the one with which it has caught up. A party that has lost its disk cannot
// know what it has cosigned, and relies on having caught up.
//
// A cosignature does not count if it is older than maxAge, or more than maxClockLead ahead of the
// local clock. That includes the party's own. A party never lowers its timestamp, even across a
// restart, unless its peers would ignore it for that reason.
//
// # Publishing
//
// A receipt's checkpoint gets the log key's signature in the SDK's own session. For the public
// /checkpoint, the replicas take turns by the clock, in slots of slotDuration. In its slot a
// replica has the latest cosigned checkpoint signed, and sends the signature to its peers, which
// verify and publish it. It also uses the slots of predecessors that sent no signature in their
// last one, so no party depends on another. Two parties that have just stopped, or that send
// useless signatures, can make the checkpoint three slots old.
package checkpoint
