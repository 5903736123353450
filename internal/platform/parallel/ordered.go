// Package parallel runs tasks on all cores and consumes their results in order.
package parallel

import "runtime"

// Ordered runs up to two tasks for each core. Its methods, and consume, run in one goroutine.
type Ordered[Result any] struct {
	consume func(Result) error
	// running holds the tasks that are not consumed yet, oldest first.
	running []chan Result
	err     error
}

// NewOrdered returns an Ordered that passes each result to consume, until that fails.
// The caller must call Wait.
func NewOrdered[Result any](consume func(Result) error) *Ordered[Result] {
	return &Ordered[Result]{consume: consume}
}

// StartTask starts task, after consuming the oldest result if no slot is free. It
// returns the first error of consume so far.
func (o *Ordered[Result]) StartTask(task func() Result) error {
	if len(o.running) >= 2*runtime.GOMAXPROCS(0) {
		o.consumeOldest()
	}
	done := make(chan Result, 1)
	o.running = append(o.running, done)
	go func() { done <- task() }()
	return o.err
}

func (o *Ordered[Result]) consumeOldest() {
	result := <-o.running[0]
	o.running = o.running[1:]
	if o.err == nil {
		o.err = o.consume(result)
	}
}

// Wait returns the first error of consume once all tasks have ended.
func (o *Ordered[Result]) Wait() error {
	for len(o.running) > 0 {
		o.consumeOldest()
	}
	return o.err
}
