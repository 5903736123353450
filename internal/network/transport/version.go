package transport

import (
	"fmt"
	"path"
	"time"

	"github.com/purlane/custody/internal/network/wire"
)

const (
	versionWarningInterval = 10 * time.Second
	// maxRefusalBytes bounds each buffer of a connection of an earlier version.
	maxRefusalBytes = 256 << 10
)

// VersionError reports an authenticated peer that uses another version of a lane.
type VersionError struct{ Dialer, Listener Lane }

func (e *VersionError) Error() string {
	return fmt.Sprintf("the connecting program uses protocol %s and the replica uses %s; upgrade the one with the lower version", e.Dialer, e.Listener)
}

func (l Lane) getCurrentVersion() Lane { return Lane(path.Dir(string(l)) + "/4") }

// listVersions returns the lane and its earlier versions with the same framing, in order
// of preference. Both ends offer the earlier ones only to name them in a VersionError.
func (l Lane) listVersions() []Lane {
	name := path.Dir(string(l))
	return []Lane{l, Lane(name + "/3"), Lane(name + "/2")}
}

// refuseSubmissions answers each submission on an earlier version of the client lane
// with mismatch, since that dialer has negotiated its own version and sees no other.
// It returns when conn ends.
func refuseSubmissions(conn *Conn, mismatch *VersionError) {
	defer conn.Close()
	conn.SetLimits(Limits{MaxFrameSize: maxRefusalBytes, MaxQueuedBytes: maxRefusalBytes, IsSingleSocket: true})
	for {
		var request wire.ClientRequest
		if conn.Receive(&request) != nil {
			return
		}
		if submit := request.GetSubmit(); submit != nil {
			failure := &wire.Failure{Reason: wire.Failure_REASON_NOT_ADMITTED, Detail: mismatch.Error(), SubmissionId: submit.SubmissionId}
			conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_Failure{Failure: failure}})
		} else if request.GetPing() {
			// The SDK submits only to a party that has caught up.
			conn.Send(&wire.ClientResponse{Body: &wire.ClientResponse_Pong{Pong: &wire.Pong{CaughtUp: true}}})
		}
	}
}
