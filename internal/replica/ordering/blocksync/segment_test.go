package blocksync

import (
	"bytes"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
)

// testChain is a chain in which a block's certificate is its digest.
type testChain []*protocol.Block

func newTestChain(length int, timestampMS uint64) testChain {
	var chain testChain
	var parent protocol.Digest
	for height := uint64(1); height <= uint64(length); height++ {
		block := &protocol.Block{Version: protocol.CurrentBlockVersion, Height: height, View: height, ParentView: height - 1, Parent: parent, TimestampMS: timestampMS}
		chain, parent = append(chain, block), block.ComputeDigest()
	}
	return chain
}

func (c testChain) verifyCertificate(block *protocol.Block, certificate []byte) error {
	if digest := block.ComputeDigest(); block.Height > uint64(len(c)) || digest != c[block.Height-1].ComputeDigest() || !bytes.Equal(certificate, digest[:]) {
		return errors.New("invalid certificate")
	}
	return nil
}

func (c testChain) encodeBlocks(isCertified func(height uint64) bool) []*wire.SyncedBlock {
	var blocks []*wire.SyncedBlock
	for _, block := range c {
		synced := &wire.SyncedBlock{Block: block.Marshal()}
		if digest := block.ComputeDigest(); isCertified(block.Height) {
			synced.Certificate = digest[:]
		}
		blocks = append(blocks, synced)
	}
	return blocks
}

func TestBlocksWaitForALaterCertificate(t *testing.T) {
	chain := newTestChain(10, 1)
	blocks := chain.encodeBlocks(func(height uint64) bool { return height == 3 || height == 10 })
	current := &segment{verify: chain.verifyCertificate, nextHeight: 1}
	for _, step := range []struct{ from, to, expectedCount int }{{0, 5, 3}, {5, 8, 0}, {8, 10, 7}} {
		if proven, err := current.appendBlocks(blocks[step.from:step.to]); err != nil || len(proven) != step.expectedCount {
			t.Fatalf("blocks %d to %d proved %d with error %v, expected %d", step.from+1, step.to, len(proven), err, step.expectedCount)
		}
	}
}

func TestUnverifiedCertificatesAreNotKept(t *testing.T) {
	chain := newTestChain(200, 1)
	blocks := chain.encodeBlocks(func(uint64) bool { return true })
	blocks[4].Certificate = []byte("forged")
	proven, err := (&segment{verify: chain.verifyCertificate, nextHeight: 1}).appendBlocks(blocks)
	if err != nil || len(proven) != len(chain) {
		t.Fatalf("proved %d blocks with error %v", len(proven), err)
	}
	for _, finalized := range proven {
		if finalized.Certificate != nil && chain.verifyCertificate(finalized.Block, finalized.Certificate) != nil {
			t.Errorf("block %d keeps an invalid certificate", finalized.Block.Height)
		}
	}
}

func TestFalseChainsAreRefused(t *testing.T) {
	chain := newTestChain(4, 1)
	honest, forked := chain.encodeBlocks(func(height uint64) bool { return height == 4 }), newTestChain(4, 2).encodeBlocks(func(uint64) bool { return true })
	for name, blocks := range map[string][]*wire.SyncedBlock{
		"another chain":    forked,
		"a false ancestor": {honest[0], {Block: forked[1].Block}, honest[2], honest[3]},
		"a gap":            {honest[0], honest[2], honest[3]},
		"a later start":    honest[1:],
	} {
		if proven, err := (&segment{verify: chain.verifyCertificate, nextHeight: 1}).appendBlocks(blocks); err == nil {
			t.Errorf("%s proved %d blocks without an error", name, len(proven))
		}
	}
}

func FuzzExtend(f *testing.F) {
	chain := newTestChain(3, 1)
	f.Add(transport.Marshal(&wire.SyncResponse{Blocks: chain.encodeBlocks(func(height uint64) bool { return height == 3 })}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var response wire.SyncResponse
		if proto.Unmarshal(data, &response) != nil {
			return
		}
		proven, _ := (&segment{verify: chain.verifyCertificate, nextHeight: 1}).appendBlocks(response.Blocks)
		for i, finalized := range proven {
			if finalized.Block.ComputeDigest() != chain[i].ComputeDigest() {
				t.Fatalf("proved the false block %+v", finalized.Block)
			}
		}
	})
}
