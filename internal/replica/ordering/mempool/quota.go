package mempool

import (
	"math"

	"github.com/purlane/custody/internal/protocol"
)

// Quotas count the memory of a parsed and verified envelope, not only its encoding.
const (
	// EnvelopeOverhead and RequestOverhead are upper bounds of that memory, in
	// bytes, beyond the encoding.
	EnvelopeOverhead = 2 << 10
	RequestOverhead  = 320
	// capacityBytes is shared by the envelopes that no peer has acknowledged.
	capacityBytes = 96 << 20
	// maxPoolBytes bounds the envelopes that are beyond their account's share and in no block.
	maxPoolBytes = 256 << 20
	// An account's share is an equal part of reserveBytes, however full the pool is. Accounts that arrive
	// one after another can so take reserveBytes × (1 + 1/2 + … + 1/n) in all, which is 240 MiB for 1,000.
	reserveBytes = 32 << 20
	// minSystemShareBytes is the least share of governance and of the ceremonies.
	minSystemShareBytes = 8 << 20
	// maxProposedBytes bounds the envelopes that have room only because one leader has proposed them.
	// A leader counts an envelope as at least 1/maxCostRatio of its cost, so that two of its blocks fit.
	maxProposedBytes = 2 * maxCostRatio * maxBlockBytes
	maxCostRatio     = 16
	// maxExpiredBytes bounds the envelopes that no longer count against a quota, but wait for block time.
	maxExpiredBytes = 256 << 20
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
	// spread is the time from the third to the fifth holder of the account's large envelopes.
	spread recentPeak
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

// charge is what an envelope needs of the quotas.
type charge struct {
	key  accountKey
	cost int
}

type quotas struct {
	accounts map[accountKey]*account
	effects  map[effect]bool
	// usedBytes is the cost of the held envelopes, without expiredBytes. activeCount accounts have a part of it.
	usedBytes, expiredBytes, activeCount int
	// encodedBytes is the size of all held envelopes.
	encodedBytes int
	// proposedBytes holds the part of usedBytes that is charged to each leader.
	proposedBytes [protocol.PartyCount + 1]int
	// nextExpiryMS is at most the not_after of each pending envelope in usedBytes.
	nextExpiryMS uint64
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

func newCharge(envelope *protocol.Envelope, isOld bool) charge {
	return charge{getAccountKey(envelope, isOld), computeCost(envelope)}
}

// hasRoom reports whether an envelope may be held. target is its entry, or nil.
func (q *quotas) hasRoom(needed charge, target *entry) bool {
	isProposed := target != nil && target.isProposed
	return q.hasAccountRoom(needed, target) || isProposed && q.proposedBytes[target.proposer]+needed.cost <= maxProposedBytes
}

// hasAccountRoom lets an account use its share, and beyond that as much as remains free, so that busy
// submitters converge on equal parts. An envelope that peers have accepted gets more room, since their
// pools never fill at quite the same moment.
func (q *quotas) hasAccountRoom(needed charge, target *entry) bool {
	var owner account
	if existing := q.accounts[needed.key]; existing != nil {
		owner = *existing
	}
	neededBytes := q.usedBytes + needed.cost + owner.usedBytes
	if target != nil && target.hasHonestHolder() && neededBytes <= maxPoolBytes {
		return true
	}
	byteLimit, countLimit := capacityBytes, maxAccountEnvelopes
	if target != nil && target.acknowledged != 0 {
		byteLimit, countLimit = byteLimit*3/2, countLimit*3/2
	}
	if owner.envelopeCount >= countLimit || needed.key.isOld && owner.usedBytes >= maxOldAccountBytes {
		return false
	}
	otherExcessBytes := q.excessBytes - owner.getExcessBytes()
	return neededBytes <= min(byteLimit+otherExcessBytes, maxPoolBytes) || owner.usedBytes+needed.cost <= q.getShare(needed.key, &owner)
}

// getShare returns the bytes that owner, whose key is key, may always use.
func (q *quotas) getShare(key accountKey, owner *account) int {
	accountCount := q.activeCount
	if owner.envelopeCount == 0 {
		accountCount++
	}
	if key.submitterID == "" {
		return max(reserveBytes/accountCount, minSystemShareBytes)
	}
	return reserveBytes / accountCount
}

func (q *quotas) chargeEntry(target *entry, isOld bool, effectKey string) {
	needed := newCharge(target.envelope, isOld)
	target.isChargedToProposer = target.isProposed && target.isPending() && !q.hasAccountRoom(needed, target)
	if q.accounts[needed.key] == nil {
		q.accounts[needed.key] = &account{penalty: newPenalty()}
	}
	target.account = q.accounts[needed.key]
	q.addUsage(target, 1)
	q.encodedBytes, q.nextExpiryMS = q.encodedBytes+target.size, min(q.nextExpiryMS, target.envelope.NotAfterMS)
	if held := (effect{target.source, effectKey}); effectKey != "" && !q.effects[held] {
		target.effectKey, q.effects[held] = effectKey, true
	}
}

func (q *quotas) releaseEntry(target *entry) {
	q.encodedBytes -= target.size
	if target.isExpired {
		q.expiredBytes -= computeCost(target.envelope)
	} else {
		q.releaseUsage(target)
	}
}

func (q *quotas) releaseUsage(target *entry) {
	q.addUsage(target, -1)
	delete(q.effects, effect{target.source, target.effectKey})
}

func (q *quotas) addUsage(target *entry, sign int) {
	cost, owner := sign*computeCost(target.envelope), target.account
	q.excessBytes -= owner.getExcessBytes()
	q.activeCount -= min(owner.envelopeCount, 1)
	owner.usedBytes += cost
	owner.envelopeCount += sign
	q.excessBytes += owner.getExcessBytes()
	q.activeCount += min(owner.envelopeCount, 1)
	q.usedBytes += cost
	if target.isChargedToProposer {
		q.proposedBytes[target.proposer] += cost
	}
}

// releaseExpired takes the pending envelopes that have expired by the local clock out of the quotas, so
// that admission waits for no block. They stay held, because a block that has one may yet be finalized.
func (c *Core) releaseExpired() {
	q := &c.quotas
	if c.clockMS <= q.nextExpiryMS || q.expiredBytes >= maxExpiredBytes || c.now < c.expiryScan.resumeAt {
		return
	}
	c.chargeScan(&c.expiryScan, len(c.accepted))
	q.nextExpiryMS = math.MaxUint64
	for _, target := range c.accepted {
		switch {
		case !target.isPending() || target.isExpired:
		case target.envelope.NotAfterMS < c.clockMS && q.expiredBytes < maxExpiredBytes:
			q.releaseUsage(target)
			target.isExpired, q.expiredBytes = true, q.expiredBytes+computeCost(target.envelope)
		default:
			q.nextExpiryMS = min(q.nextExpiryMS, target.envelope.NotAfterMS)
		}
	}
}
