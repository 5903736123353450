package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"github.com/transparency-dev/tessera"
	"github.com/transparency-dev/tessera/storage/posix"
	badger "github.com/transparency-dev/tessera/storage/posix/antispam"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/sync/errgroup"
)

const (
	tesseraOrigin = "peers.invalid/tessera"
	// maxOutstanding replaces Tessera's pushback limits, which would refuse
	// requests well below its saturation rate.
	maxOutstanding         = 1 << 22
	maxConcurrentBatches   = 1 << 14
	checkpointPollInterval = time.Millisecond
)

type tesseraCommand struct {
	Port int `help:"Client port. Tiles are served on PORT+1." required:""`
	serverOptions

	BatchSize          uint          `help:"Maximum number of entries in a write." default:"8192"`
	BatchAge           time.Duration `help:"Maximum delay before a write. It must exceed the duration of a write, or writes queue up." default:"35ms"`
	CheckpointInterval time.Duration `help:"Minimum time between checkpoints; Tessera refuses less than 100ms." default:"100ms"`
	Deduplication      string        `help:"persistent (Badger behind the cache) or memory (the last 262,144 entries only)." enum:"persistent,memory" default:"persistent"`
}

func (c *tesseraCommand) Run(ctx context.Context) error {
	if err := createEmptyDirectory(c.Dir); err != nil {
		return err
	}
	clientListener, err := net.Listen("tcp", c.getListenAddress(c.Port).String())
	if err != nil {
		return err
	}
	defer clientListener.Close()
	tileListener, err := net.Listen("tcp", c.getListenAddress(c.Port+1).String())
	if err != nil {
		return err
	}
	defer tileListener.Close()
	handleBatch, err := c.openLog(ctx)
	if err != nil {
		return fmt.Errorf("open the log in %s: %w", c.Dir, err)
	}
	group, ctx := errgroup.WithContext(ctx)
	tileServer := &http.Server{Handler: http.FileServer(http.Dir(filepath.Join(c.Dir, "log"))), ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = tileServer.Close() })
	group.Go(func() error {
		if err := tileServer.Serve(tileListener); ctx.Err() == nil {
			return err
		}
		return nil
	})
	group.Go(func() error { return (&server{}).serveClients(ctx, clientListener, handleBatch) })
	return group.Wait()
}

func deriveTesseraKeys() (note.Signer, note.Verifier, error) {
	signerKey, verifierKey, err := note.GenerateKey(bytes.NewReader(deriveSeed("tessera", 0)), tesseraOrigin)
	if err != nil {
		return nil, nil, err
	}
	signer, err := note.NewSigner(signerKey)
	if err != nil {
		return nil, nil, err
	}
	verifier, err := note.NewVerifier(verifierKey)
	return signer, verifier, err
}

func (c *tesseraCommand) openLog(ctx context.Context) (batchHandler, error) {
	signer, _, err := deriveTesseraKeys()
	if err != nil {
		return nil, err
	}
	driver, err := posix.New(ctx, posix.Config{Path: filepath.Join(c.Dir, "log")})
	if err != nil {
		return nil, err
	}
	var antispam tessera.Antispam
	if c.Deduplication == "persistent" {
		antispam, err = badger.NewAntispam(ctx, filepath.Join(c.Dir, "antispam"), badger.AntispamOpts{PushbackThreshold: maxOutstanding})
		if err != nil {
			return nil, err
		}
	}
	appender, _, reader, err := tessera.NewAppender(ctx, driver, tessera.NewAppendOptions().
		WithCheckpointSigner(signer).WithCheckpointInterval(c.CheckpointInterval).
		WithBatching(c.BatchSize, c.BatchAge).WithPushback(maxOutstanding).
		WithAntispam(tessera.DefaultAntispamInMemorySize, antispam))
	if err != nil {
		return nil, err
	}
	awaiter := tessera.NewPublicationAwaiter(ctx, reader.ReadCheckpoint, checkpointPollInterval)
	// Add looks up duplicates synchronously, so batches run concurrently.
	semaphore := make(chan struct{}, maxConcurrentBatches)
	return func(connection *serverConnection, batch []byte) {
		semaphore <- struct{}{}
		go func() {
			defer func() { <-semaphore }()
			indexes, checkpoint, err := publishBatch(ctx, appender, awaiter, batch)
			result := batchResult{Digest: sha256.Sum256(batch), Indexes: indexes}
			if err != nil {
				result.Refusal = err.Error()
			}
			connection.sendReply(&reply{Batches: []batchResult{result}, Checkpoint: checkpoint})
		}()
	}, nil
}

// publishBatch logs each request as its own entry, and waits for a checkpoint
// that covers them all.
func publishBatch(ctx context.Context, appender *tessera.Appender, awaiter *tessera.PublicationAwaiter, batch []byte) (indexes []uint64, checkpoint []byte, err error) {
	entries, err := splitBatch(batch)
	if err != nil {
		return nil, nil, err
	}
	futures := make([]tessera.IndexFuture, len(entries))
	for i, entry := range entries {
		futures[i] = appender.Add(ctx, tessera.NewEntry(entry))
	}
	var highest tessera.Index
	for _, future := range futures {
		index, err := future()
		if err != nil {
			return nil, nil, err
		}
		indexes, highest.Index = append(indexes, index.Index), max(highest.Index, index.Index)
	}
	_, checkpoint, err = awaiter.Await(ctx, func() (tessera.Index, error) { return highest, nil })
	return indexes, checkpoint, err
}
