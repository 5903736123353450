package sdk

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/crypto/curve"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/platform/wait"
	"github.com/purlane/custody/internal/protocol"
)

// prepareVerification does at the start of an epoch what would delay its first
// receipts: it builds the checkpoint keys' tables and, if fetchesKeys, fetches and
// checks the granted keys. An unknown key would also get a small task of its own.
func (p *epoch) prepareVerification(fetchesKeys bool) {
	curve.PrepareTable(p.policy.Log.PublicKey)
	for _, id := range protocol.AllParties.ListMembers() {
		curve.PrepareTable(p.membership.GetParty(id).CosignerKey)
	}
	if !fetchesKeys {
		return
	}
	// Whatever is missing after this time is fetched at its first use.
	ctx, cancel := context.WithTimeout(p.ctx, protocol.DefaultEnvelopeLifetime)
	defer cancel()
	for _, key := range p.keys.waitForKeyList(ctx, append(p.fetchGrantedKeyIDs(ctx), logKeyID)) {
		if key != nil && ctx.Err() == nil {
			p.coordinator.PrepareKey(&key.GroupKey)
		}
	}
}

// fetchGrantedKeyIDs returns nil if ctx ends before five parties have sent their lists.
// While many clients start, the parties send theirs to only a few.
func (p *epoch) fetchGrantedKeyIDs(ctx context.Context) []string {
	queries := rate.Sometimes{Interval: health.RetryInterval}
	for wait.SleepFor(ctx, busyPingInterval) == nil {
		if keyIDs, isComplete := p.keys.listHintedIDs(); isComplete {
			return keyIDs
		}
		if p.connections.checkQuorum() == nil {
			queries.Do(p.keys.queryGrantedIDs)
		}
	}
	return nil
}

func (c *keyCache) queryGrantedIDs() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, i := range c.updateLinks() {
		if c.links[i].reserveQuery(&c.listQueries[i]) {
			c.links[i].sendQuery(&wire.KeyQuery{ListsGrantedKeys: true})
		}
	}
}

// listHintedIDs returns the key IDs that three parties, and so an honest one, have
// listed as granted, and whether five have sent their lists.
func (c *keyCache) listHintedIDs() (keyIDs []string, isComplete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hintedBy.Count() < protocol.Quorum {
		return nil, false
	}
	for keyID, parties := range c.hintedIDs {
		// One query must hold these and the log key.
		if parties.Count() >= protocol.WeakQuorum && len(keyIDs) < wire.MaxQueriedKeys-1 {
			keyIDs = append(keyIDs, keyID)
		}
	}
	return keyIDs, true
}
