package sdk

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/health"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// logKeyID names the log key in a query.
const logKeyID = ""

// answerTally holds a digest of each party's latest answer to one question.
type answerTally [protocol.PartyCount][sha256.Size]byte

// addAnswer reports whether three parties, and so an honest one, have given answer.
func (t *answerTally) addAnswer(id protocol.PartyID, answer proto.Message) bool {
	t[id-1] = sha256.Sum256(transport.Marshal(answer))
	matchCount := 0
	for _, digest := range t {
		if digest == t[id-1] {
			matchCount++
		}
	}
	return matchCount >= protocol.WeakQuorum
}

// isUndisputed reports whether the party has given an answer, and no other party a different one.
func (t *answerTally) isUndisputed(id protocol.PartyID) bool {
	var absent [sha256.Size]byte
	for _, digest := range t {
		if digest != absent && digest != t[id-1] {
			return false
		}
	}
	return t[id-1] != absent
}

// signingKey is what a coordinator needs of a key. It is immutable.
type signingKey struct {
	frost.GroupKey
	holders protocol.PartySet
}

// A keyQuery exists only while a keySearch needs its answer, so the calls in flight bound their number.
type keyQuery struct {
	searchCount int
	sentAt      time.Time
	answers     answerTally
	// latest holds the latest query to each party.
	latest [protocol.PartyCount]sentQuery
}

// queryLink counts the queries on one connection. The party answers each, in order.
type queryLink struct {
	conn                   *transport.Conn
	sentCount, answerCount int
}

type sentQuery struct {
	conn     *transport.Conn
	sequence int
}

// reserveQuery makes latest the link's next query, unless it is still unanswered. Repeating
// it would add megabytes of duplicate answers to the congestion that delays the first.
func (l *queryLink) reserveQuery(latest *sentQuery) bool {
	if latest.conn == l.conn && latest.sequence >= l.answerCount {
		return false
	}
	*latest = sentQuery{l.conn, l.sentCount}
	return true
}

func (l *queryLink) sendQuery(query *wire.KeyQuery) {
	l.sentCount++
	query.AcceptsNamespaces = true
	l.conn.Send(&wire.ClientRequest{Body: &wire.ClientRequest_KeyQuery{KeyQuery: query}})
}

// keyCache holds the independent keys and the roots that three parties have confirmed, so
// governance bounds its size. It holds no derived key. A receipt is also checked against the
// public key in its own log entry.
type keyCache struct {
	connections *connections

	mutex   sync.Mutex // guards the fields below
	keys    map[string]*signingKey
	roots   rootCache
	queries map[string]*keyQuery
	links   [protocol.PartyCount]queryLink
	// listQueries holds the latest query for each party's list of granted keys.
	listQueries [protocol.PartyCount]sentQuery
	// hintedIDs maps a key ID to the parties whose first list of granted keys has it.
	// hintedBy holds the parties that have sent a list.
	hintedIDs map[string]protocol.PartySet
	hintedBy  protocol.PartySet
	// changed is closed and replaced when keys or roots grows.
	changed chan struct{}
}

func newKeyCache(connections *connections, clusterID protocol.Digest) *keyCache {
	return &keyCache{
		connections: connections, keys: map[string]*signingKey{}, roots: newRootCache(clusterID),
		queries: map[string]*keyQuery{}, hintedIDs: map[string]protocol.PartySet{}, changed: make(chan struct{}),
	}
}

// A keySearch is one goroutine's wait for keys. It must be closed.
type keySearch struct {
	cache *keyCache
	// queries holds those that count the search, by key ID.
	queries map[string]*keyQuery
}

func (s *keySearch) closeSearch() {
	if len(s.queries) == 0 {
		return
	}
	c := s.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for keyID, query := range s.queries {
		query.searchCount--
		if query.searchCount == 0 {
			delete(c.queries, keyID)
		}
	}
}

// joinQuery returns the query for a key that is not known. It requires the cache's mutex.
func (s *keySearch) joinQuery(keyID string) *keyQuery {
	if s.queries == nil {
		s.queries = make(map[string]*keyQuery)
	}
	if s.queries[keyID] == nil {
		if s.cache.queries[keyID] == nil {
			s.cache.queries[keyID] = new(keyQuery)
		}
		s.queries[keyID] = s.cache.queries[keyID]
		s.queries[keyID].searchCount++
	}
	return s.queries[keyID]
}

// findKeys returns each key, or nil after asking the parties for it, and a channel
// that is closed when more keys are known.
func (s *keySearch) findKeys(now time.Time, keyIDs []string) ([]*signingKey, <-chan struct{}) {
	keys := make([]*signingKey, len(keyIDs))
	roots, changed := s.findIndependentKeys(now, keyIDs, keys)
	deriveKeys(roots, keyIDs, keys)
	return keys, changed
}

// findIndependentKeys fills in keys, and asks for those IDs that lie under none of the returned roots.
func (s *keySearch) findIndependentKeys(now time.Time, keyIDs []string, keys []*signingKey) (protocol.PrefixMap[*rootKey], <-chan struct{}) {
	var missing []string
	c := s.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i, keyID := range keyIDs {
		keys[i] = c.keys[keyID]
		if keys[i] != nil {
			continue
		}
		if _, isDerived := c.roots.confirmed.FindPrefixOf([]byte(keyID)); isDerived {
			continue
		}
		if query := s.joinQuery(keyID); now.Sub(query.sentAt) >= health.RetryInterval {
			query.sentAt, missing = now, append(missing, keyID)
		}
	}
	for part := range slices.Chunk(missing, wire.MaxQueriedKeys) {
		c.queryKeys(part)
	}
	return c.roots.confirmed, c.changed
}

// updateLinks returns the indexes of the links that take queries. It requires the mutex.
func (c *keyCache) updateLinks() (indexes []int) {
	for i, conn := range c.connections.listEnvelopeRecipients() {
		if conn == nil {
			continue
		}
		if c.links[i].conn != conn {
			c.links[i] = queryLink{conn: conn}
		}
		indexes = append(indexes, i)
	}
	return indexes
}

// queryKeys requires the mutex.
func (c *keyCache) queryKeys(keyIDs []string) {
	for _, i := range c.updateLinks() {
		query := new(wire.KeyQuery)
		for _, keyID := range keyIDs {
			open := c.queries[keyID]
			if !open.answers.isUndisputed(protocol.PartyID(i+1)) && c.links[i].reserveQuery(&open.latest[i]) {
				query.KeyIds = append(query.KeyIds, keyID)
			}
		}
		if len(query.KeyIds) > 0 {
			c.links[i].sendQuery(query)
		}
	}
}

// countKnown requires the mutex.
func (c *keyCache) countKnown() int { return len(c.keys) + c.roots.confirmed.Count() }

func (c *keyCache) addAnswers(id protocol.PartyID, list *wire.KeyList) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.links[id-1].answerCount++
	knownCount := c.countKnown()
	c.roots.addAnswers(id, list.GetNamespaces())
	for _, key := range list.GetKeys() {
		if query := c.queries[key.GetKeyId()]; query != nil && len(key.GetPublicKey()) == 32 && query.answers.addAnswer(id, key) {
			c.keys[key.KeyId] = &signingKey{frost.GroupKey{PublicKey: [32]byte(key.PublicKey), Commitments: key.Commitments}, protocol.PartySet(key.Holders)}
			delete(c.queries, key.KeyId)
		}
	}
	if hints := list.GetGrantedKeyIds(); len(hints) > 0 && len(hints) <= wire.MaxQueriedKeys && !c.hintedBy.Contains(id) {
		c.hintedBy = c.hintedBy.With(id)
		for _, keyID := range hints {
			if protocol.ValidateKeyName(keyID) == nil {
				c.hintedIDs[keyID] = c.hintedIDs[keyID].With(id)
			}
		}
	}
	if c.countKnown() > knownCount {
		close(c.changed)
		c.changed = make(chan struct{})
	}
}

// waitForKeys returns once changed is closed or the next query is due.
func waitForKeys(ctx context.Context, changed <-chan struct{}) error {
	select {
	case <-changed:
	case <-time.After(health.RetryInterval):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// waitForKeyList returns each key, or nil for those that are unknown when ctx ends.
func (c *keyCache) waitForKeyList(ctx context.Context, keyIDs []string) []*signingKey {
	search := keySearch{cache: c}
	defer search.closeSearch()
	for {
		keys, changed := search.findKeys(time.Now(), keyIDs)
		if !slices.Contains(keys, nil) || waitForKeys(ctx, changed) != nil {
			return keys
		}
	}
}

func (c *keyCache) waitForLogKey(ctx context.Context) (*frost.GroupKey, error) {
	if key := c.waitForKeyList(ctx, []string{logKeyID})[0]; key != nil {
		return &key.GroupKey, nil
	}
	return nil, ctx.Err()
}
