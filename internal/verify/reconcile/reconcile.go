// Package reconcile compares files of receipts and the intended payouts with a range of the public log.
package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"math/big"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/platform/process"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/receiptfile"
	"github.com/purlane/custody/receipt"
)

// Options selects the entries and the receipts to compare.
type Options struct {
	Selection
	// KeyIDs and SubmitterID restrict both sides, unless they are empty. KeyIDs may have PREFIX*.
	KeyIDs      []string
	SubmitterID string
	// FollowsChains reads only the entries of KeyIDs, if that is cheaper than a scan of the range. It is off by default,
	// because three parties must then be trusted that none is missing. See journal/readers-without-history.md.
	FollowsChains bool
	// ReceiptPaths are files or pipes, each of which is read once.
	ReceiptPaths []string
	// FindExpected is optional. It returns the message that was intended for the
	// request ID, or nil. An *InvalidRowError makes that ID's entry a difference.
	FindExpected func(requestID string) ([]byte, error)
	// NormalizeMessage is optional. It gives a logged message the form of FindExpected's results.
	NormalizeMessage func(message []byte) []byte
	// Voids makes each entry that it covers a difference.
	Voids governance.Voids
	// MinSize is a size that the log is known to have. No cached checkpoint ends the range below it.
	MinSize uint64
}

// InvalidRowError means that the only expected row with a request ID has no message.
type InvalidRowError struct{ Cause error }

func (e *InvalidRowError) Error() string { return e.Cause.Error() }

const maxOpenLookups = 16

// checkNames refuses a key, namespace or submitter that the log does not have. It would select
// nothing on either side, and the comparison would succeed.
func (o *Options) checkNames(ctx context.Context, client *logclient.Client, checkpoint receipt.Checkpoint) error {
	if o.SubmitterID != "" {
		state, err := client.FetchPublicState(ctx, checkpoint)
		if err != nil {
			return fmt.Errorf("read the submitters of the log: %w", err)
		}
		if !slices.ContainsFunc(state.Listing.Submitters, func(listed governance.ListedSubmitter) bool { return listed.ID == o.SubmitterID }) {
			return fmt.Errorf("submitter %q does not exist", o.SubmitterID)
		}
	}
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxOpenLookups)
	for _, name := range o.KeyIDs {
		lookups.Go(func() error { return client.ProveKeyName(ctx, name) })
	}
	return lookups.Wait()
}

type totalKey struct {
	keyID    string
	currency receipt.Currency // zero for opaque messages
}

type runningTotal struct {
	count      uint64
	minorUnits big.Int
}

// comparison keeps one bit for each receipt in the range, and a total for each
// key and currency.
type comparison struct {
	log              *logRange
	keys             protocol.KeySet
	submitterID      string
	findExpected     func(requestID string) ([]byte, error)
	normalizeMessage func(message []byte) []byte
	voids            governance.Voids
	report           Report
	summary          Summary
	hasReceipt       receiptfile.IndexSet
	totals           map[totalKey]*runningTotal
	// withoutInstruction has, by index, the difference of each expected payout whose receipts so far lack the instruction.
	withoutInstruction map[uint64]*Difference
	// checksum adds the hashes of the receipts' entries and subtracts those of the
	// log's entries at the same indexes.
	checksum uint64
	seed     maphash.Seed
}

// Run verifies the receipts and the selected entries, and writes to report each
// difference and then the summary.
func Run(ctx context.Context, client *logclient.Client, options Options, report Report) (*Summary, error) {
	log, err := openRange(ctx, client, options.Selection)
	if err != nil {
		return nil, err
	}
	if err := log.extendToSize(ctx, options.MinSize); err != nil {
		return nil, err
	}
	if err := options.checkNames(ctx, client, log.checkpoint); err != nil {
		return nil, err
	}
	c := &comparison{
		log: log, keys: protocol.NewKeySet(options.KeyIDs), submitterID: options.SubmitterID, findExpected: options.FindExpected, voids: options.Voids, report: report,
		normalizeMessage: options.NormalizeMessage, summary: Summary{HasExpected: options.FindExpected != nil, Totals: []Total{}},
		hasReceipt: receiptfile.IndexSet{}, totals: map[totalKey]*runningTotal{}, withoutInstruction: map[uint64]*Difference{}, seed: maphash.MakeSeed(),
	}
	verifier := logclient.NewFollowingVerifier(ctx, client.GetPolicy())
	for _, path := range options.ReceiptPaths {
		if err := c.readReceipts(ctx, verifier, path); err != nil {
			return nil, fmt.Errorf("read receipts from %s: %w", path, err)
		}
	}
	for _, index := range slices.Sorted(maps.Keys(c.withoutInstruction)) {
		if err := c.reportDifferentPayout(c.withoutInstruction[index]); err != nil {
			return nil, err
		}
	}
	c.summary.Range = log.Range
	var followedNames []string
	if options.FollowsChains {
		followedNames = options.KeyIDs
	} else {
		c.summary.CancellationCount = new(uint64)
	}
	if err := log.visitEntries(ctx, followedNames, c.addEntry); err != nil {
		return nil, err
	}
	if c.checksum != 0 {
		return nil, errors.New("the log has forked: a valid receipt has another entry than the log has at its index; keep the receipts, and run custody monitor")
	}
	for _, key := range slices.SortedFunc(maps.Keys(c.totals), func(a, b totalKey) int {
		return cmp.Or(cmp.Compare(a.keyID, b.keyID), cmp.Compare(a.currency.String(), b.currency.String()))
	}) {
		total := Total{KeyID: key.keyID, Count: c.totals[key].count}
		if key.currency != (receipt.Currency{}) {
			total.Currency, total.Amount = key.currency.String(), key.currency.FormatSum(&c.totals[key].minorUnits)
		}
		c.summary.Totals = append(c.summary.Totals, total)
	}
	return &c.summary, report.writeSummary(&c.summary)
}

func (c *comparison) isSelected(keyID, submitterID []byte) bool {
	return (c.keys.IsEmpty() || c.keys.Contains(keyID)) && (c.submitterID == "" || c.submitterID == string(submitterID))
}

func (c *comparison) readReceipts(ctx context.Context, verifier *receipt.Verifier, path string) error {
	file, err := process.OpenInput(ctx, path)
	if err != nil {
		return err
	}
	defer file.Close()
	return receiptfile.VerifyLines(ctx, verifier, file, func(line *receiptfile.Line) error {
		switch {
		case line.Err != nil:
			if c.summary.InvalidCount == 0 {
				if err := logclient.ConfirmEpoch(ctx, c.log.client.GetPolicy(), logclient.Options{}); err != nil {
					return fmt.Errorf("line %d: %w; the policy may be outdated, so repeat the command: %w", line.Number, line.Err, err)
				}
			}
			c.summary.InvalidCount++
			return c.report.writeDifference(&Difference{Kind: kindInvalid, Detail: fmt.Sprintf("%s: line %d: %v", path, line.Number, line.Err)})
		case line.Cancellation != nil:
			return nil
		}
		if err := c.log.extendToSize(ctx, line.Receipt.Proof.Index+1); err != nil {
			return err
		}
		return c.addReceipt(&line.Receipt)
	})
}

func (c *comparison) addReceipt(r *receipt.Receipt) error {
	entry, err := receipt.ParseRequestEntry(r.Entry)
	if err != nil {
		return err
	}
	amount, isPayout, err := receipt.CheckMessage(r.Message, entry.RequestID, entry.KeyID)
	switch index := r.Proof.Index; {
	case err != nil:
		return err
	case !c.isSelected(entry.KeyID, entry.SubmitterID):
		c.summary.ExcludedCount++
	case index < c.log.From || index >= c.log.To:
		c.summary.OutsideCount++
		difference := describeEntry(kindOutside, index, &entry)
		if isPayout {
			difference.Currency, difference.Amount = amount.Currency.String(), amount.FormatDecimal()
		}
		return c.report.writeDifference(difference)
	case !c.hasReceipt.AddIndex(index):
		c.summary.RepeatedCount++
		if c.withoutInstruction[index] != nil {
			delete(c.withoutInstruction, index)
			return c.compareMessage(r, &entry)
		}
	default:
		c.checksum += maphash.Bytes(c.seed, r.Entry)
		key := totalKey{r.KeyID, amount.Currency}
		total := c.totals[key]
		if total == nil {
			total = new(runningTotal)
			c.totals[key] = total
		}
		total.count++
		total.minorUnits.Add(&total.minorUnits, new(big.Int).SetUint64(amount.MinorUnits))
		return c.compareMessage(r, &entry)
	}
	return nil
}

// compareMessage reports a receipt whose message is not the intended one. addEntry
// reports an ID that was not intended at all.
func (c *comparison) compareMessage(r *receipt.Receipt, entry *receipt.RequestEntry) error {
	if c.findExpected == nil {
		return nil
	}
	expected, err := c.findExpected(r.RequestID)
	if _, isInvalidRow := errors.AsType[*InvalidRowError](err); isInvalidRow {
		return nil // checkIntended reports it.
	}
	logged := r.BuildRecord()
	if err != nil || expected == nil || bytes.Equal(expected, logged) {
		return err
	}
	if c.normalizeMessage != nil {
		logged = c.normalizeMessage(logged)
	}
	if bytes.Equal(expected, logged) {
		return nil
	}
	difference := describeEntry(kindDifferent, r.Proof.Index, entry)
	difference.Detail = receipt.DescribeDifference(expected, logged)
	if r.LacksInstruction() {
		c.withoutInstruction[r.Proof.Index] = difference // A later line may have the whole receipt.
		return nil
	}
	return c.reportDifferentPayout(difference)
}

func (c *comparison) reportDifferentPayout(difference *Difference) error {
	c.summary.DifferentCount++
	return c.report.writeDifference(difference)
}

// checkIntended reports an entry whose ID was not intended, or has only an invalid row.
func (c *comparison) checkIntended(index uint64, entry *receipt.RequestEntry) (isIntended bool, err error) {
	if c.findExpected == nil {
		return false, nil
	}
	expected, err := c.findExpected(string(entry.RequestID))
	if invalidRow, isInvalidRow := errors.AsType[*InvalidRowError](err); isInvalidRow {
		c.summary.InvalidRowCount++
		difference := describeEntry(kindInvalidRow, index, entry)
		difference.Detail = invalidRow.Error()
		return false, c.report.writeDifference(difference)
	}
	if err != nil || expected != nil {
		return expected != nil, err
	}
	c.summary.UnexpectedCount++
	return false, c.report.writeDifference(describeEntry(kindUnexpected, index, entry))
}

func (c *comparison) addEntry(index uint64, data []byte) error {
	entryType, _, err := receipt.ParseEntryHeader(data)
	if entryType == receipt.TypeCancellation {
		entry, err := receipt.ParseCancellationEntry(data)
		if c.summary.CancellationCount != nil && c.isSelected(entry.KeyID, entry.SubmitterID) {
			*c.summary.CancellationCount++
		}
		return err
	}
	if entryType != receipt.TypeRequest {
		return err
	}
	entry, err := receipt.ParseRequestEntry(data)
	if err != nil || !c.isSelected(entry.KeyID, entry.SubmitterID) {
		return err
	}
	c.summary.RequestCount++
	isIntended, err := c.checkIntended(index, &entry)
	if err != nil {
		return err
	}
	if void := c.voids.FindVoid(&entry); void != nil {
		c.summary.VoidCount++
		difference := describeEntry(kindVoid, index, &entry)
		difference.Detail = void.String()
		if isIntended && !c.hasReceipt.Contains(index) {
			// The ID alone does not make the payout the user's, and a thief's needs another reissue.
			difference.Kind = kindUncomparedVoid
			difference.Detail += "; its message may be a thief's, so run `custody cancel --expected` before you reissue it"
		}
		if err := c.report.writeDifference(difference); err != nil {
			return err
		}
	}
	if c.hasReceipt.Contains(index) {
		c.checksum -= maphash.Bytes(c.seed, data)
		return nil
	}
	c.summary.MissingCount++
	return c.report.writeDifference(describeEntry(kindMissing, index, &entry))
}

func describeEntry(kind string, index uint64, entry *receipt.RequestEntry) *Difference {
	return &Difference{Kind: kind, Index: index, Time: time.UnixMilli(int64(entry.TimestampMS)).UTC().Format(time.RFC3339),
		KeyID: string(entry.KeyID), RequestID: string(entry.RequestID), SubmitterID: string(entry.SubmitterID)}
}
