// Package credit is the flow control between the parties and their clients. It performs no
// I/O and reads no clock.
//
// A client sees only the total latency of a call, so it cannot tell a queue, which more work
// lengthens, from a slow commit, which more work does not. A party can. It divides the life
// of each submission into the commit time, which waits for disks and peers between the mempool
// and the fifth cosignature, and the queueing delay, which is all the rest: the
// wait for the replica's processors, for nonces, for its signers and for the links. That delay ends with the party's
// own last answer, so another party that stalls is no overload.
//
// A party's window is its throughput multiplied by the base latency, which is the commit time and a round trip, and by
// targetDelay. By Little's law it grows while the queueing delay is below that target, and shrinks while it is above,
// whatever the disks and the network add. The rule is the same for a party of any size. Each client is granted the
// part of the window that its own throughput needs, with about half of that delay. The rest is divided
// max-min fairly among the submitters, and then among their clients. As in FAST TCP, the
// rates of the clients that exhaust their grants converge to the proportions of that division.
// A client that is slow, or that never releases a submission, lowers only its own throughput.
//
// A throughput that has not been measured yet must be assumed. So while a client meets no queue it is in slow
// start, and is granted the credits for twice its throughput or for its part of initialRate. No window is below minWindow or much above maxTotalClaim.
// That floor and the other allowances for a rough measurement end for a client that overloads the processors (see Client.overloadsProcessors).
//
// Each pong carries a Grant, and a client follows the third-lowest (see MergeGrants). The cost of
// a submission counts its requests, its envelope and its bytes in both directions. An envelope
// costs as much as many requests, so with many clients a grant also spaces their envelopes,
// by as much as the wait for the party's processors calls for.
//
// An SDK that states no demand follows no grant, so it is steered through the load that a pong reports (see Client.ComputeLoadGain).
//
// A grant never refuses an envelope. A party only defers one that far exceeds the grant, and only while
// another client is saturated or exceeds its grant too. All clients share one tolerance (see Ticket.MustYield).
// An envelope counts until it is applied, even if its client has ended the submission (see Ticket.MarkAbandoned).
package credit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// Costs are in credits. One credit is a request with a typical payout message.
const (
	// EnvelopeCost covers an envelope's signature, acknowledgements and signing sessions.
	EnvelopeCost = 24
	// MaxCallCost is the cost of the largest call of payouts. The clients share it as their Grant.BurstLimit, and as their overdraft.
	MaxCallCost = 16000
	requestCost = 0.7
	byteCost    = requestCost / 1024

	// MaxEnvelopeGap keeps the latency under a second with any number of clients.
	MaxEnvelopeGap = 450 * time.Millisecond
	// maxRoundTrip bounds the times that a client can state.
	maxRoundTrip = time.Second
)

// ComputeCost returns the cost of requests without their envelope. byteCount is the size of
// the requests and their responses.
func ComputeCost(requestCount, byteCount int) float64 {
	return requestCost*float64(requestCount) + byteCost*float64(byteCount)
}

// Grant is a client's part of a party's window.
type Grant struct {
	// Limit is the cost in flight from which the client admits no further call. It is at least 1.
	Limit float64
	// EnvelopeGap is added to the time between two envelopes that are not full.
	EnvelopeGap time.Duration
	// IsSaturated means that the client's work meets a queue, so that a higher Limit would not raise its rate.
	IsSaturated bool
	// BurstLimit replaces a lower Limit for large calls unless IsSaturated. So an idle cluster gets the largest
	// call of a sole client at once, before any throughput is measured.
	BurstLimit float64
}

// DefaultGrant stands for that of a party that sends none.
var DefaultGrant = Grant{Limit: 8192, BurstLimit: MaxCallCost}

// Encode returns the grant as part of a pong.
func (g Grant) Encode() *wire.Grant {
	return &wire.Grant{
		CreditCount: encodeCost(g.Limit), BurstCreditCount: encodeCost(g.BurstLimit),
		EnvelopeGapUs: uint32(g.EnvelopeGap.Microseconds()), Saturated: g.IsSaturated,
	}
}

// DecodeGrant returns DefaultGrant for nil.
func DecodeGrant(encoded *wire.Grant) Grant {
	if encoded == nil {
		return DefaultGrant
	}
	return Grant{
		Limit:       float64(max(encoded.CreditCount, 1)),
		EnvelopeGap: min(time.Duration(encoded.EnvelopeGapUs)*time.Microsecond, MaxEnvelopeGap),
		IsSaturated: encoded.Saturated,
		BurstLimit:  float64(encoded.BurstCreditCount),
	}
}

// MergeGrants returns the third most restrictive value of each field. grants must be those of at least
// five parties, so that two faulty ones cannot move a value beyond those of the honest ones. It reorders grants.
func MergeGrants(grants []Grant) (merged Grant) {
	const index = protocol.WeakQuorum - 1
	slices.SortFunc(grants, func(a, b Grant) int { return cmp.Compare(a.Limit, b.Limit) })
	merged.Limit = grants[index].Limit
	slices.SortFunc(grants, func(a, b Grant) int { return cmp.Compare(a.BurstLimit, b.BurstLimit) })
	merged.BurstLimit = grants[index].BurstLimit
	slices.SortFunc(grants, func(a, b Grant) int { return cmp.Compare(b.EnvelopeGap, a.EnvelopeGap) })
	merged.EnvelopeGap = grants[index].EnvelopeGap
	saturatedCount := 0
	for _, grant := range grants {
		if grant.IsSaturated {
			saturatedCount++
		}
	}
	merged.IsSaturated = saturatedCount >= protocol.WeakQuorum
	return merged
}

// Demand is what a client states in each ping.
type Demand struct {
	// Cost is that of the calls that are in flight or wait for admission.
	Cost float64
	// RoundTrip is the least one of the connection.
	RoundTrip time.Duration
	// LinkDelay is the time by which both of the latest two pings exceeded RoundTrip. A pause or a loss delays only one.
	LinkDelay time.Duration
	// IsExcessive means that calls arrive at several times the rate that the grant allows, although the
	// parties are saturated. Most of them will be refused with any grant.
	IsExcessive bool
}

// Encode returns the demand as part of a ping.
func (d Demand) Encode() *wire.Demand {
	return &wire.Demand{CreditCount: encodeCost(d.Cost), RoundTripUs: encodeTime(d.RoundTrip), LinkDelayUs: encodeTime(d.LinkDelay), Excessive: d.IsExcessive}
}

// DecodeDemand returns the zero Demand for nil.
func DecodeDemand(encoded *wire.Demand) Demand {
	return Demand{float64(encoded.GetCreditCount()), decodeTime(encoded.GetRoundTripUs()), decodeTime(encoded.GetLinkDelayUs()), encoded.GetExcessive()}
}

func encodeTime(value time.Duration) uint32 { return uint32(min(value, maxRoundTrip).Microseconds()) }

func decodeTime(microseconds uint32) time.Duration {
	return min(time.Duration(microseconds)*time.Microsecond, maxRoundTrip)
}

func encodeCost(cost float64) uint32 { return uint32(min(math.Ceil(cost), math.MaxUint32)) }
