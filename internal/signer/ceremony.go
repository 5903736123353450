package signer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/signer/gate"
	"github.com/purlane/custody/internal/signer/share"
	"github.com/purlane/custody/receipt"
)

// ceremonyFollower gives the log's ceremony entries to the participant, stores
// the shares that result, and submits the participant's messages. It serves one
// connection at a time and resumes on the next.
type ceremonyFollower struct {
	participant *dkg.Participant
	// membership is the latest proven one. log accepts only its cosigners.
	membership *protocol.Membership
	log        *gate.LogVerifier
	shares     *share.Store
	logger     *slog.Logger
	metrics    *metrics
	// firstIndex precedes every entry that deals to the signer.
	firstIndex uint64
	// nextIndex is one more than the index of the last entry that was observed.
	nextIndex uint64
	// caughtUp is closed when, in this epoch, the follower first reaches the end of the
	// feed with the shares of the epoch's members.
	caughtUp    chan struct{}
	hasCaughtUp bool
	// hasReachedEnd is true once the follower has reached the end of any feed.
	hasReachedEnd bool
	// isRewindDue means that the last connection reached the end of its feed, and yielded no further payout key.
	// Rewinding after any other connection would never let a signer finish a feed that outlasts one.
	isRewindDue bool
	keyCount    int
	// rulesVersion is the highest block version that the replica has stated.
	rulesVersion uint8
}

// beginEpoch lets a signer that has followed the previous epoch serve at once.
func (f *ceremonyFollower) beginEpoch() {
	f.log, f.caughtUp = gate.NewLogVerifier(f.membership), make(chan struct{})
	f.hasCaughtUp = f.hasReachedEnd && f.participant.IsMemberOf(f.membership) && f.participant.HasAllKeys()
	if f.hasCaughtUp {
		close(f.caughtUp)
	}
}

func (f *ceremonyFollower) followFeed(conn *transport.Conn) error {
	conn.Send(&wire.SignerHello{Purpose: wire.SignerHello_PURPOSE_CEREMONY, SupportedRulesVersion: protocol.MaxBlockVersion})
	if f.isRewindDue && !f.participant.HasAllKeys() && !f.participant.IsMemberOf(f.membership) {
		f.rewindFeed()
	}
	f.isRewindDue = false
	initialKeyCount := f.keyCount
	feeds := receiveFeeds(conn)
	requestFeed := func(wait bool) {
		conn.Send(&wire.CeremonyUpdate{Body: &wire.CeremonyUpdate_Request{
			Request: &wire.CeremonyFeedRequest{FromIndex: f.nextIndex, Wait: wait},
		}})
	}
	requestFeed(false)
	resend := time.NewTicker(health.ResponseTimeout / 4)
	defer resend.Stop()
	isCaughtUp := false
	var sendTimes map[[32]byte]time.Time
	for {
		select {
		case <-conn.Context().Done():
			return context.Cause(conn.Context())
		case <-resend.C:
		case feed := <-feeds:
			if err := f.observeFeed(feed); err != nil {
				f.logger.Warn("rejected the replica's ceremony feed", "from_index", f.nextIndex, "error", err)
				return err
			}
			if f.participant.IsAbandoned() {
				return fmt.Errorf("%w: their refresh was abandoned", errRetired)
			}
			f.reportRules(protocol.DecodeRulesVersion(feed.RulesVersion))
			isCaughtUp = feed.CaughtUp
			f.isRewindDue = (f.isRewindDue || isCaughtUp) && f.keyCount == initialKeyCount
			requestFeed(isCaughtUp)
		}
		// A participant that replays history would answer finished ceremonies.
		if !isCaughtUp {
			continue
		}
		f.hasReachedEnd = true
		if !f.hasCaughtUp && f.participant.IsMemberOf(f.membership) {
			if !f.participant.HasAllKeys() {
				f.rewindFeed()
				return errors.New("the feed lacks entries of the signer's refresh")
			}
			f.hasCaughtUp = true
			close(f.caughtUp)
		}
		sendTimes = f.sendPendingMessages(conn, sendTimes)
	}
}

// reportRules logs an error if the signer is too old for the rules of blockVersion. It goes on
// signing, because the replica is not trusted and the gate refuses what it does not understand.
func (f *ceremonyFollower) reportRules(blockVersion uint8) {
	if blockVersion > max(f.rulesVersion, protocol.MaxBlockVersion) {
		f.logger.Error("this signer is too old", "error", fmt.Errorf("its replica has %w", &protocol.UnknownRulesError{BlockVersion: blockVersion}))
	}
	f.rulesVersion = max(f.rulesVersion, blockVersion)
}

// rewindFeed makes the follower read again what an earlier connection may have omitted.
func (f *ceremonyFollower) rewindFeed() {
	f.participant.ForgetCeremonies()
	f.nextIndex = f.firstIndex
}

// receiveFeeds keeps reading conn, which is what detects a dead replica.
func receiveFeeds(conn *transport.Conn) <-chan *wire.CeremonyFeed {
	feeds := make(chan *wire.CeremonyFeed, 1)
	go func() {
		for {
			feed := new(wire.CeremonyFeed)
			if conn.Receive(feed) != nil {
				return
			}
			select {
			case feeds <- feed:
			case <-conn.Context().Done():
			}
		}
	}()
	return feeds
}

// observeFeed verifies that the feed's entries are in the log, later than all
// earlier ones, before the participant sees any of them.
func (f *ceremonyFollower) observeFeed(feed *wire.CeremonyFeed) error {
	if len(feed.Indexes) == 0 {
		return nil
	}
	if feed.Indexes[0] < f.nextIndex {
		return fmt.Errorf("feed starts at index %d, expected at least %d", feed.Indexes[0], f.nextIndex)
	}
	if count := len(feed.Entries.GetAttachments()); count != len(feed.Indexes) {
		return fmt.Errorf("feed has %d attachments for %d indexes", count, len(feed.Indexes))
	}
	if err := f.log.VerifyInclusion(feed.Checkpoint, feed.Indexes, feed.Entries.Entries, feed.Entries.Proof); err != nil {
		return err
	}
	for i, index := range feed.Indexes {
		entry := feed.Entries.Entries[i]
		if entryType, _, err := receipt.ParseEntryHeader(entry); err != nil || !dkg.IsCeremonyEntry(entryType) {
			return fmt.Errorf("entry %d is not a ceremony entry", index)
		}
		f.participant.SetEpoch(f.membership.GetEpochOfEntry(index))
		shares, err := f.participant.Observe(entry, feed.Entries.Attachments[i])
		if err != nil {
			// One failed ceremony must not keep the signer from its other keys.
			f.logger.Warn("ceremony entry is unusable", "index", index, "error", err)
		}
		f.nextIndex = index + 1
		if len(shares) == 0 {
			continue
		}
		keyCount, err := f.shares.AddShares(shares)
		if err != nil {
			return err
		}
		f.keyCount = keyCount
		f.metrics.keys.Set(float64(keyCount))
		f.logger.Info("stored key shares", "index", index, "payout_key_count", keyCount)
	}
	return nil
}

// sendPendingMessages sends the messages that were not sent recently, according
// to sendTimes, and returns when each pending message was last sent, by digest.
func (f *ceremonyFollower) sendPendingMessages(conn *transport.Conn, sendTimes map[[32]byte]time.Time) map[[32]byte]time.Time {
	messages, err := f.participant.GetPendingMessages()
	if err != nil {
		f.logger.Error("cannot create ceremony messages", "error", err)
	}
	nextSendTimes := make(map[[32]byte]time.Time, len(messages))
	for _, message := range messages {
		digest := sha256.Sum256(message)
		sendTime := sendTimes[digest]
		if time.Since(sendTime) >= health.ResponseTimeout {
			if conn.SendWait(&wire.CeremonyUpdate{Body: &wire.CeremonyUpdate_Message{Message: message}}) != nil {
				break
			}
			sendTime = time.Now()
		}
		nextSendTimes[digest] = sendTime
	}
	return nextSendTimes
}
