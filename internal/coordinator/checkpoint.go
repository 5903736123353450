package coordinator

import (
	"context"
	"crypto/ed25519"

	"github.com/purlane/custody/internal/crypto/frost"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// SignCheckpoint returns the log key's signature on body, the text of the
// checkpoint cosigned, which has five cosignatures. It retries until ctx ends.
func (c *Coordinator) SignCheckpoint(ctx context.Context, logKey *frost.GroupKey, body []byte, cosigned *wire.Checkpoint) ([]byte, error) {
	return c.SignTreeHead(ctx, nil, logKey, func() []byte { return body }, func() *wire.Checkpoint { return cosigned })
}

// SignTreeHead returns the log key's signature on the tree head of the call's
// outcome. It calls getBody only after call.Ordered is closed. getCosigned returns
// that tree head with five cosignatures, or nil while they are unknown.
func (c *Coordinator) SignTreeHead(ctx context.Context, call *Call, logKey *frost.GroupKey, getBody func() []byte, getCosigned func() *wire.Checkpoint) (signature []byte, err error) {
	task := &Task{Call: call, Holders: protocol.AllParties, Threshold: protocol.LogThreshold, NonceCount: 1}
	task.BeginSession = func(signers protocol.PartySet, commitments [][]frost.Commitment) (*wire.Job, FinishSession) {
		job := &wire.Job{Kind: wire.Job_KIND_CHECKPOINT, Checkpoint: getCosigned(), SigningPackage: frost.SumCommitments(commitments)}
		return job, func(results []*wire.JobResult) (protocol.PartySet, error) {
			session, err := frost.NewSession(signers, []frost.Item{{Key: logKey, Message: getBody()}}, commitments)
			if err != nil {
				return 0, err
			}
			signatures, culprits, err := c.AggregateShares(session, results)
			if err == nil {
				signature = signatures[:ed25519.SignatureSize]
			}
			return culprits, err
		}
	}
	err = c.RunTask(ctx, task)
	return signature, err
}

// AggregateShares calls session.Aggregate with the shares of results.
func (c *Coordinator) AggregateShares(session *frost.Session, results []*wire.JobResult) (signatures []byte, culprits protocol.PartySet, err error) {
	shares := make([][]byte, len(results))
	for i, result := range results {
		shares[i] = result.Shares
	}
	return session.Aggregate(c.verifier, shares)
}
