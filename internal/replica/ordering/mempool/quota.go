package mempool

import "github.com/purlane/custody/internal/protocol"

// Quotas count the memory of a parsed and verified envelope, not only its encoding.
const (
	// EnvelopeOverhead and RequestOverhead are upper bounds of that memory, in
	// bytes, beyond the encoding.
	EnvelopeOverhead = 2 << 10
	RequestOverhead  = 320
	// capacityBytes is shared by the envelopes that no peer has acknowledged.
	capacityBytes = 96 << 20
	// maxPoolBytes bounds all envelopes but those that are fetched for finalized blocks.
	maxPoolBytes = 256 << 20
	// From maxAccountEnvelopes held envelopes on, an account gets room only for those that
	// peers have acknowledged. A client at the block rate needs 40 s to reach it.
	maxAccountEnvelopes = 4096
	// maxOldAccountBytes bounds an account of old envelopes, which stay until they expire while the archives are down.
	maxOldAccountBytes = 12 << 20
)

// accountKey is a submitter, or the kind of an envelope that has no submitter. A submitter's
// old envelopes have a second account, so that their quota, penalty and turn affect no other.
type accountKey struct {
	submitterID string
	kind        protocol.EnvelopeKind
	isOld       bool
}

// account is created for an accepted envelope only, so governance bounds their number.
type account struct {
	usedBytes, envelopeCount int
	penalty
	// waiting has the envelopes that the pacer has not taken, oldest first.
	waiting []*entry
}

func (a *account) getExcessBytes() int { return max(a.usedBytes-capacityBytes/2, 0) }

// effect identifies the envelopes from one source of which only the first
// matters. Anybody can wrap a proposal in new envelopes, and each one that is
// ordered is stored for ever. A limit of one in total would let different copies
// at different replicas block each other.
type effect struct {
	source protocol.PartyID
	key    string
}

type quotas struct {
	accounts                map[accountKey]*account
	effects                 map[effect]bool
	usedBytes, encodedBytes int
	// excessBytes is the part of usedBytes by which accounts exceed half of
	// capacityBytes. It does not count against the other accounts.
	excessBytes int
}

func getAccountKey(envelope *protocol.Envelope, isOld bool) accountKey {
	if envelope.Kind.HasSubmitter() {
		return accountKey{submitterID: envelope.SubmitterID, isOld: isOld}
	}
	return accountKey{kind: envelope.Kind}
}

func computeCost(envelope *protocol.Envelope) int {
	return envelope.GetRetainedSize() + EnvelopeOverhead + len(envelope.Requests)*RequestOverhead
}

// hasRoom lets an account use as much as remains free, so that busy submitters
// converge on equal shares and always leave room for a quiet one. An envelope
// that peers have accepted gets more room, since their pools never fill at quite
// the same moment. target is the envelope's entry, or nil.
func (q *quotas) hasRoom(envelope *protocol.Envelope, isOld bool, target *entry) bool {
	neededBytes := q.usedBytes + computeCost(envelope)
	var owner account
	if existing := q.accounts[getAccountKey(envelope, isOld)]; existing != nil {
		owner = *existing
	}
	neededBytes += owner.usedBytes
	if neededBytes > maxPoolBytes {
		return false
	}
	if target != nil && target.hasHonestHolder() {
		return true
	}
	if isOld && owner.usedBytes >= maxOldAccountBytes {
		return false
	}
	neededBytes -= q.excessBytes - owner.getExcessBytes()
	if target != nil && target.acknowledged != 0 {
		return neededBytes <= capacityBytes*3/2 && owner.envelopeCount < maxAccountEnvelopes*3/2
	}
	return neededBytes <= capacityBytes && owner.envelopeCount < maxAccountEnvelopes
}

func (q *quotas) chargeEntry(target *entry, isOld bool, effectKey string) {
	key := getAccountKey(target.envelope, isOld)
	if q.accounts[key] == nil {
		q.accounts[key] = &account{penalty: newPenalty()}
	}
	target.account = q.accounts[key]
	q.addUsage(target, 1)
	if held := (effect{target.source, effectKey}); effectKey != "" && !q.effects[held] {
		target.effectKey, q.effects[held] = effectKey, true
	}
}

func (q *quotas) releaseEntry(target *entry) {
	q.addUsage(target, -1)
	delete(q.effects, effect{target.source, target.effectKey})
}

func (q *quotas) addUsage(target *entry, sign int) {
	cost := sign * computeCost(target.envelope)
	q.excessBytes -= target.account.getExcessBytes()
	target.account.usedBytes += cost
	target.account.envelopeCount += sign
	q.excessBytes += target.account.getExcessBytes()
	q.usedBytes += cost
	q.encodedBytes += sign * target.size
}
