package bank

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/durable"
)

const journalName = "journal"

// The journal is JSON Lines between a file header and a checksum. Each commit
// replaces the whole file, so it has no torn tail that a truncation could pass for.
var journalFormat = durable.Format{Magic: "CSTDBANK", Version: 4}

// record is one line of the journal. Each field that is set is a change.
type record struct {
	Time time.Time `json:"time"`
	Bank string    `json:"bank,omitzero"`
	// Policy, Keys and Voids replace the previous value.
	Policy string           `json:"policy,omitzero"`
	Keys   string           `json:"keys,omitzero"`
	Voids  governance.Voids `json:"voids,omitzero"`
	// KeysPath accompanies Keys, and is KeyList.Path.
	KeysPath string `json:"keys_path,omitzero"`
	// OtherKeys and HasNoOtherBanks accompany Keys. They are the SHA-256 of the text of each of
	// KeyList.OtherLists, and KeyList.HasNoOtherBanks.
	OtherKeys       []string   `json:"other_keys,omitempty"`
	HasNoOtherBanks bool       `json:"no_other_banks,omitzero"`
	Batch           *batchInfo `json:"batch,omitzero"`
	// HistoryHash accompanies batch 0 of a successor, and is the verified Config.HistoryHash.
	// HasChangedKeys and HasNoRefusals are the statements of Config.
	HistoryHash    string `json:"history_hash,omitzero"`
	HasChangedKeys bool   `json:"keys_changed,omitzero"`
	HasNoRefusals  bool   `json:"no_refusals,omitzero"`
	// LastBooked is a batch that the bank has stated to be booked. HasNoHistoryHash means that it gave no hash of it.
	LastBooked       int  `json:"last_booked,omitzero"`
	HasNoHistoryHash bool `json:"no_history_hash,omitzero"`
	// Omitted follows the statement that its batch is unbooked, or accompanies that batch. It also returns each payout that has no return.
	Omitted *omission `json:"omitted,omitzero"`
	// VoidsChecked is a batch that omits every payout that the present voids cover.
	VoidsChecked int `json:"voids_checked,omitzero"`
	// HasNoEarlyRequests means that the log has no request from before block version 5.
	HasNoEarlyRequests bool `json:"no_early_requests,omitzero"`
	// Replacements maps a first payout's ID to those of its imported replacements. It accompanies
	// batch 0, or adds those that were imported as IDs and whose receipts a run has seen.
	Replacements map[string][]string `json:"replacements,omitempty"`
	// SoleKeys accompanies batch 0. It has the keys of the imported messages that may rely on a sole period.
	SoleKeys []string `json:"sole_keys,omitempty"`
	// BareIDSize accompanies batch 0, and is the end of the last line that was imported as a request ID. The
	// lines after it come from messages. Version 1 lacks it, so there any line may have been an ID.
	BareIDSize *int64 `json:"bare_id_size,omitzero"`
	// HasNoUnknownReplacements means that Replacements has every imported replacement.
	HasNoUnknownReplacements bool `json:"no_unknown_replacements,omitzero"`
	// Returned is the request ID of a returned payout.
	Returned string `json:"returned,omitzero"`
	// PrecedesAcceptance accompanies Returned, and means that the ledger lacked the payout.
	PrecedesAcceptance bool `json:"precedes_acceptance,omitzero"`
	// NeedsOmission accompanies Returned, and is the payout's batch if the ledger has listed the payout since the
	// return's position. The return lapses if that batch is booked with the payout, which is then paid.
	NeedsOmission int `json:"needs_omission,omitzero"`
	// LapsedReturn is the request ID of a repeated return whose payout has been booked since. It only meets that return's mark.
	LapsedReturn string `json:"lapsed_return,omitzero"`
	// Listed accompanies a run that hands over payouts. Versions 1 to 3 lack it.
	Listed *listing `json:"listed,omitzero"`
	// Position accompanies Returned and Omitted. Version 1 has only Time.
	Position *logPosition `json:"position,omitzero"`
	// Refused holds the first payouts' IDs of the families that are never paid.
	Refused []string `json:"refused,omitempty"`
	// PendingRefusals is Refused of a run that stopped at an imported ID. Each is pending until
	// it is in Refused, or in FailedRefusals, whose families have a paid member.
	PendingRefusals []string `json:"pending_refusals,omitempty"`
	FailedRefusals  []string `json:"failed_refusals,omitempty"`
	// Namespaces holds PREFIX* of those that the log has proven, so that a run without a quorum needs no proof.
	Namespaces []string `json:"namespaces,omitempty"`
	// WithoutQuorum is the error that AcceptOptions.AllowWithoutQuorum overrode.
	WithoutQuorum string `json:"without_quorum,omitzero"`
}

// journal is the result of all records.
type journal struct {
	text                           []byte
	bankName, policyText, keysText string
	voids                          governance.Voids
	keysPath                       string
	provenNamespaces               []string
	// batches is indexed by ordinal. Ordinal 0 is the import of earlier payments. Its Number
	// is the last batch of the ledger that this one succeeds, or 0, and the others count on.
	batches []batchInfo
	// digests[n] covers the batches up to ordinal n.
	digests    []digest
	returnedAt map[string]logPosition
	// returnedIDs has the keys of returnedAt, and any lapsed returns, in the order of the journal.
	returnedIDs []string
	// hasLapsedReturn has each record.LapsedReturn.
	hasLapsedReturn map[string]bool
	// isReturnedEarly has the returns with record.PrecedesAcceptance.
	isReturnedEarly map[string]bool
	// isReturnedByOmission has the returns that only an omission has recorded.
	isReturnedByOmission map[string]bool
	// omissionSum covers the IDs of all omitted payouts.
	omissionSum idSum
	// refusedIDs has the spelling in which each family was refused, and refusalSum covers its keys.
	refusedIDs        map[familyKey]string
	refusalSum        idSum
	hasPendingRefusal map[familyKey]bool
	// keysHash is the hexadecimal SHA-256 of keysText.
	keysHash           string
	lastBooked         int
	hasVerifiedImport  bool
	hasChangedKeys     bool
	hasNoEarlyRequests bool
	// importedReplacements is record.Replacements. Their order of payment is unknown.
	importedReplacements     map[familyKey][]string
	importedSoleKeys         []string
	bareIDSize               int64
	hasNoUnknownReplacements bool
	// firstCheckedAt is the time of the first batch that a run wrote with no record.WithoutQuorum since the previous one, or zero.
	firstCheckedAt    time.Time
	hasQuorumOverride bool
}

func (j *journal) getLastOrdinal() int { return len(j.batches) - 1 }

func (j *journal) getLastBatch() int { return j.batches[j.getLastOrdinal()].Number }

// getBatchNumber returns 0 for the import.
func (j *journal) getBatchNumber(ordinal int) int {
	if ordinal == 0 {
		return 0
	}
	return j.batches[ordinal].Number
}

func (j *journal) applyRecord(next *record) {
	j.bankName = cmp.Or(next.Bank, j.bankName)
	j.policyText = cmp.Or(next.Policy, j.policyText)
	if next.Keys != "" {
		j.keysText, j.keysPath, j.keysHash = next.Keys, next.KeysPath, hashKeysText(next.Keys)
	}
	j.provenNamespaces = append(j.provenNamespaces, next.Namespaces...)
	if next.Voids != nil {
		j.voids = next.Voids
	}
	for firstID, requestIDs := range next.Replacements {
		family := getFamilyKey(firstID)
		j.importedReplacements[family] = append(j.importedReplacements[family], requestIDs...)
	}
	j.hasNoUnknownReplacements = j.hasNoUnknownReplacements || next.HasNoUnknownReplacements
	j.hasQuorumOverride = j.hasQuorumOverride || next.WithoutQuorum != ""
	j.hasNoEarlyRequests = j.hasNoEarlyRequests || next.HasNoEarlyRequests
	for ; j.lastBooked < next.LastBooked; j.lastBooked++ {
		j.removeLapsedReturns(j.getBatch(j.lastBooked + 1))
	}
	if next.Returned != "" {
		j.addReturn(next.Returned, next)
	}
	if next.LapsedReturn != "" {
		j.hasLapsedReturn[next.LapsedReturn] = true
	}
	if next.NeedsOmission != 0 {
		batch := j.getBatch(next.NeedsOmission)
		batch.lateReturnIDs = append(batch.lateReturnIDs, next.Returned)
	}
	if next.PrecedesAcceptance {
		j.isReturnedEarly[next.Returned] = true
	}
	if next.Omitted != nil {
		for _, requestID := range next.Omitted.RequestIDs {
			addID(&j.omissionSum, requestID)
		}
	}
	if next.VoidsChecked != 0 {
		j.getBatch(next.VoidsChecked).checkedVoids = j.voids
	}
	for _, firstID := range next.Refused {
		if family := getFamilyKey(firstID); !j.isRefused(family) {
			j.refusedIDs[family] = firstID
			addID(&j.refusalSum, string(family))
		}
	}
	for _, firstID := range slices.Concat(next.Refused, next.FailedRefusals) {
		delete(j.hasPendingRefusal, getFamilyKey(firstID))
	}
	for _, firstID := range next.PendingRefusals {
		j.hasPendingRefusal[getFamilyKey(firstID)] = true
	}
	if next.Batch != nil {
		j.addBatch(next)
	}
	if next.Omitted != nil {
		j.addOmission(next)
	}
	if next.Listed != nil {
		j.addListing(next)
	}
}

func (j *journal) addListing(next *record) {
	minReturnSize := next.Listed.computeMinReturnSize(next.Batch == nil)
	for number := next.Listed.FirstBatch; number <= j.getLastBatch(); number++ {
		batch := j.getBatch(number)
		batch.minReturnSize = max(batch.minReturnSize, minReturnSize)
	}
}

func (j *journal) getBatch(number int) *batchInfo { return &j.batches[number-j.batches[0].Number] }

// removeLapsedReturns requires that batch is booked. See record.NeedsOmission.
func (j *journal) removeLapsedReturns(batch *batchInfo) {
	for _, requestID := range batch.lateReturnIDs {
		if !batch.isOmitted[requestID] {
			delete(j.returnedAt, requestID)
		}
	}
}

func (j *journal) isRefused(family familyKey) bool { return j.refusedIDs[family] != "" }

func (j *journal) isReturned(requestID string) bool {
	_, isReturned := j.returnedAt[requestID]
	return isReturned
}

func (j *journal) addReturn(requestID string, source *record) {
	j.returnedAt[requestID] = *cmp.Or(source.Position, &logPosition{Time: source.Time})
	j.returnedIDs = append(j.returnedIDs, requestID)
}

func (j *journal) addOmission(next *record) {
	batch := j.getBatch(next.Omitted.Batch)
	if batch.isOmitted == nil {
		batch.isOmitted = map[string]bool{}
	}
	for _, requestID := range next.Omitted.RequestIDs {
		batch.isOmitted[requestID] = true
		if !j.isReturned(requestID) {
			j.addReturn(requestID, next)
			j.isReturnedByOmission[requestID] = true
		}
	}
}

func (j *journal) addBatch(next *record) {
	var previous digest
	var previousHash string
	batch := *next.Batch
	if len(j.batches) > 0 {
		previous, previousHash = j.digests[len(j.digests)-1], j.batches[j.getLastOrdinal()].historyHash
	} else {
		j.importedSoleKeys, j.bareIDSize = next.SoleKeys, *cmp.Or(next.BareIDSize, &batch.Size)
		j.lastBooked, j.hasVerifiedImport, j.hasChangedKeys = batch.Number, next.HistoryHash != "", next.HasChangedKeys
	}
	batch.historyHash = cmp.Or(next.HistoryHash, j.computeHistoryHash(previousHash, &batch, next.Refused))
	batch.committedAt, batch.checkedVoids, batch.earlierReturnCount = next.Time, j.voids, len(j.returnedIDs)
	if len(j.batches) > 0 && !j.hasQuorumOverride && j.firstCheckedAt.IsZero() && next.Keys == "" {
		j.firstCheckedAt = next.Time
	}
	j.batches, j.hasQuorumOverride = append(j.batches, batch), false
	j.digests = append(j.digests, sha256.Sum256(append(previous[:], next.Batch.SHA256...)))
}

// readJournal reads an earlier version as it is, since that has a subset of the fields.
func (l *Ledger) readJournal() (err error) {
	path := filepath.Join(l.directory, journalName)
	for format := (durable.Format{Magic: journalFormat.Magic, Version: 1}); format.Version <= journalFormat.Version; format.Version++ {
		if l.text, err = durable.ReadDocument(path, format); !errors.Is(err, durable.ErrUnsupportedVersion) {
			break
		}
	}
	if errors.Is(err, durable.ErrCorrupt) {
		return newDamagedError("%w", err)
	} else if err != nil {
		return err
	}
	for line := range bytes.Lines(l.text) {
		var next record
		if err := json.Unmarshal(line, &next, json.RejectUnknownMembers(true)); err != nil {
			return newDamagedError("journal: %w", err)
		}
		l.applyRecord(&next)
	}
	if len(l.batches) == 0 {
		return newDamagedError("journal has no import of earlier payments")
	}
	return nil
}

// commitRecords makes all records durable, or none.
func (l *Ledger) commitRecords(records ...record) error {
	if l.err != nil || len(records) == 0 {
		return l.err
	}
	text := slices.Clip(l.text)
	for i := range records {
		records[i].Time = l.getTime().UTC()
		line, err := json.Marshal(&records[i])
		if err != nil {
			return fmt.Errorf("encode a journal record: %w", err)
		}
		text = append(append(text, line...), '\n')
	}
	if err := durable.WriteDocument(filepath.Join(l.directory, journalName), journalFormat, text); err != nil {
		l.err = fmt.Errorf("write the journal: %w", err)
		return l.err
	}
	l.text = text
	for i := range records {
		l.applyRecord(&records[i])
	}
	return nil
}
