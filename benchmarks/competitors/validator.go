package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cometlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/lp2p"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/purlane/custody/internal/platform/wait"
)

type validatorCommand struct {
	Index int       `help:"Index of this validator in --hosts, 0 to 6." required:""`
	Hosts []address `help:"Client addresses of all seven validators. Each also uses PORT+1." required:"" placeholder:"HOST:PORT"`
	serverOptions

	TimeoutPropose time.Duration `help:"Wait for a proposal; the cost of each turn of a failed proposer." default:"1s"`
	TimeoutVote    time.Duration `help:"Wait for more prevotes or precommits after a quorum without a decision." default:"10ms"`
	TimeoutCommit  time.Duration `help:"Pause between blocks." default:"0s"`
	GossipSleep    time.Duration `help:"Polling interval of the consensus gossip routines." default:"2ms"`
	FlushThrottle  time.Duration `help:"Delay before a peer connection is flushed." default:"0s"`
	BlockSize      int64         `help:"Maximum block size in bytes." default:"16777216"`
	Database       string        `help:"Block store: goleveldb, or pebbledb in a build with that tag." enum:"pebbledb,goleveldb" default:"goleveldb"`
	// Gossip cuts the client's upload to a seventh, but adds a hop and floods each
	// transaction over all links. Use it if the client's link is the limit; see
	// journal/peers.md.
	Gossip bool `help:"Gossip transactions between mempools. Needed by load --submit one."`
	// Libp2p uses UDP, which the delay proxy cannot forward. Compare it on separate
	// machines; see journal/peers.md.
	Libp2p bool `name:"libp2p" help:"Use CometBFT's experimental QUIC transport."`
}

func (c *validatorCommand) Run(ctx context.Context) error {
	if len(c.Hosts) != validatorCount || c.Index < 0 || c.Index >= validatorCount {
		return fmt.Errorf("index is %d of %d hosts, expected 0 to 6 of 7", c.Index, len(c.Hosts))
	}
	if err := createEmptyDirectory(c.Dir); err != nil {
		return err
	}
	clients := &server{}
	validator, err := c.createNode(&orderingApplication{clients: clients})
	if err != nil {
		return fmt.Errorf("create validator %d: %w", c.Index, err)
	}
	if err := validator.Start(); err != nil {
		return fmt.Errorf("start validator %d: %w", c.Index, err)
	}
	// Clients are admitted only to a full mesh, so that no run measures startup.
	for validator.Switch().Peers().Size() < validatorCount-1 || validator.ConsensusReactor().WaitSync() {
		if err := wait.SleepFor(ctx, pollInterval); err != nil {
			return err
		}
	}
	listener, err := net.Listen("tcp", c.getListenAddress(c.Hosts[c.Index].port).String())
	if err != nil {
		return err
	}
	return clients.serveClients(ctx, listener, func(_ *serverConnection, batch []byte) {
		// Another validator may still accept the batch. If none does, the client
		// counts a miss after its timeout.
		if err := validator.Mempool().CheckTx(batch, nil, mempool.TxInfo{}); err != nil {
			slog.Debug("mempool refused a batch", "error", err)
		}
	})
}

func deriveValidatorKey(purpose string, index int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(deriveSeed(purpose, index))
}

func (c *validatorCommand) createNode(application abci.Application) (*node.Node, error) {
	settings, err := c.buildConfig()
	if err != nil {
		return nil, err
	}
	for _, name := range []string{config.DefaultConfigDir, config.DefaultDataDir} {
		if err := os.Mkdir(filepath.Join(c.Dir, name), 0o700); err != nil {
			return nil, err
		}
	}
	genesis := &types.GenesisDoc{ChainID: "peers", GenesisTime: time.Unix(1e9, 0).UTC(), ConsensusParams: types.DefaultConsensusParams()}
	genesis.ConsensusParams.Block.MaxBytes = c.BlockSize
	for index := range validatorCount {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: deriveValidatorKey("validator", index).PubKey(), Power: 1})
	}
	return node.NewNode(settings,
		privval.NewFilePV(deriveValidatorKey("validator", c.Index), settings.PrivValidatorKeyFile(), settings.PrivValidatorStateFile()),
		&p2p.NodeKey{PrivKey: deriveValidatorKey("node", c.Index)},
		proxy.NewConnSyncLocalClientCreator(application),
		func() (*types.GenesisDoc, error) { return genesis, genesis.ValidateAndComplete() },
		config.DefaultDBProvider, node.DefaultMetricsProvider(settings.Instrumentation),
		cometlog.NewFilter(cometlog.NewTMLogger(cometlog.NewSyncWriter(os.Stderr)), cometlog.AllowError()))
}

func (c *validatorCommand) buildConfig() (*config.Config, error) {
	settings := config.DefaultConfig().SetRoot(c.Dir)
	settings.DBBackend = c.Database
	settings.RPC.ListenAddress = ""
	settings.TxIndex.Indexer = "null"
	settings.Storage.DiscardABCIResponses = true

	consensus := settings.Consensus
	consensus.TimeoutPropose, consensus.TimeoutProposeDelta = c.TimeoutPropose, c.TimeoutPropose/4
	consensus.TimeoutPrevote, consensus.TimeoutPrevoteDelta = c.TimeoutVote, c.TimeoutVote
	consensus.TimeoutPrecommit, consensus.TimeoutPrecommitDelta = c.TimeoutVote, c.TimeoutVote
	consensus.TimeoutCommit, consensus.SkipTimeoutCommit = c.TimeoutCommit, c.TimeoutCommit == 0
	consensus.CreateEmptyBlocks = false
	consensus.PeerGossipSleepDuration = c.GossipSleep

	settings.Mempool.Recheck, settings.Mempool.Broadcast = false, c.Gossip
	settings.Mempool.Size, settings.Mempool.CacheSize = 100000, 200000

	network := settings.P2P
	network.ListenAddress = "tcp://" + c.getListenAddress(c.Hosts[c.Index].port+1).String()
	network.PexReactor, network.AddrBookStrict, network.AllowDuplicateIP = false, false, true
	network.FlushThrottleTimeout, network.MaxPacketMsgPayloadSize = c.FlushThrottle, 1<<17
	network.SendRate, network.RecvRate = 1<<34, 1<<34
	network.LibP2PConfig.Enabled = c.Libp2p
	// Only the higher index of a pair dials, which avoids duplicate connections.
	var peers []string
	for index, host := range c.Hosts[:c.Index] {
		key, peerAddress := deriveValidatorKey("node", index), host.addToPort(1).String()
		if !c.Libp2p {
			peers = append(peers, p2p.IDAddressString(p2p.PubKeyToID(key.PubKey()), peerAddress))
			continue
		}
		id, err := lp2p.IDFromPrivateKey(key)
		if err != nil {
			return nil, err
		}
		network.LibP2PConfig.BootstrapPeers = append(network.LibP2PConfig.BootstrapPeers,
			config.LibP2PBootstrapPeer{Host: peerAddress, ID: id.String(), Persistent: true})
	}
	network.PersistentPeers = strings.Join(peers, ",")
	return settings, settings.ValidateBasic()
}

// orderingApplication numbers requests and stores nothing.
type orderingApplication struct {
	abci.BaseApplication
	clients   *server
	nextIndex uint64
}

// FinalizeBlock notifies the clients at the earliest durable point: CometBFT has
// synced the block and its commit, but not yet its own state.
func (a *orderingApplication) FinalizeBlock(ctx context.Context, block *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	message := &reply{Height: block.Height, BlockHash: block.Hash}
	for _, batch := range block.Txs {
		result := batchResult{Digest: sha256.Sum256(batch), FirstIndex: a.nextIndex}
		entries, err := splitBatch(batch)
		if err != nil {
			result.Refusal = err.Error()
		}
		a.nextIndex += uint64(len(entries))
		message.Batches = append(message.Batches, result)
	}
	a.clients.broadcastReply(message)
	return a.BaseApplication.FinalizeBlock(ctx, block)
}
