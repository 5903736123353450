package logtest

import (
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/logserver"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/tlog/multiproof"
	"github.com/purlane/custody/receipt"
)

// TimestampMS is the timestamp of all entries that a Log creates.
const TimestampMS = 1

// Quorum is the set of cosigners of Publish.
var Quorum = protocol.NewPartySet(1, 2, 3, 4, 5)

// Log is one history. All logs of a cluster start with the same entries.
type Log struct {
	Store *storage.Store
	// Keys holds the current state of the payout keys, by ID.
	Keys map[string]logserver.Key
	// Namespaces is indexed by prefix.
	Namespaces map[string]Namespace

	cluster *Cluster
	// pending holds the entries that are not in Store yet. Their attachments are
	// ranges of envelope.
	pending  []storage.Entry
	envelope []byte
	parent   protocol.Digest
}

// NewEmptyLog returns a log without entries.
func (c *Cluster) NewEmptyLog() *Log {
	store, err := storage.Open(c.t.TempDir(), slog.New(slog.DiscardHandler), nil)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = store.Close() })
	return &Log{Store: store, Keys: map[string]logserver.Key{}, Namespaces: map[string]Namespace{}, cluster: c}
}

// ListSetUpEntries returns the entries from the genesis to the activations of KeyIDs.
func (c *Cluster) ListSetUpEntries() [][]byte {
	if c.proposal == nil {
		submitterKey := protocoltest.GetPublicKey(protocoltest.DeriveKey(SubmitterID))
		if governance.NeedsActivation(c.RulesVersion) {
			c.proposal = c.ListActivationEntries(c.RulesVersion)
		}
		c.proposal = append(c.proposal, c.ApproveProposal(governance.CreateKeys(KeyIDs), governance.AddSubmitter(SubmitterID, submitterKey), governance.GrantKeys(SubmitterID, KeyIDs))...)
	}
	entries := [][]byte{c.Genesis.MarshalStartEntry(TimestampMS), governance.MarshalRulesEntry(TimestampMS, protocol.MinProposedBlockVersion)}
	entries = slices.Concat(entries, copyEntries(c.logKeyCeremony), c.proposal, copyEntries(c.payoutKeyCeremony))
	for _, keyID := range KeyIDs {
		activation := receipt.ActivationEntry{TimestampMS: TimestampMS, PublicKey: c.keys[keyID].group.PublicKey, KeyID: []byte(keyID)}
		entries = append(entries, activation.Append(nil))
	}
	return entries
}

// ListActivationEntries returns the entries with which Quorum starts the rules of blockVersion.
func (c *Cluster) ListActivationEntries(blockVersion uint8) [][]byte {
	return append([][]byte{governance.MarshalRulesEntry(TimestampMS, blockVersion)}, c.ApproveProposal(governance.ActivateRules(blockVersion, 0))...)
}

// ApproveProposal returns the entries of a proposal that Quorum approved.
func (c *Cluster) ApproveProposal(operations ...governance.Operation) [][]byte {
	proposal, err := governance.NewProposalAt(c.Genesis, time.UnixMilli(TimestampMS), time.UnixMilli(0).Add(time.Hour), operations...)
	if err != nil {
		c.t.Fatal(err)
	}
	var approvals []governance.Approval
	for _, party := range Quorum.ListMembers() {
		approvals = append(approvals, proposal.Approve(party, c.Secrets(party).OperatorKey))
	}
	approved, err := governance.VerifyApprovals(c.Genesis, proposal.Bytes, approvals)
	if err != nil {
		c.t.Fatal(err)
	}
	return approved.MarshalEntries(TimestampMS)
}

// NewLog returns a sound log in which KeyIDs are active.
func (c *Cluster) NewLog() *Log {
	log := c.NewEmptyLog()
	log.AddEntries(c.ListSetUpEntries()...)
	return log
}

// GetSize returns the number of entries, published or not.
func (l *Log) GetSize() uint64 { return l.Store.GetSize() + uint64(len(l.pending)) }

// AddEntries appends entries that are not requests.
func (l *Log) AddEntries(entries ...[]byte) {
	for _, entry := range entries {
		if activation, err := receipt.ParseActivationEntry(entry); err == nil {
			keyID := string(activation.KeyID)
			l.Keys[keyID] = logserver.Key{ID: keyID, PublicKey: activation.PublicKey, ActivationIndex: l.GetSize(), HeadIndex: l.GetSize()}
		}
		l.recordNamespaceEntry(entry)
		l.pending = append(l.pending, storage.Entry{Data: entry})
	}
}

// AddRequest appends a valid request, altered by edits, and returns its index.
// Its message is "pay " and requestID.
func (l *Log) AddRequest(keyID, requestID string, edits ...func(*receipt.RequestEntry)) uint64 {
	return l.AddMessage(keyID, requestID, []byte("pay "+requestID), edits...)
}

// AddMessage is AddRequest with any message.
func (l *Log) AddMessage(keyID, requestID string, message []byte, edits ...func(*receipt.RequestEntry)) uint64 {
	key, index, offset := l.Keys[keyID], l.GetSize(), len(l.envelope)
	l.envelope = fmt.Appendf(l.envelope, "%016d%s", index, message)
	entry := receipt.RequestEntry{
		TimestampMS: TimestampMS, PreviousIndex: key.HeadIndex, PublicKey: key.PublicKey,
		Commitment: receipt.ComputeCommitment(nil, l.envelope[offset:]),
		KeyID:      []byte(keyID), RequestID: []byte(requestID), SubmitterID: []byte(SubmitterID),
	}
	for _, edit := range edits {
		edit(&entry)
	}
	l.pending = append(l.pending, storage.Entry{
		Data: entry.Append(nil), RequestID: entry.RequestID, AttachmentOffset: offset, Attachment: l.envelope[offset:],
	})
	key.HeadIndex = index
	l.Keys[keyID] = key
	if len(l.envelope) > 256<<10 {
		l.storeEntries()
	}
	return index
}

// AddCancellation appends a cancellation of requestID.
func (l *Log) AddCancellation(keyID, requestID string) {
	entry := receipt.CancellationEntry{TimestampMS: TimestampMS, KeyID: []byte(keyID), RequestID: []byte(requestID), SubmitterID: []byte(SubmitterID)}
	l.pending = append(l.pending, storage.Entry{Data: entry.Append(nil), RequestID: entry.RequestID})
}

// ExtendTo appends requests up to size. The one at index i has the ID
// "<prefix>-<i>" and the key KeyIDs[i%len(KeyIDs)].
func (l *Log) ExtendTo(size uint64, prefix string) *Log {
	for index := l.GetSize(); index < size; index++ {
		l.AddRequest(KeyIDs[index%uint64(len(KeyIDs))], fmt.Sprintf("%s-%d", prefix, index))
	}
	return l
}

func (l *Log) storeEntries() {
	envelope := append(l.envelope, 0)
	block := &protocol.Block{
		Version: l.cluster.RulesVersion,
		Height:  l.Store.GetHeight() + 1, Parent: l.parent, Envelopes: []protocol.EnvelopeRef{{Origin: 1, Size: uint32(len(envelope))}},
	}
	err := l.Store.AppendBlock(protocol.FinalizedBlock{Block: block}, [][]byte{envelope})
	if err == nil {
		err = l.Store.AppendEntries(block.Height, 0, l.pending)
	}
	if err != nil {
		l.cluster.t.Fatal(err)
	}
	l.pending, l.envelope, l.parent = nil, nil, block.ComputeDigest()
}

// View serves a log as of one checkpoint. Its fields must not change while it does.
type View struct {
	// Epoch is the one that a party states in its answer to a challenge.
	Epoch uint32
	// HidesProposals empties the list of proposals.
	HidesProposals bool
	// EditSummary, unless nil, changes the summary before it is signed.
	EditSummary func(*governance.Summary)
	receipt.Checkpoint
	Note       []byte
	Keys       map[string]logserver.Key
	Namespaces map[string]Namespace
	log        *Log
	// getSummary returns the summary before EditSummary. It replays the proposals only once.
	getSummary func() governance.Summary
	// servers holds the server of party i at index i-1.
	servers [protocol.PartyCount]*logserver.Server
}

// ServeHTTP answers as the party of the Cluster that received request, or as party 1.
func (v *View) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	party, _ := request.Context().Value(partyKey{}).(protocol.PartyID)
	v.servers[max(party, 1)-1].ServeHTTP(writer, request)
}

// Publish returns the view of all entries so far, cosigned by Quorum now.
func (l *Log) Publish() *View { return l.PublishAs(Quorum, time.Now()) }

// PublishAs is Publish with chosen cosigners and time.
func (l *Log) PublishAs(cosigners protocol.PartySet, at time.Time) *View {
	l.storeEntries()
	view := &View{Checkpoint: receipt.Checkpoint{Origin: l.cluster.Genesis.Origin}, Keys: maps.Clone(l.Keys), Namespaces: maps.Clone(l.Namespaces), log: l}
	view.Size, view.Root = l.Store.GetTreeHead()
	view.getSummary = sync.OnceValue(func() governance.Summary {
		governanceState := viewSource{view: view}.replayProposals()
		return governance.Summary{Epoch: governanceState.GetMembership().Epoch, RulesVersion: governanceState.GetRulesVersion(), Voids: governanceState.ListVoids()}
	})
	view.Note = l.cluster.SignCheckpoint(view.Size, view.Root, cosigners, at)
	for _, party := range protocol.AllParties.ListMembers() {
		view.servers[party-1] = logserver.New(l.Store, viewSource{view, party}, l.cluster.Genesis, config.PublicBandwidth{}, slog.New(slog.DiscardHandler), nil)
	}
	return view
}

// CreateReceipt signs the request at index.
func (v *View) CreateReceipt(index uint64) *receipt.Receipt {
	checkError := func(err error) {
		if err != nil {
			v.log.cluster.t.Fatal(err)
		}
	}
	indexes := []uint64{index}
	records, err := v.log.Store.ReadRecords(indexes)
	checkError(err)
	entry, err := receipt.ParseRequestEntry(records[0].Entry)
	checkError(err)
	proof, err := multiproof.Build(v.log.Store, indexes, v.Size)
	checkError(err)
	tree, err := multiproof.Verify(indexes, [][32]byte{receipt.HashLeaf(records[0].Entry)}, v.Size, proof, v.Root)
	checkError(err)
	opening := append([]byte(nil), records[0].Attachment...)
	return &receipt.Receipt{
		RequestID: string(entry.RequestID), KeyID: string(entry.KeyID),
		Salt: opening[:receipt.SaltSize:receipt.SaltSize], Message: opening[receipt.SaltSize:],
		Signature: v.log.cluster.keys[string(entry.KeyID)].signMessage(opening[receipt.SaltSize:]),
		Entry:     append([]byte(nil), records[0].Entry...),
		Proof:     receipt.Proof{Index: index, Hashes: tree.GetInclusionProof(0), Checkpoint: v.Note},
	}
}

// viewSource implements logserver.Source.
type viewSource struct {
	view  *View
	party protocol.PartyID
}

func (viewSource) IsReady() bool                    { return true }
func (viewSource) CanSign() bool                    { return true }
func (viewSource) GetReport() status.Report         { return status.Report{CanSign: true} }
func (s viewSource) GetPublished() ([]byte, uint64) { return s.view.Note, s.view.Size }

func (s viewSource) FindKey(id string) (logserver.Key, bool) {
	key, found := s.view.Keys[id]
	return key, found
}

func (s viewSource) ListKeys(prefix string, offset, limit int) (keys []logserver.Key) {
	keyIDs := KeyIDs
	if prefix != "" {
		keyIDs = s.view.Namespaces[prefix].KeyIDs
	}
	for _, keyID := range keyIDs[min(offset, len(keyIDs)):min(offset+limit, len(keyIDs))] {
		keys = append(keys, s.view.Keys[keyID])
	}
	return keys
}

func (s viewSource) FindNamespace(prefix string) (logserver.Namespace, bool) {
	namespace, found := s.view.Namespaces[prefix]
	return logserver.Namespace{RootIndex: namespace.RootIndex, KeyCount: len(namespace.KeyIDs)}, found
}

func (s viewSource) GetPermissions() governance.Permissions {
	return s.replayProposals().GetPermissions()
}

func (s viewSource) IsProposalApplied(digest protocol.Digest) bool {
	return s.replayProposals().IsApplied(digest)
}

func (s viewSource) SignState(size uint64, stateHash [32]byte) []byte {
	return governance.SignState(s.view.log.cluster.Secrets(s.party).CosignerKey, s.view.Origin, size, stateHash)
}

func (viewSource) DescribeKeyAccess(string) governance.KeyAccess { return governance.KeyAccess{} }
func (viewSource) ListVoids() governance.Voids                   { return governance.Voids{} }

func (s viewSource) ListProposalIndexes(size uint64) (indexes []uint64) {
	for index := range size {
		entry, err := s.view.log.Store.ReadEntry(index)
		if err == nil && (entry[0] == receipt.TypeRules || entry[0] == receipt.TypeEpoch || entry[0] == receipt.TypeRoot || entry[0] == receipt.TypeApprovals && !s.view.HidesProposals) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (s viewSource) SignProposalList(size uint64) cosign.ProposalList {
	return cosign.SignProposalList(s.view.log.cluster.Secrets(s.party).CosignerKey, s.view.Origin, size, s.ListProposalIndexes(size))
}

// replayProposals passes over an entry that breaks the rules.
func (s viewSource) replayProposals() *governance.State {
	var checker governance.Checker
	for index := range s.view.Size {
		entry, err := s.view.log.Store.ReadEntry(index)
		if err == nil && entry[0] != receipt.TypeRequest && (!s.view.HidesProposals || entry[0] != receipt.TypeProposal && entry[0] != receipt.TypeApprovals) {
			_ = checker.CheckEntry(entry)
		}
	}
	return checker.GetGovernanceState()
}

func (s viewSource) SignSummary(size uint64) governance.Summary {
	summary := s.view.getSummary()
	summary.Voids = slices.Clone(summary.Voids)
	if s.view.EditSummary != nil {
		s.view.EditSummary(&summary)
	}
	return governance.SignSummary(s.view.log.cluster.Secrets(s.party).CosignerKey, s.view.Origin, size, summary)
}

func (s viewSource) SignAbsence(size uint64, requestID string) cosign.Absence {
	return cosign.SignAbsence(s.view.log.cluster.Secrets(s.party).CosignerKey, s.view.Origin, size, requestID)
}

func (s viewSource) SignSizeStatement(challenge cosign.Challenge) cosign.SizeStatement {
	return cosign.SignSizeStatement(s.view.log.cluster.Secrets(s.party).CosignerKey, s.view.Origin, challenge, s.view.Size, s.view.Epoch, time.Now().UnixMilli())
}
