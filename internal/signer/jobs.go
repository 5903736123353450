package signer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// serveJobs runs one worker for each workspace until conn ends. All nonces are
// created for conn and erased before serveJobs returns.
func (s *Signer) serveJobs(conn *transport.Conn, workspaces []workspace) error {
	conn.Send(&wire.SignerHello{Purpose: wire.SignerHello_PURPOSE_SIGNING})
	scheduler := newScheduler(len(workspaces))
	var workers sync.WaitGroup
	for i := range workspaces {
		workers.Go(func() { s.runWorker(conn, scheduler, &workspaces[i]) })
	}
	defer workers.Wait()
	defer scheduler.close()
	s.isReady.Store(true)
	defer s.isReady.Store(false)
	for {
		frame, err := conn.ReceiveFrame()
		if err != nil {
			return err
		}
		if err := handleCommand(scheduler, frame); err != nil {
			return err
		}
	}
}

func handleCommand(scheduler *scheduler, frame []byte) error {
	var command wire.SignerCommand
	if err := transport.Unmarshal(frame, &command); err != nil {
		return fmt.Errorf("decode command: %w", err)
	}
	if command.Coordinator < 1 || command.Coordinator > protocol.PartyCount {
		return fmt.Errorf("command has coordinator %d, expected 1 to %d", command.Coordinator, protocol.PartyCount)
	}
	coordinator := protocol.PartyID(command.Coordinator)
	switch body := command.Body.(type) {
	case *wire.SignerCommand_Job:
		return scheduler.enqueueJob(coordinator, body.Job, len(frame))
	case *wire.SignerCommand_OpenPool:
		scheduler.replacePool(coordinator, nil) // Two at once could exceed RLIMIT_MEMLOCK.
		pool, err := newPool(body.OpenPool)
		if err != nil {
			return err
		}
		scheduler.replacePool(coordinator, pool)
	case *wire.SignerCommand_ClosePool:
		scheduler.replacePool(coordinator, nil)
	default:
		return fmt.Errorf("command for %s has no known body", coordinator)
	}
	return nil
}

func (s *Signer) runWorker(conn *transport.Conn, scheduler *scheduler, space *workspace) {
	for {
		next, ok := scheduler.takeTask(space)
		if !ok {
			return
		}
		start := time.Now()
		if next.job != nil {
			answer, err := s.answerJob(next, space)
			conn.Send(answer)
			scheduler.finishJob(next, time.Since(start), err)
		} else {
			commitments := frost.GenerateNonces(&space.entropyState, space.nonces[:refillSize])
			scheduler.finishRefill(next, time.Since(start), space, func(firstSequence uint64) {
				conn.Send(&wire.SigningEvent{PoolId: next.pool.id, Body: &wire.SigningEvent_Commitments{
					Commitments: &wire.NonceCommitments{FirstSequence: firstSequence, Commitments: commitments},
				}})
			})
		}
		s.metrics.busySeconds[next.account.coordinator-1].Add(time.Since(start).Seconds())
	}
}

// answerJob returns the job's shares, or a refusal and its cause. No copy of the
// job's nonces is left in the pool or in space.
func (s *Signer) answerJob(next task, space *workspace) (*wire.SigningEvent, error) {
	request, coordinator := next.job.Request, next.account.coordinator
	var shares []byte
	err := next.nonceErr
	if err == nil {
		shares, err = s.gate.signJob(next.job, space)
	}
	response := &wire.SigningResponse{FirstSequence: request.FirstSequence, JobId: next.job.Id}
	if err != nil {
		response.Refusal = fmt.Sprintf("%.200s", err)
		s.metrics.refusals[coordinator-1].Inc()
		level := slog.LevelWarn
		if errors.Is(err, errNoShare) {
			level = slog.LevelInfo
		}
		s.refusalLog.Do(func() {
			s.logger.Log(context.Background(), level, "refused to sign", "coordinator", coordinator.String(), "error", response.Refusal)
		})
	} else {
		response.Shares = shares
		s.metrics.shares.Add(float64(request.CountNonces()))
	}
	return &wire.SigningEvent{PoolId: request.PoolId, Body: &wire.SigningEvent_Response{Response: response}}, err
}
