package governance

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/governance/keytable"
	"github.com/purlane/custody/internal/protocol"
)

const snapshotVersion = 2

const (
	flagActive = 1 << iota
	flagFrozen
	flagRevoked
)

func encodeFlag(flag uint8, isSet bool) uint8 {
	if isSet {
		return flag
	}
	return 0
}

func compareArrays[T ~[32]byte](a, b T) int { return bytes.Compare(a[:], b[:]) }

// MarshalSnapshot writes the ledger's canonical encoding: a version, then the
// keys, submitters, submitter keys, applied proposals, limits of keys and
// restrictions of submitters, each after a count.
// It has the spending, and says which keys are active.
func (l *Ledger) MarshalSnapshot(builder *cryptobyte.Builder) {
	l.marshalWithTables(builder, l.table, l.submitterTable)
}

// MarshalPermissions is MarshalSnapshot as if no key were active and nothing spent. It reads
// only what proposals and epochs change, so requests can be charged while it runs.
func (l *Ledger) MarshalPermissions(builder *cryptobyte.Builder) {
	empty := keytable.New()
	l.marshalWithTables(builder, empty, empty)
}

func (l *Ledger) marshalWithTables(builder *cryptobyte.Builder, keyTable, submitterTable *keytable.Table) {
	addName := func(name string) {
		builder.AddUint8(uint8(len(name)))
		builder.AddBytes([]byte(name))
	}
	builder.AddUint8(snapshotVersion)
	builder.AddUint32(uint32(len(l.keys)))
	for ordinal, key := range l.keys {
		addName(l.keyIDs[ordinal])
		_, isActive := keyTable.Find([]byte(l.keyIDs[ordinal]))
		builder.AddUint8(encodeFlag(flagActive, isActive) | encodeFlag(flagFrozen, key.isFrozen))
		builder.AddUint64(key.lastFreezeMS)
	}
	builder.AddUint32(uint32(len(l.submitters)))
	submitterIDs := slices.Sorted(maps.Keys(l.submitters))
	for _, id := range submitterIDs {
		submitter := l.submitters[id]
		addName(id)
		builder.AddUint8(encodeFlag(flagRevoked, submitter.Revoked))
		builder.AddBytes(submitter.PublicKey)
		builder.AddUint64(submitter.keySinceMS)
		builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(submitter.grants.Bytes()) })
	}
	builder.AddUint32(uint32(len(l.keyOwners)))
	for _, publicKey := range slices.SortedFunc(maps.Keys(l.keyOwners), compareArrays) {
		builder.AddBytes(publicKey[:])
		addName(l.keyOwners[publicKey])
	}
	builder.AddUint32(uint32(len(l.applied)))
	for _, digest := range slices.SortedFunc(maps.Keys(l.applied), compareArrays) {
		builder.AddBytes(digest[:])
	}
	builder.AddUint32(uint32(len(l.keys)))
	for ordinal, key := range l.keys {
		builder.AddUint32(uint32(ordinal))
		key.limits.marshalLimits(builder, findSpender(keyTable, l.keyIDs[ordinal]))
	}
	builder.AddUint32(uint32(len(submitterIDs)))
	for _, id := range submitterIDs {
		submitter := l.submitters[id]
		addName(id)
		builder.AddUint64(submitter.lastWithdrawalMS)
		addName(submitter.prefix)
		builder.AddUint64(submitter.prefixSinceMS)
		submitter.limits.marshalLimits(builder, findSpender(submitterTable, id))
	}
}

func (s limitSet) marshalLimits(builder *cryptobyte.Builder, owner spender) {
	builder.AddUint32(uint32(len(s)))
	for _, limit := range s {
		limit.marshalFields(builder)
		builder.AddUint64(limit.sinceMS)
		buckets := owner.listBuckets(limit.Currency)
		builder.AddUint32(uint32(len(buckets)))
		for _, bucket := range buckets {
			builder.AddUint64(bucket.LastMS)
			builder.AddUint64(bucket.MinorUnits)
		}
	}
}

// ParseLedger reads the output of MarshalSnapshot from input, which it does not
// retain. The caller activates the keys that were active, or restores the tables.
func ParseLedger(genesis *protocol.Membership, input *cryptobyte.String) (*Ledger, error) {
	var version uint8
	if !input.ReadUint8(&version) || version != snapshotVersion {
		return nil, fmt.Errorf("ledger snapshot has version %d, expected %d", version, snapshotVersion)
	}
	ledger := NewLedger(genesis)
	ledger.restoredSpending = map[int][]pastSpending{}
	if !ReadLists(input, ledger.readKey, ledger.readSubmitter, ledger.readKeyOwner, ledger.readAppliedDigest, ledger.readKeyLimits, ledger.readRestrictions) {
		return nil, errors.New("ledger snapshot is truncated or inconsistent")
	}
	return ledger, nil
}

// ReadLists reads one list of a snapshot for each of itemReaders: a count (4)
// and that many items. It reports whether all reads succeeded.
func ReadLists(input *cryptobyte.String, itemReaders ...func(*cryptobyte.String) bool) bool {
	for _, readItem := range itemReaders {
		var count uint32
		if !input.ReadUint32(&count) {
			return false
		}
		for range count {
			if !readItem(input) {
				return false
			}
		}
	}
	return true
}

func (l *Ledger) readKey(input *cryptobyte.String) bool {
	var id cryptobyte.String
	var flags uint8
	var lastFreezeMS uint64
	if !input.ReadUint8LengthPrefixed(&id) || !input.ReadUint8(&flags) || !input.ReadUint64(&lastFreezeMS) {
		return false
	}
	keyID := string(id)
	l.keyOrdinals[keyID] = len(l.keys)
	l.keyIDs = append(l.keyIDs, keyID)
	l.keys = append(l.keys, keyStatus{isFrozen: flags&flagFrozen != 0, lastFreezeMS: lastFreezeMS})
	return true
}

func (l *Ledger) readSubmitter(input *cryptobyte.String) bool {
	var id, grants cryptobyte.String
	var flags uint8
	submitter := &Submitter{PublicKey: make(ed25519.PublicKey, ed25519.PublicKeySize)}
	if !input.ReadUint8LengthPrefixed(&id) || !input.ReadUint8(&flags) || !input.CopyBytes(submitter.PublicKey) ||
		!input.ReadUint64(&submitter.keySinceMS) || !input.ReadUint24LengthPrefixed(&grants) {
		return false
	}
	submitter.id, submitter.Revoked, submitter.grants = string(id), flags&flagRevoked != 0, new(big.Int).SetBytes(grants)
	l.submitters[string(id)] = submitter
	return true
}

func (l *Ledger) readKeyOwner(input *cryptobyte.String) bool {
	var publicKey [ed25519.PublicKeySize]byte
	var id cryptobyte.String
	if !input.CopyBytes(publicKey[:]) || !input.ReadUint8LengthPrefixed(&id) {
		return false
	}
	l.keyOwners[publicKey] = string(id)
	return l.submitters[string(id)] != nil
}

func (l *Ledger) readAppliedDigest(input *cryptobyte.String) bool {
	var digest protocol.Digest
	if !input.CopyBytes(digest[:]) {
		return false
	}
	l.applied[digest] = true
	return true
}

func (l *Ledger) readKeyLimits(input *cryptobyte.String) bool {
	var ordinal uint32
	if !input.ReadUint32(&ordinal) || int(ordinal) >= len(l.keys) {
		return false
	}
	spending, ok := readLimits(input, &l.keys[ordinal].limits)
	if len(spending) > 0 {
		l.restoredSpending[int(ordinal)] = spending
	}
	return ok
}

func (l *Ledger) readRestrictions(input *cryptobyte.String) bool {
	var id, prefix cryptobyte.String
	if !input.ReadUint8LengthPrefixed(&id) || l.submitters[string(id)] == nil {
		return false
	}
	submitter := l.submitters[string(id)]
	ok := input.ReadUint64(&submitter.lastWithdrawalMS) && input.ReadUint8LengthPrefixed(&prefix) && input.ReadUint64(&submitter.prefixSinceMS)
	submitter.prefix = string(prefix)
	spending, hasLimits := readLimits(input, &submitter.limits)
	addSubmitterSpending(l.submitterTable, submitter.id, spending)
	return ok && hasLimits
}

func readLimits(input *cryptobyte.String, limits *limitSet) (spending []pastSpending, ok bool) {
	ok = ReadLists(input, func(input *cryptobyte.String) bool {
		var limit activeLimit
		readBucket := func(input *cryptobyte.String) bool {
			past := pastSpending{currency: limit.Currency}
			isComplete := input.ReadUint64(&past.LastMS) && input.ReadUint64(&past.MinorUnits)
			spending = append(spending, past)
			return isComplete
		}
		isComplete := limit.readFields(input) && input.ReadUint64(&limit.sinceMS) && ReadLists(input, readBucket)
		*limits = append(*limits, limit)
		return isComplete
	})
	return spending, ok
}

// MarshalRules writes the state that exists only after a rules entry: its block
// version, and the voids after a count. From block version 4, the revisions of the
// limits of all keys and of all submitters follow, in the order of MarshalSnapshot.
// From block version 5, the approvers follow.
func (l *Ledger) MarshalRules(builder *cryptobyte.Builder) {
	builder.AddUint8(l.rulesVersion)
	voids := l.ListVoids()
	builder.AddUint32(uint32(len(voids)))
	for _, void := range voids {
		addShortBytes(builder, []byte(void.SubmitterID))
		builder.AddUint64(void.SinceMS)
		builder.AddUint64(void.DeclaredMS)
	}
	for _, revision := range l.listLimitsRevisions() {
		builder.AddUint64(*revision)
	}
	if l.rulesVersion >= protocol.BlockVersion5 {
		l.marshalApprovers(builder)
	}
}

func (l *Ledger) listLimitsRevisions() (revisions []*uint64) {
	if l.rulesVersion < protocol.BlockVersion4 {
		return nil
	}
	for _, rules := range l.listAllRules() {
		revisions = append(revisions, &rules.limitsRevision)
	}
	return revisions
}

// listAllRules returns the rules of all keys and of all submitters, in the order of MarshalSnapshot.
func (p *permissions) listAllRules() []*spendingRules {
	all := make([]*spendingRules, 0, len(p.keys)+len(p.submitters))
	for ordinal := range p.keys {
		all = append(all, &p.keys[ordinal].spendingRules)
	}
	for _, id := range slices.Sorted(maps.Keys(p.submitters)) {
		all = append(all, &p.submitters[id].spendingRules)
	}
	return all
}

// marshalApprovers writes each approver's key (32) with its revision (8), and then for each owner with approvers its
// position in listAllRules (4), its ApproverList and their limits. Both lists have a count. The tables have the spending.
func (l *Ledger) marshalApprovers(builder *cryptobyte.Builder) {
	builder.AddUint32(uint32(len(l.approverKeys)))
	for _, key := range slices.SortedFunc(maps.Keys(l.approverKeys), compareArrays) {
		builder.AddBytes(key[:])
		builder.AddUint64(l.approverKeys[key])
	}
	all, ownerCount := l.listAllRules(), uint32(0)
	for _, rules := range all {
		if rules.approvers != nil {
			ownerCount++
		}
	}
	builder.AddUint32(ownerCount)
	for position, rules := range all {
		if rules.approvers != nil {
			builder.AddUint32(uint32(position))
			rules.approvers.marshalFields(builder)
			rules.approvers.limits.marshalLimits(builder, spender{number: keytable.Absent})
		}
	}
}

func (l *Ledger) readApprovers(input *cryptobyte.String) bool {
	readRemoval := func(input *cryptobyte.String) bool {
		var key approval.PublicKey
		var revision uint64
		ok := input.CopyBytes(key[:]) && input.ReadUint64(&revision)
		l.approverKeys[key] = revision
		return ok
	}
	all := l.listAllRules()
	readOwner := func(input *cryptobyte.String) bool {
		var position uint32
		set := new(approverSet)
		if !input.ReadUint32(&position) || int(position) >= len(all) || !set.readFields(input) || set.Quorum == 0 || len(set.Keys) > approval.MaxApprovers {
			return false
		}
		all[position].approvers = set
		_, ok := readLimits(input, &set.limits)
		return ok
	}
	return ReadLists(input, readRemoval, readOwner)
}

// ReadRules reads the output of MarshalRules.
func (l *Ledger) ReadRules(input *cryptobyte.String) bool {
	var blockVersion uint8
	ok := input.ReadUint8(&blockVersion) && l.StartRules(blockVersion) == nil && ReadLists(input, l.readVoid)
	for _, revision := range l.listLimitsRevisions() {
		ok = ok && input.ReadUint64(revision)
	}
	ok = ok && (l.rulesVersion < protocol.BlockVersion5 || l.readApprovers(input))
	for ordinal := 1; ordinal < len(l.keys); ordinal++ {
		l.keys[ordinal].shareMemory(l.keys[ordinal-1].spendingRules)
	}
	return ok
}

func (l *Ledger) readVoid(input *cryptobyte.String) bool {
	var id cryptobyte.String
	if !input.ReadUint8LengthPrefixed(&id) || l.submitters[string(id)] == nil {
		return false
	}
	void := &Void{SubmitterID: string(id)}
	l.submitters[void.SubmitterID].void = void
	return input.ReadUint64(&void.SinceMS) && input.ReadUint64(&void.DeclaredMS)
}

// MarshalMemberships writes the epoch entries and the pending parties, each after a
// count, then last_change_ms and the dealt keys.
func (l *Ledger) MarshalMemberships(builder *cryptobyte.Builder) {
	builder.AddUint32(l.membership.Epoch)
	for epoch := range l.membership.Epoch {
		builder.AddUint16LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(l.membership.GetEpoch(epoch + 1).Entry) })
	}
	if l.pending == nil {
		builder.AddUint32(0)
	} else {
		builder.AddUint32(1)
		builder.AddValue(&l.pending.Parties)
	}
	builder.AddUint64(l.lastChangeMS)
	builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(l.dealtKeys) })
}

// ReadMemberships reads the output of MarshalMemberships into a ledger of epoch 0.
func (l *Ledger) ReadMemberships(input *cryptobyte.String) bool {
	var dealtKeys cryptobyte.String
	ok := ReadLists(input, l.readEpochEntry, l.readPendingParties) && input.ReadUint64(&l.lastChangeMS) && input.ReadUint24LengthPrefixed(&dealtKeys)
	l.dealtKeys = bytes.Clone(dealtKeys)
	return ok
}

func (l *Ledger) readEpochEntry(input *cryptobyte.String) bool {
	var entry cryptobyte.String
	if !input.ReadUint16LengthPrefixed(&entry) {
		return false
	}
	var err error
	l.membership, err = l.membership.ParseEpochEntry(entry)
	return err == nil
}

func (l *Ledger) readPendingParties(input *cryptobyte.String) bool {
	parties, err := protocol.ReadParties(input)
	if err == nil {
		l.pending = l.membership.NewSuccessor(parties)
	}
	return err == nil
}
