// Package bank decides which receipts a bank pays, and pays each payout once.
//
// A Ledger is a directory. Accept writes the payouts to pay to numbered batch files
// that never change, and the bank's payment system takes those in order:
//
//	ledger, err := bank.Open("ledger")
//	...
//	defer ledger.Close()
//	result, err := ledger.Accept(ctx, receipts, bank.AcceptOptions{LastBatch: lastBooked, HistoryHash: lastHash})
//	...
//	for _, batch := range result.Batches {
//		// Book batch.Path, and store batch.Number and ledger.GetHistoryHash(batch.Number),
//		// in one transaction.
//	}
//
// lastBooked and lastHash must come from the payment system, never from the ledger. They stop
// a ledger that was restored from an old backup, which would pay again.
package bank

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// ErrDamaged means that the ledger is damaged or rolled back. Paying from it could
// pay a payout twice.
var ErrDamaged = errors.New("the ledger is damaged or rolled back; restore a backup that has every batch that the payment system has taken, " +
	"or create a new ledger with `custody bank init --booked`")

func newDamagedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", fmt.Errorf(format, arguments...), ErrDamaged)
}

// Ledger is the record of one bank's payments. It locks its directory until Close,
// and is not safe for concurrent use.
type Ledger struct {
	directory string
	lock      io.Closer
	journal
	index index
	// err is the first failed write of the journal. It leaves the state on disk
	// unknown, so every later call fails.
	err error
	// isHistoryChecked means that the last CheckHistory has succeeded.
	isHistoryChecked bool

	// getTime, fetchState and openLog are the ledger's only inputs besides its files.
	getTime    func() time.Time
	fetchState fetchStateFunc
	openLog    func(*receipt.Policy, logclient.Options) (publicLog, error)
}

// Open opens the ledger in directory, and completes an interrupted commit. It never
// creates a ledger.
func Open(directory string) (*Ledger, error) {
	if !hasLedger(directory) {
		return nil, fmt.Errorf("%s has no ledger; check the path, or create one with `custody bank init`", directory)
	}
	l, err := lockLedger(directory)
	if err != nil {
		return nil, err
	}
	if err := l.loadFiles(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// hasLedger is also true for a ledger that has lost its journal.
func hasLedger(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, journalName))
	batches, _ := os.ReadDir(filepath.Join(directory, batchDirectoryName))
	runs, _ := os.ReadDir(filepath.Join(directory, indexDirectoryName))
	return !errors.Is(err, fs.ErrNotExist) || len(batches) > 0 || len(runs) > 0
}

func lockLedger(directory string) (*Ledger, error) {
	lock, err := durable.LockDirectory(directory)
	if err != nil {
		return nil, err
	}
	l := newLedger(directory)
	l.lock = lock
	return l, nil
}

func newLedger(directory string) *Ledger {
	return &Ledger{
		directory: directory,
		journal: journal{
			returnedAt: map[string]logPosition{}, refusedIDs: map[familyKey]string{}, hasPendingRefusal: map[familyKey]bool{},
			importedReplacements: map[familyKey][]string{}, isReturnedEarly: map[string]bool{}, isReturnedByOmission: map[string]bool{},
			hasLapsedReturn: map[string]bool{},
		},
		index:   index{directory: filepath.Join(directory, indexDirectoryName), chunkSize: defaultChunkSize},
		getTime: time.Now, fetchState: logclient.FetchCurrentState,
		openLog: func(policy *receipt.Policy, options logclient.Options) (publicLog, error) {
			client, err := logclient.New(policy, options)
			return logClient{client}, err
		},
	}
}

func (l *Ledger) loadFiles() error {
	// A killed process may have renamed the journal without making that durable.
	if err := durable.SyncDirectory(l.directory); err != nil {
		return err
	}
	if err := l.readJournal(); err != nil {
		return err
	}
	if err := l.publishBatch(); err != nil {
		return err
	}
	if err := l.checkBatchFiles(); err != nil {
		return err
	}
	return l.index.openRuns(l.digests)
}

// Close releases the ledger. Everything that a call has reported is already durable.
func (l *Ledger) Close() error {
	l.index.closeRuns()
	return l.lock.Close()
}

// Config describes a new ledger.
type Config struct {
	// Bank is the name that payouts for this bank have in executing_bank.
	Bank string
	// Policy is the trust policy of the current epoch or of an earlier one.
	Policy *receipt.Policy
	Keys   *KeyList
	// Paid has one line for each payout that the bank has already paid: its request ID or
	// its message. A replacement needs its message, which names its family. Paid must be
	// nil exactly if HasNoEarlierPayments is true.
	Paid                 io.Reader
	HasNoEarlierPayments bool
	// Booked and LastBatch are set together, for the successor of a lost ledger. Booked has the
	// lines of all batches up to LastBatch, the last one that the payment system has taken, in any order and with omitted payouts. The
	// lost ledger's import is in no batch, so Paid is the same as for that ledger.
	Booked    io.Reader
	LastBatch int
	// HistoryHash is that of LastBatch, from the payment system. Create verifies Paid, Booked, Refused and Keys against
	// it. A successor needs either the hash, or the statement HasNoHistoryHash, which the journal keeps.
	HistoryHash      string
	HasNoHistoryHash bool
	// Refused has the receipts of the refusals up to LastBatch. HasNoRefusals states that there are none,
	// and a successor without a HistoryHash needs one of the two.
	Refused       io.Reader
	HasNoRefusals bool
	// HasChangedKeys states that Keys is later than the key list that HistoryHash covers. The first run then lists an
	// empty batch, after which no backup with the earlier list runs.
	HasChangedKeys bool
	// HasVerbatimIDs states that no line of Paid has quotes or further fields around its ID.
	HasVerbatimIDs bool
	// IsFirstLedger states that the payment system has never booked a batch. Without it or Booked,
	// Paid may have only the messages of replacements, since others suggest a lost ledger's batches.
	IsFirstLedger bool
	// PaidPath is optional, and is the path of Paid. If that is another ledger's import, it is
	// compared with that ledger's journal.
	PaidPath string
}

// Create creates a ledger in directory, and returns the number of imported IDs. It
// refuses an existing ledger. A crash leaves no ledger or a complete one.
func Create(directory string, config Config) (importedCount int, err error) {
	return createWithClock(directory, &config, time.Now)
}

func (c *Config) checkStatements() error {
	switch {
	case c.Policy == nil || c.Keys == nil:
		return errors.New("a ledger needs a policy and a key list")
	case (c.Paid == nil) != c.HasNoEarlierPayments:
		return errors.New("a ledger needs either the request IDs that the bank has already paid, or the statement that there are none")
	case c.LastBatch < 0 || c.LastBatch > math.MaxInt32 || (c.Booked == nil) != (c.LastBatch == 0):
		return fmt.Errorf("the last booked batch is %d; the successor of a lost ledger needs both its number, from 1 to %d, and the booked lines", c.LastBatch, math.MaxInt32)
	case c.LastBatch == 0 && c.Refused != nil:
		return errors.New("--refused is only for the successor of a lost ledger; a first ledger records refusals with `custody bank refuse`")
	case c.Refused != nil && c.HasNoRefusals:
		return errors.New("--refused and --no-refusals contradict each other")
	case c.LastBatch > 0 && c.HasNoHistoryHash && c.Refused == nil && !c.HasNoRefusals:
		return errors.New("without a history hash, a successor cannot tell whether the lost ledger had refusals; pass the receipts of all of them with --refused, or state with --no-refusals that there are none")
	}
	return nil
}

func createWithClock(directory string, config *Config, getTime func() time.Time) (importedCount int, err error) {
	// Each run checks the marks.
	historyHash, marks, err := parseHistoryHash(config.LastBatch, config.HistoryHash, config.HasNoHistoryHash)
	if err := cmp.Or(config.checkStatements(), err); err != nil {
		return 0, err
	}
	// The hash shows that the lost ledger had the same sole periods.
	knownKeys := new(KeyList)
	if historyHash != nil && !config.HasChangedKeys {
		knownKeys = config.Keys
	}
	if err := config.Keys.checkOtherBanks(knownKeys); err != nil {
		return 0, err
	}
	// The cluster's policy has one witness for each party, so their order does not matter.
	findWitnesses := func(party protocol.PartyID) receipt.WitnessSet { return receipt.WitnessSet(0).With(int(party) - 1) }
	if err := cosign.CheckQuorums(config.Policy, config.Policy.Epoch, findWitnesses); err != nil {
		return 0, err
	}
	probe := receipt.Payout{RequestID: "r", KeyID: "k", Beneficiary: "b", Amount: receipt.Amount{Currency: receipt.Currency{'E', 'U', 'R'}, MinorUnits: 1}, ExecutingBank: config.Bank}
	if _, err := probe.BuildMessage(); err != nil || config.Bank == "" {
		return 0, fmt.Errorf("bank name is %q, expected a valid value of executing_bank", config.Bank)
	}
	if err := durable.CreateDirectory(directory); err != nil {
		return 0, err
	}
	l, err := lockLedger(directory)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	l.getTime = getTime
	if hasLedger(directory) {
		return 0, fmt.Errorf("%s already has a ledger, or other files under %s or %s", directory, batchDirectoryName, indexDirectoryName)
	}
	// Whoever created directory may not have made its name durable.
	if err := errors.Join(durable.CreateDirectory(filepath.Join(directory, batchDirectoryName)), durable.SyncDirectory(filepath.Join(directory, ".."))); err != nil {
		return 0, err
	}
	first, err := l.writeImport(config, historyHash)
	if err != nil {
		return 0, marks.addAdvice(err)
	}
	first.Bank, first.Policy = config.Bank, string(config.Policy.Text)
	if err := l.commitRecords(first); err != nil {
		return 0, err
	}
	if err = l.index.openRuns(l.digests); err == nil {
		err = l.updateIndex()
	}
	if err != nil {
		return first.Batch.Count, fmt.Errorf("the ledger is created, but its index is not; the next command builds it: %w", err)
	}
	return first.Batch.Count, nil
}

// GetLastBatch returns the number of the last batch that the ledger has written or succeeded, or 0. It is no
// source for AcceptOptions.LastBatch.
func (l *Ledger) GetLastBatch() int { return l.getLastBatch() }

// digest identifies the content of a batch file, or of all up to one.
type digest [sha256.Size]byte
