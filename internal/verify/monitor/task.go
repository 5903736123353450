package monitor

import "context"

// task runs one function at a time in the background. The zero value is idle.
// Its methods must not be called concurrently.
type task struct{ done chan struct{} }

func (t *task) startUnlessRunning(run func()) (hasStarted bool) {
	if t.done != nil {
		select {
		case <-t.done:
		default:
			return false
		}
	}
	done := make(chan struct{})
	t.done = done
	go func() {
		defer close(done)
		run()
	}()
	return true
}

// waitUntilIdle returns false if ctx ends first.
func (t *task) waitUntilIdle(ctx context.Context) bool {
	if t.done == nil {
		return true
	}
	select {
	case <-t.done:
		return true
	case <-ctx.Done():
		return false
	}
}
