//go:build !linux

package delayproxy

import (
	"context"
	"time"

	"github.com/purlane/custody/internal/platform/wait"
)

type delayTimer struct{ ctx context.Context }

func newDelayTimer(ctx context.Context) (*delayTimer, error) { return &delayTimer{ctx}, nil }

func (t *delayTimer) sleepUntil(deadline time.Time) error { return wait.SleepUntil(t.ctx, deadline) }
