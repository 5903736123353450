package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/operator/storecheck"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/largelog"
	"github.com/purlane/custody/test/s3server"
	"github.com/purlane/custody/test/suite"
)

const (
	// segmentEntryCount entries fill one segment of chunks.
	segmentEntryCount = 16 * storage.SegmentSize
	firstChunksPath   = "log/level-0/00000000.segment"
)

type s3Cluster struct {
	archivingCluster
	options devnet.Options
	server  *s3server.Server
	// checksLatency adds the limits of wall-clock time, which hold only on an idle machine.
	checksLatency bool
}

// The replicas are the production binary, with its real segment sizes and the lowest local_retention. The
// history is three days old. The steps share one cluster, and each depends on the earlier ones.
func TestOldDataInS3(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	for _, step := range startOldCluster(t).listSteps() {
		if !t.Run(step.name, func(t *testing.T) { step.check(t) }) {
			return
		}
	}
}

// BenchmarkOldDataInS3 is TestOldDataInS3 with checksLatency.
func BenchmarkOldDataInS3(b *testing.B) {
	for b.Loop() {
		c := startOldCluster(b)
		c.checksLatency = true
		for _, step := range c.listSteps() {
			step.check(b)
		}
	}
}

type step struct {
	name  string
	check func(testing.TB)
}

func (c *s3Cluster) listSteps() []step {
	return []step{
		{"reads", c.checkReads},
		// These two steps need entries that no party has cached, so they precede the audit in checkSlowBucket.
		{"paused bucket", c.checkPausedBucket},
		{"lost object", c.checkLostObject},
		{"slow bucket", c.checkSlowBucket},
		{"rebuilt party", c.checkRebuiltParty},
	}
}

// startOldCluster returns a cluster that has its first segments only in the bucket.
func startOldCluster(t testing.TB) *s3Cluster {
	c := &s3Cluster{server: s3server.Start(t)}
	c.options = devnet.Options{Directory: t.TempDir(), BasePort: cluster.ReservePorts(t), KeyCount: keyCount, EditParty: c.configureArchive}
	createOldCluster(t, c.options)
	c.deleteOldData(t)
	return c
}

func createOldCluster(t testing.TB, options devnet.Options) {
	cluster.CreateAged(t, options, 72*time.Hour)
	assert.RequireNoError(t, largelog.ExtendLog(t.Context(), options.Directory, largelog.Options{
		Workload: workload, RequestCount: segmentEntryCount + 1000, RequestsPerEnvelope: 500, EnvelopesPerBlock: 1, EmptyBlockCount: largelog.ArchivableBlockCount,
	}))
}

func (c *s3Cluster) configureArchive(plan *devnet.PartyPlan) error {
	plan.Replica.BulkMbit = 1000
	plan.Replica.Archive = &config.ArchiveFile{
		URL: fmt.Sprintf("s3://%s/%s", s3server.Bucket, plan.ID), Endpoint: c.server.Endpoint.String(), CredentialsFile: "s3-credentials.toml", LocalRetention: "48h", MaxMbit: 1000,
	}
	credentials := fmt.Sprintf("access_key_id = %q\nsecret_access_key = %q\n", s3server.AccessKeyID, s3server.SecretAccessKey)
	return os.WriteFile(filepath.Join(plan.Directory, "s3-credentials.toml"), []byte(credentials), config.SecretMode)
}

func (c *s3Cluster) getStorePath(id protocol.PartyID, name string) string {
	return filepath.Join(storage.GetDirectory(c.GetParty(id).DataDirectory), name)
}

func (c *s3Cluster) checkDeleted(id protocol.PartyID) error {
	for _, name := range []string{"chain/00000000.segment", firstChunksPath} {
		if _, err := os.Stat(c.getStorePath(id, name)); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(fmt.Errorf("%s has not deleted %s", id, name), err)
		}
	}
	return nil
}

func isArchived(report *status.Report) bool {
	return report.Complete && report.Storage.ArchivedHeight >= storage.SegmentSize-1 && report.Storage.ArchivedEntryCount == segmentEntryCount
}

// deleteOldData appends the blocks that must follow the first step of a deletion while the cluster is stopped, since it would take hours to order them.
func (c *s3Cluster) deleteOldData(t testing.TB) {
	c.Cluster = cluster.Start(t, c.options)
	for _, id := range protocol.AllParties.ListMembers() {
		c.newStoreCommand(t, id, "init-archive").RequireSuccess(t)
	}
	time.Sleep(storage.S3WriteBackDelay)
	c.waitForReports(t, protocol.AllParties, "the first step of the deletion", isArchived)
	markedAt := time.Now()
	c.requireRetryAndConflict(t, 100_000, 110_000)
	time.Sleep(time.Until(markedAt.Add(protocol.MaxEnvelopeLifetime + 2*time.Second)))
	c.Sign(t, cluster.NewRequest(0))
	assert.RequireNoError(t, c.Stop())

	// ExtendLog gives all parties one store, but each has its own catalog.
	catalogs := map[string][]byte{}
	for _, id := range protocol.AllParties.ListMembers() {
		assert.RequireValue(os.Stat(c.getStorePath(id, firstChunksPath)))
		catalogs[c.getStorePath(id, "catalog")] = assert.RequireValue(os.ReadFile(c.getStorePath(id, "catalog")))
	}
	assert.RequireNoError(t, largelog.ExtendLog(t.Context(), c.options.Directory, largelog.Options{RequestsPerEnvelope: 1, EnvelopesPerBlock: 1, EmptyBlockCount: largelog.RetentionBlockCount}))
	for path, content := range catalogs {
		assert.RequireNoError(t, os.WriteFile(path, content, config.SecretMode))
	}
	// The new blocks have made the second segment of the chain deletable.
	if output := c.newStoreCommand(t, 7, "free-space").RequireSuccess(t); !strings.Contains(output, "moved to the archive: 1.") {
		t.Errorf("store free-space has printed %q, expected one segment", output)
	}
	c.Cluster = cluster.Start(t, c.options)
	time.Sleep(storage.S3WriteBackDelay)
	for _, id := range protocol.AllParties.ListMembers() {
		cluster.WaitUntil(t, "the second step of the deletion", func() error { return c.checkDeleted(id) })
	}
}

func (c *s3Cluster) fetchPublic(t testing.TB, id protocol.PartyID, path string) ([]byte, error) {
	return clusterstatus.FetchBody(t.Context(), c.GetParty(id).PublicURL+path)
}

func (c *s3Cluster) checkReads(t testing.TB) {
	c.requireRetryAndConflict(t, 200_000, 210_000)
	looked := c.requireLookup(t, 220_000)
	// No envelope has made the parties hold these entries.
	request, salt := workload.BuildRequest(230_000)
	var proven struct {
		Entry []byte
		Proof receipt.Proof
	}
	assert.RequireNoError(t, json.Unmarshal(assert.RequireValue(c.fetchPublic(t, 2, "/lookup/request/"+request.RequestID)), &proven))
	if id := receipt.ParseRequestID(proven.Entry); string(id) != request.RequestID || proven.Proof.Index != looked.Proof.Index+10_000 {
		t.Errorf("the public lookup has the ID %q at index %d", id, proven.Proof.Index)
	}
	assert.RequireValue(c.fetchPublic(t, 3, fmt.Sprintf("/proof/consistency/240001/%d", segmentEntryCount+1)))
	var opening storecheck.Opening
	assert.RequireNoError(t, json.Unmarshal([]byte(c.newStoreCommand(t, 4, "open", "--request-id", request.RequestID).RequireSuccess(t)), &opening))
	if !bytes.Equal(opening.Message, request.Message) || !bytes.Equal(opening.Salt, salt[:]) {
		t.Errorf("store open has printed %+v", opening)
	}
}

// Requests that are stride apart share neither a block nor a chunk.
const scatteredCount, stride = 100, 601

// callConcurrently makes one call for each of 100 scattered requests, and returns the errors by request number.
func callConcurrently(t testing.TB, name string, firstNumber uint64, call func(number uint64) error) map[uint64]error {
	errorByNumber, start := map[uint64]error{}, time.Now()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for i := range uint64(scatteredCount) {
		calls.Go(func() {
			number := firstNumber + i*stride
			if err := call(number); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				errorByNumber[number] = err
			}
		})
	}
	calls.Wait()
	t.Logf("%d concurrent %s of scattered entries took %s, and %d failed", scatteredCount, name, time.Since(start), len(errorByNumber))
	return errorByNumber
}

func (c *s3Cluster) checkScatteredCalls(t testing.TB) {
	checkReceipt := func(number uint64, signed *receipt.Receipt, err error) error {
		request, salt := workload.BuildRequest(number)
		if err == nil && (!bytes.Equal(signed.Salt, salt[:]) || !bytes.Equal(signed.Message, request.Message)) {
			t.Errorf("request %d has the receipt %+v, expected the logged salt and message", number, signed)
		}
		return err
	}
	retryRequest := func(number uint64) error {
		request, _ := workload.BuildRequest(number)
		signed, err := c.Client.Sign(t.Context(), request)
		return checkReceipt(number, signed, err)
	}
	lookUpRequest := func(number uint64) error {
		request, _ := workload.BuildRequest(number)
		signed, err := c.Client.GetReceipt(t.Context(), request.RequestID)
		return checkReceipt(number, signed, err)
	}
	for number, err := range callConcurrently(t, "retries", 600_000, retryRequest) {
		t.Errorf("the retry of request %d has error %v", number, err)
	}
	for number, err := range callConcurrently(t, "lookups", 700_000, lookUpRequest) {
		t.Errorf("the lookup of request %d has error %v", number, err)
	}
}

// checkSlowBucket gives the bucket the latency of a provider's.
func (c *s3Cluster) checkSlowBucket(t testing.TB) {
	c.server.SetDelay(50 * time.Millisecond)
	defer c.server.SetDelay(0)
	c.checkScatteredCalls(t)

	auditStart := time.Now()
	// The audit reads and verifies every entry bundle and tile.
	cluster.NewCommand(t, "audit", "--policy", c.Manifest.PolicyFile).RequireSuccess(t)
	t.Logf("the audit took %s", time.Since(auditStart))

	// A full page of a key's chain needs about 100 dependent reads, which no request has the time for.
	reader := assert.RequireValue(logclient.New(assert.RequireValue(receipt.LoadPolicy(c.Manifest.PolicyFile)), logclient.Options{}))
	defer reader.Close()
	const lastNumber, numberCount = 800_000, 1600
	last, expectedCount := c.requireLookup(t, lastNumber), 0
	for offset := range uint64(numberCount) {
		if request, _ := workload.BuildRequest(lastNumber - offset); request.KeyID == last.KeyID {
			expectedCount++
		}
	}
	chain := logclient.ChainRange{Checkpoint: c.GetCheckpoint(t, 1, segmentEntryCount).Checkpoint, FirstIndex: last.Proof.Index, AfterIndex: last.Proof.Index - numberCount}
	entryCount, pageCount, start := 0, 0, time.Now()
	assert.RequireNoError(t, reader.WalkChain(t.Context(), chain, func(page []logclient.ChainEntry) error {
		entryCount, pageCount = entryCount+len(page), pageCount+1
		return nil
	}))
	t.Logf("the walk took %s and %d pages", time.Since(start), pageCount)
	if entryCount != expectedCount {
		t.Errorf("the walk has %d entries, expected %d", entryCount, expectedCount)
	}
}

// measureFreshPayouts signs each with one call, which must succeed, and returns the longest latency.
func (c *s3Cluster) measureFreshPayouts(t testing.TB, duration time.Duration) (longest time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); {
		request, start := cluster.NewRequest(0), time.Now()
		signed, err := c.Client.Sign(t.Context(), request)
		if err != nil {
			t.Errorf("a fresh payout has failed: %v", err)
			break
		}
		longest = max(longest, time.Since(start))
		c.CheckReceipt(t, request, signed)
	}
	return longest
}

// checkPublicLookupFails expects status 503, which a party sends after 2.5 s.
// TestSilentSourcesCause503BeforeTheClientsTimeOut has the limit of 3 s in virtual time.
func (c *s3Cluster) checkPublicLookupFails(t testing.TB, requestID string) {
	reader := &http.Client{Timeout: cluster.Timeout}
	if c.checksLatency {
		reader.Timeout = 3 * time.Second
	}
	response, err := reader.Do(assert.RequireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, c.GetParty(1).PublicURL+"/lookup/request/"+requestID, nil)))
	if err != nil {
		t.Errorf("the public lookup has error %v, expected status 503", err)
		return
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the public lookup has status %d, expected 503", response.StatusCode)
	}
}

func (c *s3Cluster) checkPausedBucket(t testing.TB) {
	before := c.measureFreshPayouts(t, 3*time.Second)
	c.server.Pause(t)
	var calls sync.WaitGroup
	for i := range uint64(8) {
		request, _ := workload.BuildRequest(300_000 + 1000*i)
		calls.Go(func() {
			call := func(ctx context.Context) (*receipt.Receipt, error) { return c.Client.Sign(ctx, request) }
			if i%2 == 0 {
				call = func(ctx context.Context) (*receipt.Receipt, error) {
					return c.Client.GetReceipt(ctx, request.RequestID)
				}
			}
			if _, err := call(t.Context()); err == nil || client.AsError(err).Code != client.CodeUnavailable {
				t.Errorf("an old request has error %v while no bucket answers, expected the code unavailable", err)
			}
		})
		calls.Go(func() { c.checkPublicLookupFails(t, request.RequestID) })
	}
	// The parties hold this entry, but not its message.
	calls.Go(func() {
		request, _ := workload.BuildRequest(200_000)
		if _, err := c.Client.GetReceipt(t.Context(), request.RequestID); err == nil || client.AsError(err).Code != client.CodeUnavailable {
			t.Errorf("the lookup of a held entry has error %v, expected the code unavailable", err)
		}
	})
	during := c.measureFreshPayouts(t, 12*time.Second)
	calls.Wait()
	t.Logf("the longest fresh payout took %s before the pause, and %s during it", before, during)
	c.waitForReports(t, protocol.NewPartySet(1), "a failing archive", func(report *status.Report) bool {
		return !report.Complete && report.CanSign && report.Storage.Archive == status.ArchiveFailing
	})
	c.server.Resume(t)
	c.requireRetryAndConflict(t, 301_000, 303_000)
	c.waitForReports(t, protocol.AllParties, "completeness", isArchived)
}

func (c *s3Cluster) checkLostObject(t testing.TB) {
	const name = "party-5/" + firstChunksPath
	assert.RequireNoError(t, c.server.Client.RemoveObject(t.Context(), s3server.Bucket, name, minio.RemoveObjectOptions{}))
	const failedReadsMetric, prefetchedEntryCount = "custody_archive_failed_reads_total", 256
	index, previousCount := 400_000, c.readMetric(t, 5, failedReadsMetric)
	cluster.WaitUntil(t, "an entry from a peer's archive", func() error {
		if _, err := c.fetchPublic(t, 5, fmt.Sprint("/entry/", index)); err != nil {
			return err
		}
		// A peer that answers before a slow bucket cancels the party's own read, which then reports no loss.
		if c.readMetric(t, 5, failedReadsMetric) == previousCount {
			index += prefetchedEntryCount
			return errors.New("no read of the lost object has failed")
		}
		return nil
	})
	cluster.WaitUntil(t, "the repair of the object", func() error {
		_, err := c.server.Client.StatObject(t.Context(), s3server.Bucket, name, minio.StatObjectOptions{})
		return err
	})
	c.waitForReports(t, protocol.NewPartySet(5), "completeness", isArchived)
}

func (c *s3Cluster) readMetric(t testing.TB, id protocol.PartyID, name string) float64 {
	body := assert.RequireValue(clusterstatus.FetchBody(t.Context(), c.GetParty(id).Replica.AdminURL+"/metrics"))
	return assert.RequireValue(strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(body)[1]), 64))
}

func (c *s3Cluster) checkRebuiltParty(t testing.TB) {
	const rebuilt = protocol.PartyID(6)
	party := c.GetParty(rebuilt)
	party.Kill()
	assert.RequireNoError(t, os.RemoveAll(party.DataDirectory))
	start := time.Now()
	assert.RequireNoError(t, party.Start())
	c.waitForReports(t, protocol.NewPartySet(rebuilt), "completeness", isArchived)
	assert.RequireNoError(t, c.checkDeleted(rebuilt))
	chunkBytes := assert.RequireValue(c.server.Client.StatObject(t.Context(), s3server.Bucket, "party-6/"+firstChunksPath, minio.StatObjectOptions{})).Size
	peerBytes, archiveBytes := c.readMetric(t, rebuilt, "custody_storage_fetched_bytes_total"), c.readMetric(t, rebuilt, "custody_archive_read_bytes_total")
	t.Logf("the party was complete after %s, with %.0f bytes from its peers and %.0f from its archive; the chunks have %d", time.Since(start), peerBytes, archiveBytes, chunkBytes)
	if peerBytes > float64(chunkBytes)/4 || c.readMetric(t, rebuilt, "custody_archive_uploaded_bytes_total") > 0 {
		t.Error("the party has fetched its history from its peers, or has uploaded it again")
	}
	// No receipt or refusal is possible without the restored index.
	c.KillParties(protocol.NewPartySet(1, 2))
	c.requireRetryAndConflict(t, 0, 500_000)
	c.requireLookup(t, 510_000)
	party.Kill()
	c.newStoreCommand(t, rebuilt, "check", "--policy", c.Manifest.PolicyFile).RequireSuccess(t)
	c.checkHiddenDamage(t, rebuilt)
}

// checkHiddenDamage damages what no read of an entry needs, at a party that is stopped.
func (c *s3Cluster) checkHiddenDamage(t testing.TB, id protocol.PartyID) {
	path := c.getStorePath(id, "log/tags/00000000.segment")
	tags := assert.RequireValue(os.ReadFile(path))
	tags[len(tags)-10] ^= 1
	assert.RequireNoError(t, os.WriteFile(path, tags, config.SecretMode))
	c.newStoreCommand(t, id, "check", "--policy", c.Manifest.PolicyFile).RequireFailure(t, "cannot be read from the disk")
	assert.RequireNoError(t, c.server.Client.RemoveObject(t.Context(), s3server.Bucket, id.String()+"/ids/00000000.segment", minio.RemoveObjectOptions{}))
	c.newStoreCommand(t, id, "check", "--policy", c.Manifest.PolicyFile).RequireFailure(t, "missing or invalid: ids/00000000.segment")
}
