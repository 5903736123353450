package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"regexp"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/internal/protocol/status"
	"github.com/purlane/custody/internal/replica/logserver"
	"github.com/purlane/custody/internal/replica/storage"
	"github.com/purlane/custody/internal/tlog/cosign"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/polling"
)

// serverInfo is the first line of the server's output.
type serverInfo struct {
	URL    string
	Policy []byte
	// Description states the size of the tree and the cost of opening it.
	Description string
}

// fixedSource publishes one checkpoint and has no keys.
type fixedSource struct {
	note []byte
	size uint64
}

func (fixedSource) IsReady() bool                                 { return true }
func (s fixedSource) GetPublished() ([]byte, uint64)              { return s.note, s.size }
func (fixedSource) CanSign() bool                                 { return false }
func (fixedSource) GetReport() status.Report                      { return status.Report{} }
func (fixedSource) FindKey(string) (logserver.Key, bool)          { return logserver.Key{}, false }
func (fixedSource) DescribeKeyAccess(string) governance.KeyAccess { return governance.KeyAccess{} }
func (fixedSource) ListVoids() governance.Voids                   { return governance.Voids{} }
func (fixedSource) ListProposalIndexes(uint64) []uint64           { return nil }
func (fixedSource) SignProposalList(uint64) cosign.ProposalList   { return cosign.ProposalList{} }
func (fixedSource) SignAbsence(uint64, string) cosign.Absence     { return cosign.Absence{} }
func (fixedSource) SignSummary(uint64) governance.Summary         { return governance.Summary{} }
func (fixedSource) ListKeys(string, int, int) []logserver.Key     { return nil }
func (fixedSource) IsProposalApplied(protocol.Digest) bool        { return false }
func (fixedSource) SignState(uint64, [32]byte) []byte             { return nil }

func (fixedSource) FindNamespace(string) (logserver.Namespace, bool) {
	return logserver.Namespace{}, false
}

func (fixedSource) GetPermissions() governance.Permissions {
	return governance.NewState(new(protocol.Membership)).GetPermissions()
}

func (fixedSource) SignSizeStatement(cosign.Challenge) cosign.SizeStatement {
	return cosign.SizeStatement{}
}

// signTreeHead returns a checkpoint that is signed with test keys, and its policy.
func signTreeHead(keys *protocoltest.Cluster, size uint64, root [32]byte) (note, policy []byte) {
	logKey := protocoltest.DeriveKey("log")
	body := receipt.Checkpoint{Origin: keys.Genesis.Origin, Size: size, Root: root}.Body()
	checkpoint := &wire.Checkpoint{Size: size, Root: root[:], LogSignature: ed25519.Sign(logKey, body)}
	for _, party := range protocol.AllParties.ListMembers()[:protocol.Quorum] {
		cosignature := cosign.Sign(keys.Genesis, party, keys.Secrets(party).CosignerKey, size, root, uint64(time.Now().Unix()))
		checkpoint.Cosignatures = append(checkpoint.Cosignatures, cosignature)
	}
	publicKey := protocoltest.GetPublicKey(logKey)
	return cosign.FormatNote(keys.Genesis, publicKey, checkpoint), cosign.FormatPolicy(keys.Genesis, publicKey)
}

// runServer is the child process of runLoad. It serves until its standard input
// ends, and then prints its resource usage.
func runServer(arguments []string) (err error) {
	flags := flag.NewFlagSet("serve", flag.ExitOnError)
	directory := flags.String("dir", "", "store to serve")
	profilePath := flags.String("cpu-profile", "", "file for a CPU profile")
	if err := parseFlags(flags, arguments, directory); err != nil {
		return err
	}
	start := time.Now()
	store, err := storage.Open(*directory, slog.Default(), nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	size, root := store.GetTreeHead()
	description := fmt.Sprintf("server: %d entries, GOMAXPROCS %d, opened in %v, peak RSS %s",
		size, runtime.GOMAXPROCS(0), time.Since(start).Round(100*time.Microsecond), readPeakMemory())

	keys := protocoltest.NewCluster("example.com/proofbench")
	note, policy := signTreeHead(keys, size, root)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	if *profilePath != "" {
		profile, err := os.Create(*profilePath)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	if err := json.NewEncoder(os.Stdout).Encode(serverInfo{"http://" + listener.Addr().String(), policy, description}); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, os.Stdin)
	}()
	err = logserver.New(store, fixedSource{note, size}, keys.Genesis, config.PublicBandwidth{}, slog.Default(), nil).Serve(ctx, listener)
	fmt.Printf("server: %.1f s of CPU, peak RSS %s\n", polling.GetCPUTime().Seconds(), readPeakMemory())
	return err
}

func readPeakMemory() string {
	text, _ := os.ReadFile("/proc/self/status")
	if match := regexp.MustCompile(`VmHWM:\s*(.*)`).FindSubmatch(text); match != nil {
		return string(match[1])
	}
	return "unknown"
}
