package storecheck

import (
	"fmt"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/transfer"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
)

func TestCheckStore(t *testing.T) {
	cluster := logtest.NewCluster(t)
	published := cluster.NewLog().ExtendTo(1000, "a").Publish()
	cluster.Serve(protocol.AllParties, published)
	client := cluster.NewClient(logclient.Options{})
	wrongCommitment, wrongChain := cluster.NewLog().ExtendTo(1000, "a"), cluster.NewLog().ExtendTo(1000, "a")
	wrongCommitment.AddRequest("key-0", "new", func(entry *receipt.RequestEntry) { entry.Commitment[0] ^= 1 })
	wrongChain.AddRequest("key-0", "new", func(entry *receipt.RequestEntry) { entry.PreviousIndex-- })
	for name, test := range map[string]struct {
		log      *logtest.Log
		client   *logclient.Client
		expected string
	}{
		"equal":            {cluster.NewLog().ExtendTo(1000, "a"), nil, "warnings: []"},
		"ahead":            {cluster.NewLog().ExtendTo(1300, "a"), nil, "warnings: [the checkpoint does not cover the last 300"},
		"behind":           {cluster.NewLog().ExtendTo(600, "a"), client, "warnings: [the store lacks the last 400"},
		"behind, offline":  {cluster.NewLog().ExtendTo(600, "a"), nil, "error: the checkpoint has size 1000"},
		"forked, ahead":    {cluster.NewLog().ExtendTo(1300, "b"), nil, "error: at size 1000 the store has root"},
		"forked, behind":   {cluster.NewLog().ExtendTo(600, "b"), client, "error: at size 600 the store has root"},
		"wrong commitment": {wrongCommitment, nil, "entry 1000: salt and message do not match"},
		"wrong chain":      {wrongChain, nil, "error: entry 1000: previous_index"},
	} {
		test.log.Publish()
		summary, err := CheckStore(t.Context(), test.log.Store, cluster.Policy, published.Checkpoint, test.client, nil)
		outcome := fmt.Sprint("error: ", err)
		if err == nil {
			outcome = fmt.Sprint("warnings: ", summary.Warnings)
		}
		if !strings.Contains(outcome, test.expected) {
			t.Errorf("%s: got %q, expected %q", name, outcome, test.expected)
		}
	}
}

func TestOpenEntry(t *testing.T) {
	log := logtest.NewCluster(t).NewLog().ExtendTo(100, "a")
	log.Publish()
	openQuery := func(query *wire.OpeningQuery) (*Opening, error) {
		index, record, err := transfer.ReadOpening(t.Context(), log.Store, query)
		if err != nil {
			return nil, err
		}
		return OpenRecord(index, record)
	}
	opening, err := openQuery(&wire.OpeningQuery{RequestId: "a-90"})
	if err != nil || opening.Index != 90 || string(opening.Message) != "pay a-90" || string(opening.Salt) != "0000000000000090" {
		t.Fatalf("got %+v and error %v", opening, err)
	}
	if _, err := openQuery(&wire.OpeningQuery{RequestId: "absent"}); err == nil {
		t.Error("opened an absent request")
	}
	for _, index := range []uint64{0, 100} {
		if _, err := openQuery(&wire.OpeningQuery{Index: index}); err == nil {
			t.Errorf("opened entry %d, which is not a request", index)
		}
	}
}

func TestCheckSchedulesRepairOfEachBrokenLink(t *testing.T) {
	cluster := logtest.NewCluster(t)
	log := cluster.NewLog().ExtendTo(10, "a")
	// The message of a mismatched block does not match its entry either.
	log.AddRequest("key-0", "new", func(entry *receipt.RequestEntry) { entry.Commitment[0] ^= 1 })
	published, store := log.Publish(), log.Store
	for height := store.GetHeight() + 1; height <= 1500; height++ {
		block := &protocol.Block{Version: protocol.MinProposedBlockVersion, Height: height}
		if height != 500 && height != 1500 {
			block.Parent = assert.RequireValue(store.ReadHeader(height - 1)).Block.ComputeDigest()
		}
		assert.RequireNoError(t, store.AppendBlock(protocol.FinalizedBlock{Block: block}, nil))
	}
	_, err := CheckStore(t.Context(), store, cluster.Policy, published.Checkpoint, nil, nil)
	assert.CheckErrorText(t, err, "block 500 has parent")
	if count := store.GetCounters().CorruptRangeCount; count != 2 {
		t.Errorf("%d ranges are damaged, expected 2", count)
	}
}
