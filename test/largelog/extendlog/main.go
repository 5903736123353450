// Command extendlog appends a long history to a stopped `custody dev` directory.
package main

import (
	"context"
	"flag"
	"log"
	"log/slog"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/test/largelog"
)

func main() {
	options := largelog.Options{Logger: slog.Default()}
	directory := flag.String("dir", "", "directory of a stopped `custody dev`")
	flag.IntVar(&options.KeyCount, "keys", devnet.DefaultKeyCount, "number of keys in the directory")
	flag.BoolVar(&options.HasPayouts, "payouts", false, "generate payouts with random fields and salts, instead of compressible requests")
	flag.Uint64Var(&options.FirstNumber, "first", 0, "number of requests that earlier runs have appended")
	flag.Uint64Var(&options.RequestCount, "requests", 0, "number of requests to append")
	flag.Uint64Var(&options.RequestsPerEnvelope, "envelope-requests", 2048, "requests in each envelope")
	flag.Uint64Var(&options.EnvelopesPerBlock, "block-envelopes", 1, "envelopes in each block")
	if flag.Parse(); *directory == "" || options.KeyCount < 1 || options.RequestsPerEnvelope*options.EnvelopesPerBlock == 0 {
		log.Fatal("-dir is required, and -keys, -envelope-requests and -block-envelopes must be positive")
	}
	if err := largelog.ExtendLog(context.Background(), *directory, options); err != nil {
		log.Fatal(err)
	}
}
