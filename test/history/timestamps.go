package history

import (
	"maps"
	"slices"
	"sync"

	"github.com/purlane/custody/internal/protocol"
)

// sizeRange is the smallest and the largest tree that a party has cosigned with one timestamp.
type sizeRange struct{ smallest, largest uint64 }

// cosignedSizes holds the range of each party, by timestamp. It is safe for concurrent use.
type cosignedSizes struct {
	mutex  sync.Mutex
	ranges [partyCount + 1]map[uint64]sizeRange
}

func (s *cosignedSizes) addCosignature(party protocol.PartyID, timestamp, size uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ranges[party] == nil {
		s.ranges[party] = make(map[uint64]sizeRange)
	}
	known, isKnown := s.ranges[party][timestamp]
	if !isKnown {
		known.smallest = size
	}
	s.ranges[party][timestamp] = sizeRange{min(known.smallest, size), max(known.largest, size)}
}

// checkCosignatureTimes requires that no honest party has cosigned a smaller tree with a
// later timestamp. A cosignature states that its tree is the largest that the party had
// seen at that time (c2sp.org/tlog-cosignature).
func (c *Checker) checkCosignatureTimes() {
	sizes := &c.verifier.cosignedSizes
	sizes.mutex.Lock()
	defer sizes.mutex.Unlock()
	for _, party := range c.config.Honest.ListMembers() {
		var largest uint64
		for _, timestamp := range slices.Sorted(maps.Keys(sizes.ranges[party])) {
			cosigned := sizes.ranges[party][timestamp]
			if cosigned.smallest < largest {
				c.addViolation(MisdatedCosignature, "%s cosigned size %d at time %d, and size %d at an earlier time", party, cosigned.smallest, timestamp, largest)
			}
			largest = max(largest, cosigned.largest)
		}
	}
}
