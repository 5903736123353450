package sdk

import (
	"log/slog"
	"testing"
	"time"

	"github.com/purlane/custody/internal/coordinator"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

func TestLargeTasksNeedTheActivatedRules(t *testing.T) {
	for _, test := range []struct {
		kind                                  protocol.EnvelopeKind
		activatedCount, messageSize, expected int
	}{
		{protocol.KindRequests, protocol.MaxFaulty, 1, 256},
		{protocol.KindRequests, protocol.WeakQuorum, protocol.MaxMessageSize, 1024},
		{protocol.KindLookups, protocol.MaxFaulty, 1, 64},
		{protocol.KindLookups, protocol.WeakQuorum, protocol.MaxMessageSize / 2, 128},
		{protocol.KindLookups, protocol.WeakQuorum, protocol.MaxMessageSize/2 + 1, 127},
		{protocol.KindLookups, protocol.WeakQuorum, protocol.MaxMessageSize, 64},
		{protocol.KindLookups, protocol.WeakQuorum, 250, 512},
	} {
		engine := new(Engine)
		for _, id := range protocol.AllParties.ListMembers()[:test.activatedCount] {
			engine.readiness.recordAnswer(id, &wire.Readiness{RulesVersion: protocol.BlockVersion5}, time.Now())
		}
		items := make([]item, 2)
		items[1].Message = make([]byte, test.messageSize)
		s := &submission{
			envelope: &envelope{engine: engine, kind: test.kind, items: items},
			epoch:    &epoch{coordinator: coordinator.New(coordinator.Config{Logger: slog.New(slog.DiscardHandler)})},
		}
		if size := s.getMaxTaskSize([]uint32{0, 1}); size != test.expected {
			t.Errorf("task size is %d for %+v", size, test)
		}
	}
}
