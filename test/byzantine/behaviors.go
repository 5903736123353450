package byzantine

import (
	"maps"
	"slices"
	"sync"
)

// Behaviors holds the enabled behaviours of a Proxy or Submitter, and its event counts.
type Behaviors struct {
	mutex       sync.Mutex // guards the fields below
	enabled     []Behavior
	eventCounts map[Event]int
}

// SetBehaviors enables exactly the given behaviours.
func (b *Behaviors) SetBehaviors(enabled []Behavior) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.enabled = enabled
}

// GetEventCounts returns a copy of the counts so far.
func (b *Behaviors) GetEventCounts() map[Event]int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return maps.Clone(b.eventCounts)
}

func (b *Behaviors) isEnabled(behavior Behavior) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Contains(b.enabled, behavior)
}

// recordAction reports whether behavior is enabled and, if so, counts one action.
// Tests read the counts to check that the misbehaviour really took place.
func (b *Behaviors) recordAction(behavior Behavior) bool {
	if !b.isEnabled(behavior) {
		return false
	}
	b.countEvent(Event(behavior))
	return true
}

func (b *Behaviors) countEvent(event Event) { b.addEvents(event, 1) }

func (b *Behaviors) addEvents(event Event, count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.eventCounts == nil {
		b.eventCounts = make(map[Event]int)
	}
	b.eventCounts[event] += count
}
