package storage

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/purlane/custody/internal/platform/wait"
)

const (
	// scrubBytesPerSecond verifies a terabyte in three days. There is no burst,
	// because it would compete with the replay and the catch-up of a start.
	scrubBytesPerSecond = 4 << 20
	// scrubStepBytes is the amount of data between two pauses.
	scrubStepBytes = 128 << 10
	// scrubPassInterval is the pause after a pass over all data.
	scrubPassInterval = time.Hour
)

// throttleFunc is called with the size of the data that was verified, and may wait.
type throttleFunc = func(byteCount int) error

func skipThrottling(int) error { return nil }

// newThrottle returns a function for one goroutine, which never waits if bytesPerSecond is 0.
func newThrottle(ctx context.Context, bytesPerSecond uint64) throttleFunc {
	if bytesPerSecond == 0 {
		return skipThrottling
	}
	limiter, unchargedBytes := rate.NewLimiter(rate.Limit(bytesPerSecond), scrubStepBytes), 0
	return func(byteCount int) (err error) {
		for unchargedBytes += byteCount; unchargedBytes >= scrubStepBytes && err == nil; unchargedBytes -= scrubStepBytes {
			err = limiter.WaitN(ctx, scrubStepBytes)
		}
		return err
	}
}

// verifiable is one kind of stored data, as the scrubber sees it.
type verifiable interface {
	countRanges() uint64
	// verifyRange reads the range with number from its files, and returns ErrCorrupt if it is corrupt.
	verifyRange(number uint64, throttle throttleFunc) error
}

// scrubber reads all stored data, and reports corruption to the repairer. It knows nothing of the content.
type scrubber struct {
	*environment
	repairer *repairer
	units    [scrubbedKindCount]verifiable
	progress *progressFile
}

// scrubRepeatedly verifies all stored data, again and again, until the store stops.
func (s *scrubber) scrubRepeatedly() {
	pace := newThrottle(s.ctx, scrubBytesPerSecond)
	throttle := func(byteCount int) error {
		s.metrics.scrubbedBytes.Add(float64(byteCount))
		return pace(byteCount)
	}
	for s.ctx.Err() == nil {
		_ = s.retryUntilDone("finish scrubbing", func() error { return s.scrubRanges(throttle) })
		_ = wait.SleepFor(s.ctx, scrubPassInterval)
	}
}

// scrubRanges completes the running pass. It schedules a repair for each corrupt range.
func (s *scrubber) scrubRanges(throttle throttleFunc) error {
	// The counts are fixed first, so that a pass ends although the data grows.
	var rangeCounts [scrubbedKindCount]uint64
	for kind, unit := range s.units {
		rangeCounts[kind] = unit.countRanges()
	}
	saves := rate.Sometimes{Interval: time.Minute}
	for kind := range scrubbedKindCount {
		for number := s.progress.current.Load().ScrubbedRanges[kind]; number < rangeCounts[kind]; number++ {
			target := dataRange{kind, number}
			err := s.repairer.checkRead(target, s.units[kind].verifyRange(number, throttle))
			// The damage is durable before the saved position passes it.
			if errors.Is(err, ErrCorrupt) {
				err = s.checkWrite(s.repairer.saveCorruption())
			}
			if err != nil {
				return err
			}
			saves.Do(func() {
				_ = s.checkWrite(s.progress.saveProgress(func(p *progress) { p.ScrubbedRanges[kind] = number }))
			})
			if err := s.ctx.Err(); err != nil {
				return err
			}
		}
	}
	return s.checkWrite(s.progress.saveProgress(func(p *progress) { clear(p.ScrubbedRanges[:]) }))
}
