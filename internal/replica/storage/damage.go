package storage

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

// damageSet holds the ranges in which a read has failed since their last repair,
// and schedules the repairs.
type damageSet struct {
	// signal follows each change that can alter the result of selectRange.
	signal chan struct{}
	// unsaved follows each addition and removal of a range.
	unsaved chan struct{}
	// fileMutex keeps an older list of the ranges from overwriting a newer one.
	fileMutex sync.Mutex
	// writtenRange may have unsynced blocks of a repair, or is nil. A gap can extend far above its damaged range.
	writtenRange atomic.Pointer[dataRange]

	mutex        sync.Mutex
	ranges       map[dataRange]*repairState
	runningCount int
	// isRepairingBlocks is true while a blockRange is among the running ones.
	isRepairingBlocks bool
}

type repairState struct {
	isRunning bool
	// dueTime is zero before the first attempt.
	dueTime time.Time
	backoff wait.Backoff
}

func newDamageSet() *damageSet {
	return &damageSet{signal: make(chan struct{}, 1), unsaved: make(chan struct{}, 1), ranges: map[dataRange]*repairState{}}
}

// addRange reports whether target is new to the set.
func (d *damageSet) addRange(target dataRange) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.ranges[target] != nil {
		return false
	}
	d.ranges[target] = &repairState{backoff: newRetryBackoff()}
	wait.SendSignal(d.signal)
	wait.SendSignal(d.unsaved)
	return true
}

func (d *damageSet) listRanges() []dataRange {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.ranges))
}

func (d *damageSet) countRanges() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.ranges)
}

// selectRange returns the idle range that is due first, unless maxRunningRepairs are running. It
// selects one blockRange at a time, because each repairs the whole gap above it, which can take days.
func (d *damageSet) selectRange() (selected dataRange, dueTime time.Time, found bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for target, state := range d.ranges {
		isStartable := !state.isRunning && (target.kind != blockRange || !d.isRepairingBlocks)
		if isStartable && (!found || state.dueTime.Before(dueTime)) {
			selected, dueTime, found = target, state.dueTime, true
		}
	}
	return selected, dueTime, found && d.runningCount < maxRunningRepairs
}

func (d *damageSet) startRepair(target dataRange) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.ranges[target].isRunning = true
	d.runningCount++
	d.isRepairingBlocks = d.isRepairingBlocks || target.kind == blockRange
}

// finishRepair removes target if err is nil, and otherwise schedules its next attempt.
func (d *damageSet) finishRepair(target dataRange, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state := d.ranges[target]; err != nil {
		state.isRunning = false
		state.dueTime = time.Now().Add(state.backoff.NextDelay())
	} else {
		delete(d.ranges, target)
		if target.kind == blockRange {
			d.writtenRange.Store(nil) // Each successful repair has synced the table.
		}
		wait.SendSignal(d.unsaved)
	}
	d.runningCount--
	d.isRepairingBlocks = d.isRepairingBlocks && target.kind != blockRange
	wait.SendSignal(d.signal)
}
