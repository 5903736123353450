package ordering

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering/mempool"
)

const (
	digestSize = len(protocol.Digest{})
	// maxDigestsPerMessage bounds the time for which one message occupies the loop.
	maxDigestsPerMessage = 512
)

// ConsensusHandler implements transport.MeshHandler for the consensus lane.
type ConsensusHandler struct{ Host *Host }

// HandleConnection implements transport.MeshHandler.
func (c ConsensusHandler) HandleConnection(peer protocol.PartyID, isConnected bool) {
	c.Host.postEvent(func(now time.Time) { c.Host.loop.core.SetConnected(now, peer, isConnected) })
}

// HandleFrame implements transport.MeshHandler.
func (c ConsensusHandler) HandleFrame(peer protocol.PartyID, frame []byte) error {
	c.Host.postEvent(func(now time.Time) { c.Host.loop.core.Receive(now, peer, frame) })
	return nil
}

// EnvelopeHandler implements transport.MeshHandler for the envelopes lane.
type EnvelopeHandler struct{ Host *Host }

// HandleConnection implements transport.MeshHandler.
func (e EnvelopeHandler) HandleConnection(peer protocol.PartyID, isConnected bool) {
	e.Host.SetLaneConnected(peer, isConnected)
}

// HandleFrame implements transport.MeshHandler.
func (e EnvelopeHandler) HandleFrame(peer protocol.PartyID, frame []byte) error {
	envelope, err := protocol.ParseFrame(frame)
	if err != nil {
		return err
	}
	e.Host.metrics.fetchedBytes.Add(float64(len(frame)))
	if _, err := e.Host.addEnvelope(envelope, peer, nil); errors.Is(err, mempool.ErrNotAdmitted) {
		e.Host.metrics.unadmitted.WithLabelValues(peer.String()).Inc()
	}
	return nil
}

// SetLaneConnected reports that the control or envelopes lane to peer came up or
// went down. The mempool uses a peer only while both are up.
func (h *Host) SetLaneConnected(peer protocol.PartyID, isConnected bool) {
	h.postEvent(func(time.Time) {
		if isConnected {
			h.loop.laneCounts[peer]++
		} else {
			h.loop.laneCounts[peer]--
		}
		h.loop.pool.SetConnected(peer, h.loop.laneCounts[peer] == 2)
	})
}

// HandleControl takes the acknowledgements, queries and answers of a control message.
func (h *Host) HandleControl(peer protocol.PartyID, control *wire.Control) error {
	message, err := decodeControl(control)
	if err != nil {
		return err
	}
	for _, query := range message.Queries {
		select {
		case h.queries[peer] <- query:
		default:
		}
	}
	if len(message.Acknowledgements)+len(message.Absent) > 0 {
		h.postEvent(func(time.Time) {
			h.loop.pool.ReceiveAcknowledgements(peer, message.Acknowledgements)
			h.watchers.notifyWatchers(message.Acknowledgements)
			h.loop.pool.ReceiveAbsent(peer, message.Absent)
		})
	}
	return h.handleMatches(peer, control)
}

func decodeControl(control *wire.Control) (message mempool.Message, err error) {
	acknowledged, queried := control.GetAcknowledgements(), control.GetQueries()
	if err := errors.Join(
		checkDigestCount(acknowledged.GetDigests(), len(acknowledged.GetSizes())),
		checkDigestCount(acknowledged.GetDigests(), len(acknowledged.GetLate())),
		checkDigestCount(acknowledged.GetDigests(), len(acknowledged.GetNotAfterMs())),
		checkDigestCount(queried.GetDigests(), len(queried.GetHeights())),
		checkDigestCount(control.GetAbsentDigests(), len(control.GetAbsentDigests())/digestSize),
	); err != nil {
		return message, err
	}
	for i, size := range acknowledged.GetSizes() {
		digest := protocol.Digest(acknowledged.Digests[i*digestSize:])
		message.Acknowledgements = append(message.Acknowledgements, mempool.Acknowledgement{Digest: digest, Size: size, NotAfterMS: acknowledged.NotAfterMs[i], IsLate: acknowledged.Late[i]})
		message.Acknowledgements[i].IsProvisional = i < len(acknowledged.Provisional) && acknowledged.Provisional[i]
	}
	for i, height := range queried.GetHeights() {
		message.Queries = append(message.Queries, mempool.Query{Digest: protocol.Digest(queried.Digests[i*digestSize:]), Height: height})
	}
	for digest := range slices.Chunk(control.GetAbsentDigests(), digestSize) {
		message.Absent = append(message.Absent, protocol.Digest(digest))
	}
	return message, nil
}

func checkDigestCount(digests []byte, count int) error {
	if count > maxDigestsPerMessage || len(digests) != count*digestSize {
		return fmt.Errorf("control message has %d digest bytes for %d items, expected %d bytes each and at most %d items", len(digests), count, digestSize, maxDigestsPerMessage)
	}
	return nil
}

func (h *Host) sendControl(message mempool.Message) {
	h.sendMatchQueries(message.To, message.MatchQueries)
	for _, digest := range message.Absent {
		h.config.Control.Send(message.To, transport.Marshal(&wire.Control{AbsentDigests: digest[:]}))
	}
	for chunk := range slices.Chunk(message.Acknowledgements, maxDigestsPerMessage) {
		list := new(wire.Acknowledgements)
		for _, item := range chunk {
			list.Digests, list.Sizes, list.Late = append(list.Digests, item.Digest[:]...), append(list.Sizes, item.Size), append(list.Late, item.IsLate)
			list.NotAfterMs = append(list.NotAfterMs, item.NotAfterMS)
			list.Provisional = append(list.Provisional, item.IsProvisional)
		}
		if !slices.Contains(list.Provisional, true) {
			list.Provisional = nil
		}
		h.config.Control.Send(message.To, transport.Marshal(&wire.Control{Acknowledgements: list}))
	}
	for chunk := range slices.Chunk(message.Queries, maxDigestsPerMessage) {
		list := new(wire.EnvelopeQueries)
		for _, item := range chunk {
			list.Digests, list.Heights = append(list.Digests, item.Digest[:]...), append(list.Heights, item.Height)
		}
		h.config.Control.Send(message.To, transport.Marshal(&wire.Control{Queries: list}))
	}
}
