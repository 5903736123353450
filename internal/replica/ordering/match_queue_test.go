package ordering

import (
	"slices"
	"testing"

	"github.com/purlane/custody/internal/replica/matches"
)

func buildQueries(heights ...uint64) (queries []matches.Query) {
	for _, height := range heights {
		queries = append(queries, matches.Query{Height: height})
	}
	return queries
}

func takeAllQueries(queue matchQueue) (taken []matches.Query) {
	for len(queue.messages) > 0 {
		queries := <-queue.messages
		queue.releaseQueries(queries)
		taken = append(taken, queries...)
	}
	return taken
}

func TestRepeatedMatchQueriesDoNotDisplaceNewOnes(t *testing.T) {
	queue := newMatchQueue()
	for range maxQueuedMatchMessages {
		queue.addQueries(buildQueries(1, 2))
	}
	queue.addQueries(buildQueries(2, 3))
	if taken := takeAllQueries(queue); !slices.Equal(taken, buildQueries(1, 2, 3)) {
		t.Errorf("the queue had %d queries, expected the heights 1, 2 and 3", len(taken))
	}
}

func TestTakenOrDroppedMatchQueryCanBeRepeated(t *testing.T) {
	queue := newMatchQueue()
	for height := range uint64(maxQueuedMatchMessages + 1) {
		queue.addQueries(buildQueries(height))
	}
	takeAllQueries(queue)
	queue.addQueries(buildQueries(0, maxQueuedMatchMessages))
	if taken := takeAllQueries(queue); len(taken) != 2 {
		t.Errorf("the queue had %d queries, expected 2", len(taken))
	}
}
