package bank

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/purlane/custody/internal/platform/durable/durabletest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestOnlyCreateMakesLedger(t *testing.T) {
	b := &testBank{newService(t), t, filepath.Join(t.TempDir(), "ledger")}
	for _, directory := range []string{b.directory, filepath.Dir(b.directory)} {
		_, err := Open(directory)
		assert.CheckErrorText(t, err, "has no ledger")
	}
	if files := assert.RequireValue(os.ReadDir(filepath.Dir(b.directory))); len(files) != 0 {
		t.Fatalf("Open created %v", files)
	}
	_, err := Create(b.directory, Config{Bank: ownBank, Policy: b.Policy, Keys: parseKeys(ownKeys)})
	assert.CheckErrorText(t, err, "already paid, or the statement")
	assert.CheckErrorText(t, b.createLedger(" "+ownBank, ownKeys), "bank name")
	assert.CheckErrorText(t, b.createLedger(ownBank, ownKeys, ""), "the file is empty")
	assert.CheckErrorText(t, b.createLedger(ownBank, ownKeys, "a", "b\t12.50"), "line 2")
	assert.CheckErrorText(t, b.createLedger(ownBank, ownKeys, "request_id", `"a"`, `"b"`), "has quotes")
	assert.CheckErrorText(t, b.createLedger(ownBank, ownKeys, `{"request_id":"a"}`), "line 1")
	assert.RequireNoError(t, b.createLedger(ownBank, ownKeys, "a,1", "b", "c;2"))
	assert.CheckErrorText(t, b.createLedger(ownBank, ownKeys), "already has a ledger")

	b.checkOutcome(b.signPayout("d"), accepted)
	assert.RequireNoError(t, os.Remove(filepath.Join(b.directory, journalName)))
	assert.CheckErrorText(t, b.createLedger(ownBank, ownKeys), "already has a ledger")
}

func TestSecondRunIsLockedOut(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	assert.RequireNoError(t, b.useLedger(func(*Ledger) error {
		_, _, err := b.acceptFile(0, formatReceipts(b.signPayout("a")))
		assert.CheckErrorText(t, err, "another process")
		return nil
	}))
	b.checkPaidIDs("")
}

func (b *testBank) copyLedger() *testBank {
	copied := &testBank{b.service, b.t, filepath.Join(b.t.TempDir(), "ledger")}
	assert.RequireNoError(b.t, os.CopyFS(copied.directory, os.DirFS(b.directory)))
	return copied
}

func TestRolledBackLedgerRefusesToRun(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	b.checkOutcome(b.signPayout("a"), accepted)
	backup, second := b.copyLedger(), b.signPayout("b")
	b.checkOutcome(second, accepted)
	if _, result, err := b.acceptFile(1, nil); err != nil || len(result.Batches) != 1 || result.Batches[0] != (Batch{2, filepath.Join(b.directory, "batches", "2.jsonl"), 1}) {
		t.Fatalf("result is %+v and the error is %v, expected batch 2", result, err)
	}
	if _, _, err := backup.acceptFile(2, formatReceipts(second)); !errors.Is(err, ErrDamaged) {
		t.Errorf("error of a restored backup is %v, expected ErrDamaged", err)
	}
	backup.checkPaidIDs("a")

	// Only the journal is restored, and then the batch files too, but not the index.
	assert.RequireNoError(t, os.Rename(filepath.Join(backup.directory, journalName), filepath.Join(b.directory, journalName)))
	_, _, err := b.acceptFile(0, formatReceipts(second))
	assert.CheckErrorText(t, err, "batch 2 exists")
	assert.RequireNoError(t, os.Remove(filepath.Join(b.directory, "batches", "2.jsonl")))
	_, _, err = b.acceptFile(0, formatReceipts(second))
	assert.CheckErrorText(t, err, "the index has batch 2")
}

// Damage to the index is repaired. Any other damage stops the ledger.
func TestDamagedFileNeverCausesSecondPayment(t *testing.T) {
	original := newService(t).createBank(t, ownBank, ownKeys, "imported")
	unpaid := original.signPayout("unpaid")
	receipts := []*receipt.Receipt{original.signPayout("imported"), original.signPayout("a"), original.signReplacement("r", unpaid), unpaid}
	original.checkOutcomes(receipts[:2], earlier, accepted)
	original.checkOutcomes(receipts[2:], accepted, `payout "r"`)
	var names []string
	assert.RequireNoError(t, fs.WalkDir(os.DirFS(original.directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	}))
	if len(names) != 5 {
		t.Fatalf("files are %q, expected the journal, the import, two batches and one run", names)
	}
	flipBit := func(getOffset func(size int) int) func([]byte) []byte {
		return func(data []byte) []byte {
			data[getOffset(len(data))] ^= 1
			return data
		}
	}
	for _, name := range names {
		for kind, damage := range map[string]func([]byte) []byte{
			"removed":   func([]byte) []byte { return nil },
			"empty":     func(data []byte) []byte { return data[:0] },
			"truncated": func(data []byte) []byte { return data[:len(data)-1] },
			"extended":  func(data []byte) []byte { return append(data, '\n') },
			"first bit": flipBit(func(int) int { return 0 }),
			"inner bit": flipBit(func(size int) int { return size / 2 }),
			"last bit":  flipBit(func(size int) int { return size - 1 }),
		} {
			b := original.copyLedger()
			path := filepath.Join(b.directory, name)
			if data := damage(assert.RequireValue(os.ReadFile(path))); data == nil {
				assert.RequireNoError(t, os.Remove(path))
			} else {
				assert.RequireNoError(t, os.WriteFile(path, data, 0o600))
			}
			_, _, err := b.acceptFile(2, formatReceipts(receipts...))
			if strings.HasPrefix(name, indexDirectoryName) {
				b.checkOutcomes(receipts, earlier, earlier, earlier, `payout "r"`)
				b.checkPaidIDs("a r")
			} else if !errors.Is(err, ErrDamaged) {
				t.Errorf("%s, %s: error is %v, expected ErrDamaged", name, kind, err)
			}
		}
	}
}

// scenario is a sequence of commands, each of which may be repeated after a crash.
type scenario struct {
	steps []func(*testBank) error
	// paidIDs[n] is the content of the batches after n steps.
	paidIDs []string
}

func newScenario(s *service) *scenario {
	first, second, third := s.signPayout("a"), s.signPayout("b"), s.signPayout("c", setKey("key-7"))
	returnSize, earlierLog := uint64(len(s.leaves)), s.forkLog()
	replacement, refused := s.signReplacement("r", first), s.signPayout("refused")
	acceptReceipts := func(receipts ...*receipt.Receipt) func(*testBank) error {
		return func(b *testBank) error {
			_, _, err := b.acceptFile(allBooked, formatReceipts(receipts...))
			return err
		}
	}
	return &scenario{
		steps: []func(*testBank) error{
			func(b *testBank) error {
				if hasLedger(b.directory) {
					return nil
				}
				return b.createLedger(ownBank, ownKeys, "imported")
			},
			// This step precedes the return, and so the replacement.
			func(b *testBank) error { return acceptReceipts(first, third)(&testBank{earlierLog, b.t, b.directory}) },
			func(b *testBank) error { return b.setKeys("key-{0..9}") },
			func(b *testBank) error {
				_, err := b.returnWithOptions(0, ReturnOptions{LogSize: returnSize}, "a")
				return err
			},
			func(b *testBank) error {
				_, err := b.recordRefusals(allBooked, refused)
				return err
			},
			acceptReceipts(first, second, refused, third, replacement, second),
		},
		paidIDs: []string{"", "", "a", "a", "a", "a", "a b c r"},
	}
}

// runSteps returns the number of steps that have succeeded.
func (s *scenario) runSteps(b *testBank, first int) (int, error) {
	for step := first; step < len(s.steps); step++ {
		if err := s.steps[step](b); err != nil {
			return step, err
		}
	}
	return len(s.steps), nil
}

// Seeds 0 and 1 lose all unsynced writes, and the others random ones. With an odd seed the
// first crash is a kill, and the power is lost during the run after it.
func TestCrashAtEverySyncLosesAndRepeatsNothing(t *testing.T) {
	s := newService(t)
	commands := newScenario(s)
	for syncCount, isComplete := 0, false; !isComplete; syncCount++ {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(syncCount, "/", seed), func(t *testing.T) {
				disk := durabletest.NewDisk(t, seed)
				b := &testBank{s, t, filepath.Join(disk.Directory, "ledger")}
				disk.CutPowerAfter(syncCount)
				doneCount, err := commands.runSteps(b, 0)
				isComplete = !disk.IsPowerLost()
				if isComplete && err != nil {
					t.Fatal(err)
				}
				visibleIDs := b.listPaidIDs()
				if seed%2 == 1 {
					disk.RestorePower()
					disk.CutPowerAfter(2 + int(seed/2)*syncCount%7)
					doneCount, _ = commands.runSteps(b, doneCount)
					visibleIDs = b.listPaidIDs()
				}
				disk.Restart([]durabletest.Loss{durabletest.LoseAllWrites, durabletest.LoseRandomWrites}[seed/2])
				if ids := b.listPaidIDs(); !strings.HasPrefix(ids, commands.paidIDs[doneCount]) {
					t.Fatalf("the batches have %q after %d steps", ids, doneCount)
				}
				if doneCount > 0 {
					assert.RequireNoError(t, b.useLedger(func(*Ledger) error { return nil }))
				}
				// The payment system may have taken any batch that it could see.
				if ids := b.listPaidIDs(); !strings.HasPrefix(ids, visibleIDs) {
					t.Fatalf("the batches have %q after the recovery, and had %q before the power loss", ids, visibleIDs)
				}
				assert.RequireValue(commands.runSteps(b, doneCount))
				assert.RequireValue(commands.runSteps(b, 1))
				b.checkPaidIDs("a b c r")
			})
		}
	}
}

const fullDiskVariable = "CUSTODY_TEST_FULL_DISK"

// The limit on file sizes holds for a whole process, so the test runs in a child.
func TestFullDiskLosesAndRepeatsNothing(t *testing.T) {
	if os.Getenv(fullDiskVariable) == "" {
		command := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		command.Env = append(os.Environ(), fullDiskVariable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	original := newService(t).createBank(t, ownBank, ownKeys)
	text := formatReceipts(original.signPayout("a"), original.signPayout("b"))
	var unlimited syscall.Rlimit
	assert.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &unlimited))
	// The limits fail the batch, the journal and the index.
	for maxSize, expectedIDs := range map[uint64]string{100: "", 1000: "", 5000: "a b"} {
		b := original.copyLedger()
		assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxSize, Max: unlimited.Max}))
		_, result, err := b.acceptFile(0, text)
		assert.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &unlimited))
		if err == nil && expectedIDs != "" {
			err = result.IndexErr
		}
		if !errors.Is(err, syscall.EFBIG) {
			t.Fatalf("limit %d: error is %v, expected EFBIG", maxSize, err)
		}
		b.checkPaidIDs(expectedIDs)
		if _, result, err := b.acceptFile(0, text); err != nil || len(result.Batches) != 1 {
			t.Fatalf("limit %d: result of the next run is %+v and its error is %v, expected one batch", maxSize, result, err)
		}
		b.checkPaidIDs("a b")
	}
}

func TestInterruptedRunAcceptsNothing(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	ctx, cancel := context.WithCancel(t.Context())
	text := bytes.Repeat(formatReceipts(b.signPayout("a")), 50_000)
	err := b.useLedger(func(ledger *Ledger) error {
		_, err := ledger.Accept(ctx, bytes.NewReader(text), AcceptOptions{ReportDecision: func(Decision) { cancel() }})
		return err
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected context.Canceled", err)
	}
	b.checkPaidIDs("")
}

// cancellingReader ends its context at the end of its input, as a signal to a pipeline does.
type cancellingReader struct{ cancel context.CancelFunc }

func (r cancellingReader) Read([]byte) (int, error) {
	r.cancel()
	return 0, io.EOF
}

func TestRunInterruptedAtEndOfInputAcceptsNothing(t *testing.T) {
	b := newService(t).createBank(t, ownBank, ownKeys)
	ctx, cancel := context.WithCancel(t.Context())
	input := io.MultiReader(bytes.NewReader(formatReceipts(b.signPayout("a"))), cancellingReader{cancel})
	err := b.useLedger(func(ledger *Ledger) error {
		_, err := ledger.Accept(ctx, input, AcceptOptions{})
		return err
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected context.Canceled", err)
	}
	b.checkPaidIDs("")
}
