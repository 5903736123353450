package membership

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/purlane/custody/internal/operator/clusterstatus"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/verify/audit"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// startRecordingCheckpoints polls publicURL until the returned function is called, which returns each new note.
func startRecordingCheckpoints(ctx context.Context, publicURL string) (stop func() [][]byte) {
	ctx, cancel := context.WithCancel(ctx)
	recorded := make(chan [][]byte)
	go func() {
		var notes [][]byte
		for wait.SleepFor(ctx, 50*time.Millisecond) == nil {
			note, err := clusterstatus.FetchBody(ctx, publicURL+"/checkpoint")
			if err == nil && (len(notes) == 0 || string(notes[len(notes)-1]) != string(note)) {
				notes = append(notes, note)
			}
		}
		recorded <- notes
	}()
	return func() [][]byte {
		cancel()
		return <-recorded
	}
}

func TestAuditStartsFromCheckpointsBeforeDuringAndAfterChangesOfMembers(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallelUnderLoad(t)
	f := startFixture(t, *keyCount)
	finishLoad, stopRecording := f.startLoad(), startRecordingCheckpoints(t.Context(), f.seats[0].publicURL)
	time.Sleep(time.Second)
	f.changeMembers(f.prepareRefresh(7))
	f.changeMembers(f.prepareRefresh())
	time.Sleep(time.Second)
	notes := stopRecording()
	finishLoad()

	policy := assert.RequireValue(receipt.LoadPolicy(f.policyFile))
	exactCount, earlierCount := 0, 0
	for index, note := range notes {
		path := f.allocatePath(fmt.Sprint("checkpoint-", index))
		cluster.RequireNoError(t, os.WriteFile(path, note, 0o600))
		var summary audit.Summary
		cluster.RequireNoError(t, json.Unmarshal([]byte(f.runCommand("audit", "--policy", f.policyFile, "--from-checkpoint", path, "--json")), &summary))
		switch size := assert.RequireValue(policy.InspectCheckpoint(note)).Size; {
		case summary.Epoch != 2 || summary.FirstIndex == 0 || summary.FirstIndex > size:
			t.Fatalf("from size %d the summary is %s, expected 2 changes of membership and a first index up to that size", size, &summary)
		case summary.FirstIndex == size:
			exactCount++
		default:
			earlierCount++
		}
	}
	if exactCount == 0 || earlierCount == 0 {
		t.Errorf("%d audits started at their checkpoint and %d before it, expected some of each", exactCount, earlierCount)
	}
}
