package largelog

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/dev/loadgen"
	"github.com/purlane/custody/internal/operator/setup"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/s3server"
	"github.com/purlane/custody/test/suite"
)

const (
	// deletedRequestCount of the generated requests are certain to be in the first segment of chunks.
	deletedRequestCount = 1_000_000
	// directoryParty archives to a directory, and the others to the S3 server.
	directoryParty protocol.PartyID = 4
)

var freshRate = flag.Float64("fresh-rate", 2000, "payouts a second in BenchmarkFreshPayoutsBesideOldRetries")

// agedHistory is a running cluster whose first segment of entries is three days old, and is only in the archives.
type agedHistory struct {
	longHistory
	s3               *s3server.Server
	archiveDirectory string
}

// configureArchive is a devnet.Options.EditParty.
func (h *agedHistory) configureArchive(plan *devnet.PartyPlan) error {
	plan.Replica.Archive = &config.ArchiveFile{URL: h.archiveDirectory, LocalRetention: "48h", MaxMbit: 10_000}
	if plan.ID == directoryParty {
		return nil
	}
	archive := plan.Replica.Archive
	archive.URL, archive.Endpoint, archive.CredentialsFile = fmt.Sprintf("s3://%s/%s", s3server.Bucket, plan.ID), h.s3.Endpoint.String(), "s3-credentials.toml"
	credentials := fmt.Appendf(nil, "access_key_id = %q\nsecret_access_key = %q\n", s3server.AccessKeyID, s3server.SecretAccessKey)
	return os.WriteFile(filepath.Join(plan.Directory, archive.CredentialsFile), credentials, 0o600)
}

func startAgedHistory(t testing.TB, roundTrip time.Duration) *agedHistory {
	h := &agedHistory{s3: s3server.Start(t), archiveDirectory: t.TempDir()}
	h.Workload = Workload{KeyCount: cluster.KeyCount}
	options := devnet.Options{Directory: t.TempDir(), BasePort: cluster.ReservePorts(t), KeyCount: cluster.KeyCount, RoundTrip: roundTrip, EditParty: h.configureArchive}
	cluster.CreateAged(t, options, 72*time.Hour)
	assert.RequireNoError(t, ExtendLog(t.Context(), options.Directory, Options{
		Workload: h.Workload, RequestCount: 1 << 20, RequestsPerEnvelope: 2048, EnvelopesPerBlock: 2,
		EmptyBlockCount: (storage.RetainedSnapshotCount + 1) * storage.SnapshotBlockInterval,
	}))
	h.Cluster = cluster.Start(t, options)
	for _, id := range protocol.AllParties.ListMembers() {
		cluster.NewCommand(t, "store", "init-archive", "--config", setup.GetConfigPath(h.GetParty(id).Directory, "replica")).RequireSuccess(t)
	}
	// A party holds the chunk of a retry once the segment is leaving. It would delete the file 65,536 blocks later.
	for _, id := range protocol.AllParties.ListMembers() {
		directory := storage.GetDirectory(h.GetParty(id).DataDirectory)
		cluster.WaitUntil(t, "a held chunk at "+id.String(), func() error {
			h.requireRetry(t, 0)
			_, err := os.Stat(filepath.Join(directory, "held"))
			return err
		})
		assert.RequireNoError(t, os.Remove(filepath.Join(directory, "log", "level-0", "00000000.segment")))
	}
	return h
}

func (h *agedHistory) requireRetry(t testing.TB, number uint64) {
	request, salt := h.BuildRequest(number)
	if signed := h.Sign(t, request); !bytes.Equal(signed.Salt, salt[:]) {
		t.Fatalf("the retry of request %d has salt %x, expected the logged %x", number, signed.Salt, salt)
	}
}

// setDirectoryAvailable moves the archive of directoryParty away, or back.
func (h *agedHistory) setDirectoryAvailable(t testing.TB, isAvailable bool) {
	source, destination := h.archiveDirectory, h.archiveDirectory+"-away"
	if isAvailable {
		source, destination = destination, source
	}
	assert.RequireNoError(t, os.Rename(source, destination))
}

// signMixedBatch sends fresh requests, which must get receipts, together with retries from 100 chunks that no party has read.
func (h *agedHistory) signMixedBatch(t *testing.T, firstNumber uint64) (oldResults []client.Result) {
	var requests []client.Request
	for i := range uint64(100) {
		old, _ := h.BuildRequest(firstNumber + 100*i)
		requests = append(requests, cluster.NewRequest(0), old)
	}
	for position, result := range assert.RequireValue(h.Client.SignBatch(t.Context(), requests)) {
		if position%2 == 1 {
			oldResults = append(oldResults, result)
		} else if result.Err != nil {
			t.Fatalf("fresh request %d has error %v", position, result.Err)
		}
		if result.Err == nil {
			h.CheckReceipt(t, requests[position], result.Receipt)
		}
	}
	return oldResults
}

func (h *agedHistory) requireOldReceipts(t *testing.T, firstNumber uint64) {
	for i, result := range h.signMixedBatch(t, firstNumber) {
		if result.Err != nil || result.Receipt.Proof.Index >= 1<<20 {
			t.Fatalf("retry %d has the result %+v, expected the receipt of an old entry", i, result)
		}
	}
	h.requireRetryAndConflict(t, firstNumber+50)
}

// The steps share one cluster.
func TestOldEntries(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	h := startAgedHistory(t, 0)
	_ = t.Run("all archives answer", func(t *testing.T) { h.requireOldReceipts(t, 100_000) }) &&
		t.Run("six archives hang", func(t *testing.T) {
			h.s3.Pause(t)
			h.requireOldReceipts(t, 200_000)
		}) &&
		t.Run("no archive answers", func(t *testing.T) {
			h.setDirectoryAvailable(t, false)
			for i, result := range h.signMixedBatch(t, 300_000) {
				if result.Err == nil || result.Err.Code != client.CodeUnavailable {
					t.Fatalf("retry %d has the result %+v, expected unavailable", i, result)
				}
			}
		}) &&
		t.Run("a replay needs no archive", func(t *testing.T) {
			h.KillParties(protocol.AllParties)
			h.StartParties(t, protocol.AllParties)
			h.requireRetry(t, 200_000)
		}) &&
		t.Run("one archive returns while two parties are down", func(t *testing.T) {
			h.setDirectoryAvailable(t, true)
			h.KillParties(protocol.NewPartySet(6, 7))
			h.Sign(t, cluster.NewRequest(0))
			h.requireOldReceipts(t, 400_000)
		})
	h.s3.Resume(t)
}

// sendOldRetries sends rate single retries a second through the gateway, and returns the number of receipts and errors.
func (h *agedHistory) sendOldRetries(b *testing.B, rate int, duration time.Duration) (receiptCount, errorCount int64) {
	var calls sync.WaitGroup
	var receipts, failures atomic.Int64
	for start, i := time.Now(), 0; i < rate*int(duration.Seconds()); i++ {
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(rate))))
		calls.Go(func() {
			request, _ := h.BuildRequest(rand.Uint64N(deletedRequestCount))
			if _, err := h.Client.Sign(b.Context(), request); err == nil {
				receipts.Add(1)
			} else {
				failures.Add(1)
			}
		})
	}
	calls.Wait()
	return receipts.Load(), failures.Load()
}

// BenchmarkFreshPayoutsBesideOldRetries measures fresh payouts at a round trip of 30 ms. They go through the gateway, whose
// envelopes they share with 50 scattered old retries a second, or through another client. Run it with -benchtime 1x.
func BenchmarkFreshPayoutsBesideOldRetries(b *testing.B) {
	const duration, retryRate = 10 * time.Second, 50
	h := startAgedHistory(b, 30*time.Millisecond)
	other := h.NewClient(b, nil)
	cluster.WaitUntil(b, "the other client", other.CheckReady)
	measure := func(name string, rate int) {
		var workers sync.WaitGroup
		var receiptCount, errorCount int64
		workers.Go(func() { receiptCount, errorCount = h.sendOldRetries(b, rate, duration) })
		var reports [2]*loadgen.Report
		var errs [2]error
		for i, target := range []loadgen.Target{h.Client, other} {
			workers.Go(func() {
				reports[i], errs[i] = loadgen.Run(b.Context(), loadgen.Options{
					Target: target, Rate: *freshRate / 2, Duration: duration, BatchSize: 5, SendsPayouts: true, KeyIDs: []string{devnet.GetKeyID(0), devnet.GetKeyID(1)},
				})
			})
		}
		workers.Wait()
		assert.RequireNoError(b, errors.Join(errs[:]...))
		fmt.Printf("%s: same gateway p50 %s, p99 %s, %d misses; other client p50 %s, p99 %s, %d misses; %d old receipts, %d old errors\n", name,
			reports[0].P50, reports[0].P99, reports[0].MissCount, reports[1].P50, reports[1].P99, reports[1].MissCount, receiptCount, errorCount)
	}
	measure("warm-up", 0)
	for range 3 {
		measure("no old retries", 0)
		measure("healthy archives", retryRate)
		h.s3.Pause(b)
		h.setDirectoryAvailable(b, false)
		measure("no archive answers", retryRate)
		h.s3.Resume(b)
		h.setDirectoryAvailable(b, true)
		time.Sleep(protocol.DefaultEnvelopeLifetime / 3)
	}
}
