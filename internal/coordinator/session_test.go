package coordinator

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/test/assert"
)

func TestJobOfADroppedEnvelopeKeepsOnlyWhatNamesItsNonces(t *testing.T) {
	job := &wire.Job{SessionId: 1, SubmissionId: 2, Kind: wire.Job_KIND_PAYOUTS, PoolId: 3, FirstSequence: 4, Positions: []uint32{5, 6}}
	expected := proto.CloneOf(job)
	job.SigningPackage, job.Messages = make([]byte, 256), [][]byte{{1}, {2}}
	var shortened wire.ClientRequest
	assert.RequireNoError(t, transport.Unmarshal(removeJobContent(transport.Marshal(&wire.ClientRequest{Body: &wire.ClientRequest_Job{Job: job}})), &shortened))
	if !proto.Equal(shortened.GetJob(), expected) {
		t.Errorf("got the job %v, expected %v", shortened.GetJob(), expected)
	}
}
