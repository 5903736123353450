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

// MarshalSnapshot writes the state's canonical encoding: a version, then the
// keys, submitters, submitter keys, applied proposals, limits of keys and
// restrictions of submitters, each after a count.
// It has the spending, and says which keys are active.
func (s *State) MarshalSnapshot(builder *cryptobyte.Builder) {
	s.marshalWithTables(builder, s.table, s.submitterTable)
}

// MarshalPermissions is MarshalSnapshot as if no key were active and nothing spent. It reads
// only what proposals and epochs change, so requests can be charged while it runs.
func (s *State) MarshalPermissions(builder *cryptobyte.Builder) {
	empty := keytable.New()
	s.marshalWithTables(builder, empty, empty)
}

func (s *State) marshalWithTables(builder *cryptobyte.Builder, keyTable, submitterTable *keytable.Table) {
	addName := func(name string) {
		builder.AddUint8(uint8(len(name)))
		builder.AddBytes([]byte(name))
	}
	builder.AddUint8(snapshotVersion)
	builder.AddUint32(uint32(len(s.keys)))
	for ordinal, key := range s.keys {
		addName(s.keyIDs[ordinal])
		_, isActive := keyTable.Find([]byte(s.keyIDs[ordinal]))
		builder.AddUint8(encodeFlag(flagActive, isActive) | encodeFlag(flagFrozen, key.isFrozen))
		builder.AddUint64(key.lastFreezeMS)
	}
	builder.AddUint32(uint32(len(s.submitters)))
	submitterIDs := slices.Sorted(maps.Keys(s.submitters))
	for _, id := range submitterIDs {
		submitter := s.submitters[id]
		addName(id)
		builder.AddUint8(encodeFlag(flagRevoked, submitter.Revoked))
		builder.AddBytes(submitter.PublicKey)
		builder.AddUint64(submitter.keySinceMS)
		builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(submitter.grants.Bytes()) })
	}
	builder.AddUint32(uint32(len(s.keyOwners)))
	for _, publicKey := range slices.SortedFunc(maps.Keys(s.keyOwners), compareArrays) {
		builder.AddBytes(publicKey[:])
		addName(s.keyOwners[publicKey])
	}
	builder.AddUint32(uint32(len(s.applied)))
	for _, digest := range slices.SortedFunc(maps.Keys(s.applied), compareArrays) {
		builder.AddBytes(digest[:])
	}
	builder.AddUint32(uint32(len(s.keys)))
	for ordinal, key := range s.keys {
		builder.AddUint32(uint32(ordinal))
		key.limits.marshalLimits(builder, findSpender(keyTable, s.keyIDs[ordinal]))
	}
	builder.AddUint32(uint32(len(submitterIDs)))
	for _, id := range submitterIDs {
		submitter := s.submitters[id]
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

// ParseState reads the output of MarshalSnapshot from input, which it does not
// retain. The caller activates the keys that were active, or restores the tables.
func ParseState(genesis *protocol.Membership, input *cryptobyte.String) (*State, error) {
	var version uint8
	if !input.ReadUint8(&version) || version != snapshotVersion {
		return nil, fmt.Errorf("governance snapshot has version %d, expected %d", version, snapshotVersion)
	}
	state := NewState(genesis)
	state.restoredSpending = map[int][]pastSpending{}
	if !ReadLists(input, state.readKey, state.readSubmitter, state.readKeyOwner, state.readAppliedDigest, state.readKeyLimits, state.readRestrictions) {
		return nil, errors.New("governance snapshot is truncated or inconsistent")
	}
	return state, nil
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

func (s *State) readKey(input *cryptobyte.String) bool {
	var id cryptobyte.String
	var flags uint8
	var lastFreezeMS uint64
	if !input.ReadUint8LengthPrefixed(&id) || !input.ReadUint8(&flags) || !input.ReadUint64(&lastFreezeMS) {
		return false
	}
	keyID := string(id)
	s.keyOrdinals[keyID] = len(s.keys)
	s.keyIDs = append(s.keyIDs, keyID)
	s.keys = append(s.keys, keyStatus{isFrozen: flags&flagFrozen != 0, lastFreezeMS: lastFreezeMS})
	return true
}

func (s *State) readSubmitter(input *cryptobyte.String) bool {
	var id, grants cryptobyte.String
	var flags uint8
	submitter := &Submitter{PublicKey: make(ed25519.PublicKey, ed25519.PublicKeySize)}
	if !input.ReadUint8LengthPrefixed(&id) || !input.ReadUint8(&flags) || !input.CopyBytes(submitter.PublicKey) ||
		!input.ReadUint64(&submitter.keySinceMS) || !input.ReadUint24LengthPrefixed(&grants) {
		return false
	}
	submitter.id, submitter.Revoked, submitter.grants = string(id), flags&flagRevoked != 0, new(big.Int).SetBytes(grants)
	s.submitters[string(id)] = submitter
	return true
}

func (s *State) readKeyOwner(input *cryptobyte.String) bool {
	var publicKey [ed25519.PublicKeySize]byte
	var id cryptobyte.String
	if !input.CopyBytes(publicKey[:]) || !input.ReadUint8LengthPrefixed(&id) {
		return false
	}
	s.keyOwners[publicKey] = string(id)
	return s.submitters[string(id)] != nil
}

func (s *State) readAppliedDigest(input *cryptobyte.String) bool {
	var digest protocol.Digest
	if !input.CopyBytes(digest[:]) {
		return false
	}
	s.applied[digest] = true
	return true
}

func (s *State) readKeyLimits(input *cryptobyte.String) bool {
	var ordinal uint32
	if !input.ReadUint32(&ordinal) || int(ordinal) >= len(s.keys) {
		return false
	}
	spending, ok := readLimits(input, &s.keys[ordinal].limits)
	if len(spending) > 0 {
		s.restoredSpending[int(ordinal)] = spending
	}
	return ok
}

func (s *State) readRestrictions(input *cryptobyte.String) bool {
	var id, prefix cryptobyte.String
	if !input.ReadUint8LengthPrefixed(&id) || s.submitters[string(id)] == nil {
		return false
	}
	submitter := s.submitters[string(id)]
	ok := input.ReadUint64(&submitter.lastWithdrawalMS) && input.ReadUint8LengthPrefixed(&prefix) && input.ReadUint64(&submitter.prefixSinceMS)
	submitter.prefix = string(prefix)
	spending, hasLimits := readLimits(input, &submitter.limits)
	addSubmitterSpending(s.submitterTable, submitter.id, spending)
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
// From block version 5, the approvers follow. From block version 6, the ID of each submitter's predecessor (1 + n) follows.
func (s *State) MarshalRules(builder *cryptobyte.Builder) {
	builder.AddUint8(s.rulesVersion)
	voids := s.ListVoids()
	builder.AddUint32(uint32(len(voids)))
	for _, void := range voids {
		addShortBytes(builder, []byte(void.SubmitterID))
		builder.AddUint64(void.SinceMS)
		builder.AddUint64(void.DeclaredMS)
	}
	for _, revision := range s.listLimitsRevisions() {
		builder.AddUint64(*revision)
	}
	if s.rulesVersion >= protocol.BlockVersion5 {
		s.marshalApprovers(builder)
	}
	for _, predecessorID := range s.listPredecessorIDs() {
		addShortBytes(builder, []byte(*predecessorID))
	}
}

func (s *State) listPredecessorIDs() (predecessorIDs []*string) {
	if s.rulesVersion < protocol.BlockVersion6 {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(s.submitters)) {
		predecessorIDs = append(predecessorIDs, &s.submitters[id].predecessorID)
	}
	return predecessorIDs
}

func (s *State) listLimitsRevisions() (revisions []*uint64) {
	if s.rulesVersion < protocol.BlockVersion4 {
		return nil
	}
	for _, rules := range s.listAllRules() {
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
func (s *State) marshalApprovers(builder *cryptobyte.Builder) {
	builder.AddUint32(uint32(len(s.approverKeys)))
	for _, key := range slices.SortedFunc(maps.Keys(s.approverKeys), compareArrays) {
		builder.AddBytes(key[:])
		builder.AddUint64(s.approverKeys[key])
	}
	all, ownerCount := s.listAllRules(), uint32(0)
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

func (s *State) readApprovers(input *cryptobyte.String) bool {
	readRemoval := func(input *cryptobyte.String) bool {
		var key approval.PublicKey
		var revision uint64
		ok := input.CopyBytes(key[:]) && input.ReadUint64(&revision)
		s.approverKeys[key] = revision
		return ok
	}
	all := s.listAllRules()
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
func (s *State) ReadRules(input *cryptobyte.String) bool {
	var blockVersion uint8
	ok := input.ReadUint8(&blockVersion) && s.StartRules(blockVersion) == nil && ReadLists(input, s.readVoid)
	for _, revision := range s.listLimitsRevisions() {
		ok = ok && input.ReadUint64(revision)
	}
	ok = ok && (s.rulesVersion < protocol.BlockVersion5 || s.readApprovers(input))
	for _, predecessorID := range s.listPredecessorIDs() {
		var id cryptobyte.String
		ok = ok && input.ReadUint8LengthPrefixed(&id) && (id.Empty() || s.submitters[string(id)] != nil)
		*predecessorID = string(id)
	}
	for ordinal := 1; ordinal < len(s.keys); ordinal++ {
		s.keys[ordinal].shareMemory(s.keys[ordinal-1].spendingRules)
	}
	return ok
}

func (s *State) readVoid(input *cryptobyte.String) bool {
	var id cryptobyte.String
	if !input.ReadUint8LengthPrefixed(&id) || s.submitters[string(id)] == nil {
		return false
	}
	void := &Void{SubmitterID: string(id)}
	s.submitters[void.SubmitterID].void = void
	return input.ReadUint64(&void.SinceMS) && input.ReadUint64(&void.DeclaredMS)
}

// MarshalMemberships writes the epoch entries and the pending parties, each after a
// count, then last_change_ms and the dealt keys.
func (s *State) MarshalMemberships(builder *cryptobyte.Builder) {
	builder.AddUint32(s.membership.Epoch)
	for epoch := range s.membership.Epoch {
		builder.AddUint16LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(s.membership.GetEpoch(epoch + 1).Entry) })
	}
	if s.pending == nil {
		builder.AddUint32(0)
	} else {
		builder.AddUint32(1)
		builder.AddValue(&s.pending.Parties)
	}
	builder.AddUint64(s.lastChangeMS)
	builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(s.dealtKeys) })
}

// ReadMemberships reads the output of MarshalMemberships into a state of epoch 0.
func (s *State) ReadMemberships(input *cryptobyte.String) bool {
	var dealtKeys cryptobyte.String
	ok := ReadLists(input, s.readEpochEntry, s.readPendingParties) && input.ReadUint64(&s.lastChangeMS) && input.ReadUint24LengthPrefixed(&dealtKeys)
	s.dealtKeys = bytes.Clone(dealtKeys)
	return ok
}

func (s *State) readEpochEntry(input *cryptobyte.String) bool {
	var entry cryptobyte.String
	if !input.ReadUint16LengthPrefixed(&entry) {
		return false
	}
	var err error
	s.membership, err = s.membership.ParseEpochEntry(entry)
	return err == nil
}

func (s *State) readPendingParties(input *cryptobyte.String) bool {
	parties, err := protocol.ReadParties(input)
	if err == nil {
		s.pending = s.membership.NewSuccessor(parties)
	}
	return err == nil
}
