package sdk

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/replica/relay/relaytest"
	"github.com/purlane/custody/test/assert"
)

func TestUndecodableResponsesAreLoggedOnceAndCitedByTimeouts(t *testing.T) {
	endpoint := relaytest.ServeConnections(t, protocoltest.DeriveKey("replica"), func(conn *transport.Conn) {
		conn.SendFrame([]byte{0xff, 0xff, 0xff})
		<-conn.Context().Done()
	})
	identity := relaytest.NewIdentity(t, protocoltest.DeriveKey("submitter"))
	var output bytes.Buffer
	e := &Engine{config: Config{Logger: slog.New(slog.NewTextHandler(&output, nil))}, metrics: newMetrics(nil)}
	current := &epoch{coordinator: coordinator.New(coordinator.Config{Logger: slog.New(slog.DiscardHandler)})}
	current.connections = newConnections(current.coordinator, newDispatcher(e), e.metrics)
	relaytest.StartService(t, current.coordinator.Run)
	for range 3 {
		conn := assert.RequireValue(identity.Dial(t.Context(), endpoint, transport.LaneClient))
		e.serveConnection(current, 2, conn)
		conn.Close()
	}
	if lines := output.String(); strings.Count(lines, "\n") != 1 || !strings.Contains(lines, "party-2") || !strings.Contains(lines, "decode a frame of 3 bytes") {
		t.Errorf("the log is %q, expected one line with the party and the cause", lines)
	}
	if failure := e.submissions.lastFailure.Load(); failure == nil || !strings.HasPrefix(failure.description, "party-2 sent an invalid response") {
		t.Errorf("the last failure is %+v, expected the invalid response of party-2", failure)
	}
}
