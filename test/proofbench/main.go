// Command proofbench measures the production store and log server on a large
// tree. docs/reference/bench.md has the commands.
//
//	proofbench build --dir DIR [--entries N]
//	proofbench run --dir DIR [--clients N] [--rate R] [--cold] ...
package main

import (
	"errors"
	"flag"
	"log"
	"os"
)

func main() {
	log.SetFlags(0)
	commands := map[string]func(arguments []string) error{"build": runBuild, "serve": runServer, "run": runLoad}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: proofbench build|run --dir DIR [flags]")
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func parseFlags(flags *flag.FlagSet, arguments []string, directory *string) error {
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if *directory == "" {
		return errors.New("--dir is required")
	}
	return nil
}
