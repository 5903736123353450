package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/replica/ordering"
	"github.com/purlane/custody/internal/tlog/epochs"
)

// surveyEpochs enters the latest epoch that any party proves, if the data directory has no
// vote log. The known epoch may then have ended long ago, and the holders of its retired keys
// can answer first. So it waits for the answer or the timeout of every party.
func (n *node) surveyEpochs(ctx context.Context) error {
	if _, err := os.Stat(ordering.GetVoteLogPath(n.configuration.DataDirectory)); !errors.Is(err, fs.ErrNotExist) {
		return nil // Opening the vote log reports any other error.
	}
	known := n.configuration.Membership
	serverCtx, stopServing := context.WithCancel(ctx)
	var server errgroup.Group
	// Another party may be waiting for this one's answer.
	server.Go(func() error { return n.serveWithoutEpoch(serverCtx, n.identity.BindToEpoch(known.Epoch, nil), known) })
	var proven [protocol.PartyCount]*protocol.Membership
	var queries sync.WaitGroup
	for index, endpoint := range n.configuration.Endpoints {
		queries.Go(func() {
			follower, followerCtx := epochs.NewFollower(ctx, n.identity, known)
			follower.QueryAddress(followerCtx, endpoint.Address)
			if endpoint.FallbackAddress != "" {
				follower.QueryAddress(followerCtx, endpoint.FallbackAddress)
			}
			proven[index] = follower.Stop()
		})
	}
	queries.Wait()
	stopServing()
	if err := server.Wait(); err != nil || ctx.Err() != nil {
		return err
	}
	latest, err := selectLatestEpoch(proven[:])
	if err != nil {
		return err
	}
	return n.enterEpoch(latest)
}

// selectLatestEpoch returns the membership that extends all others. proven holds that of party i at index i-1.
func selectLatestEpoch(proven []*protocol.Membership) (*protocol.Membership, error) {
	latestIndex := 0
	for index, membership := range proven {
		if membership.Epoch > proven[latestIndex].Epoch {
			latestIndex = index
		}
	}
	latest := proven[latestIndex]
	for index, membership := range proven {
		for ; membership != nil; membership = membership.Previous {
			if !bytes.Equal(membership.Entry, latest.GetEpoch(membership.Epoch).Entry) {
				return nil, fmt.Errorf("%s and %s prove different memberships for epoch %d, so retired keys have forged one; replace genesis_file with a current copy from another operator",
					protocol.PartyID(index+1), protocol.PartyID(latestIndex+1), membership.Epoch)
			}
		}
	}
	return latest, nil
}
