package storage

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

// corruptionSet holds the ranges in which a read has failed since their last repair,
// and schedules the repairs.
type corruptionSet struct {
	// signal follows each change that can alter the result of selectRange.
	signal chan struct{}
	// unsaved follows each addition and removal of a range.
	unsaved chan struct{}
	// fileMutex keeps an older list of the ranges from overwriting a newer one.
	fileMutex sync.Mutex

	mutex        sync.Mutex
	ranges       map[dataRange]*repairState
	runningCount int
	// isRepairingBlocks is true while a blockRange is among the running ones.
	isRepairingBlocks bool
}

// childTimeout ends the wait of a range for its child, so that later corruption is repaired even if nobody reads it.
const childTimeout = time.Hour

type repairState struct {
	isRunning bool
	// needsChild is true while the repair lacks only the first block of the next blockRange.
	// During an attempt it is true until resumeRepair, because the attempt may have passed the new corruption.
	needsChild bool
	// dueTime is zero before the first attempt.
	dueTime time.Time
	backoff wait.Backoff
}

func newCorruptionSet() *corruptionSet {
	return &corruptionSet{signal: make(chan struct{}, 1), unsaved: make(chan struct{}, 1), ranges: map[dataRange]*repairState{}}
}

// addRange reports whether target is new to the set.
func (d *corruptionSet) addRange(target dataRange) bool {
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

func (d *corruptionSet) listRanges() []dataRange {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.ranges))
}

func (d *corruptionSet) countRanges() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.ranges)
}

// selectRange returns the idle range that is due first, unless maxRunningRepairs are running. It
// selects one blockRange at a time, because a block that no peer holds can take a whole timeout.
func (d *corruptionSet) selectRange() (selected dataRange, dueTime time.Time, found bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for target, state := range d.ranges {
		startTime := state.dueTime
		if state.needsChild && d.ranges[dataRange{blockRange, target.number + 1}] != nil {
			startTime = startTime.Add(childTimeout)
		}
		isStartable := !state.isRunning && (target.kind != blockRange || !d.isRepairingBlocks)
		if isStartable && (!found || startTime.Before(dueTime)) {
			selected, dueTime, found = target, startTime, true
		}
	}
	return selected, dueTime, found && d.runningCount < maxRunningRepairs
}

func (d *corruptionSet) startRepair(target dataRange) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state := d.ranges[target]
	state.isRunning, state.needsChild = true, true
	d.runningCount++
	d.isRepairingBlocks = d.isRepairingBlocks || target.kind == blockRange
}

// resumeRepair ends the wait of target for its child.
func (d *corruptionSet) resumeRepair(target dataRange) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state := d.ranges[target]; state != nil {
		state.needsChild = false
		wait.SendSignal(d.signal)
	}
}

// finishRepair removes target if err is nil, and otherwise schedules its next attempt.
func (d *corruptionSet) finishRepair(target dataRange, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state := d.ranges[target]; err != nil {
		state.isRunning, state.needsChild = false, state.needsChild && errors.Is(err, errCorruptChild)
		state.dueTime = time.Now().Add(state.backoff.NextDelay())
	} else {
		delete(d.ranges, target)
		wait.SendSignal(d.unsaved)
	}
	d.runningCount--
	d.isRepairingBlocks = d.isRepairingBlocks && target.kind != blockRange
	wait.SendSignal(d.signal)
}
