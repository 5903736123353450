package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/purlane/custody/internal/platform/durable"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/polling"
)

type loadOptions struct {
	clientCount     int
	rate            float64
	duration        time.Duration
	seed            uint64
	skipsCheckpoint bool
	usesInclusion   bool
}

func runLoad(arguments []string) error {
	var options loadOptions
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	directory := flags.String("dir", "", "store that `proofbench build` wrote")
	serverCPUs := flags.String("server-cpus", "", "CPU list for taskset, such as 0-7; by default the server is not pinned")
	profilePath := flags.String("cpu-profile", "", "file for a CPU profile of the server")
	isCold := flags.Bool("cold", false, "evict the store from the page cache first, instead of reading it")
	flags.IntVar(&options.clientCount, "clients", 500, "number of clients, each with its own connection")
	flags.Float64Var(&options.rate, "rate", -1, "polls per second of all clients; 0 is unlimited, and the default is one per client")
	flags.DurationVar(&options.duration, "duration", 30*time.Second, "length of the run")
	flags.Uint64Var(&options.seed, "seed", 1, "seed of the old sizes")
	flags.BoolVar(&options.skipsCheckpoint, "proofs-only", false, "fetch the checkpoint once, not in every poll")
	flags.BoolVar(&options.usesInclusion, "inclusion", false, "fetch inclusion proofs of regenerated entries, not consistency proofs")
	if err := parseFlags(flags, arguments, directory); err != nil {
		return err
	}
	if err := preparePageCache(*directory, *isCold); err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := []string{executable, "serve", "--dir", *directory, "--cpu-profile", *profilePath}
	if *serverCPUs != "" {
		command = append([]string{"taskset", "--cpu-list", *serverCPUs}, command...)
	}
	debug.SetGCPercent(1000) // This affects only the clients.
	return runWithServer(exec.Command(command[0], command[1:]...), func(server serverInfo) error { return runClients(server, options) })
}

// preparePageCache evicts or reads every file in directory.
func preparePageCache(directory string, isCold bool) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if isCold {
			return errors.Join(durable.SyncData(file), durable.DropCache(file, 0))
		}
		_, err = bufio.NewReaderSize(struct{ io.Reader }{file}, 1<<20).WriteTo(struct{ io.Writer }{io.Discard})
		return err
	})
}

// runWithServer calls run while the server process is up, and copies its output.
func runWithServer(command *exec.Cmd, run func(serverInfo) error) error {
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	pipe, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	var server serverInfo
	output := bufio.NewReader(pipe)
	line, err := output.ReadBytes('\n')
	if err = errors.Join(err, json.Unmarshal(line, &server)); err == nil {
		fmt.Println(server.Description)
		err = run(server)
	}
	input.Close()
	_, copyErr := io.Copy(os.Stdout, output)
	return errors.Join(err, copyErr, command.Wait())
}

func runClients(server serverInfo, options loadOptions) error {
	policy, err := receipt.ParsePolicy(server.Policy)
	if err != nil {
		return err
	}
	verifier, polls := receipt.NewVerifier(policy), make([]polling.PollFunc, max(options.clientCount, 0))
	for i := range polls {
		client := &proofClient{baseURL: server.URL, options: options, verifier: verifier, random: rand.New(rand.NewPCG(options.seed, uint64(i)))}
		defer client.transport.CloseIdleConnections()
		if err := client.updateCheckpoint(context.Background()); err != nil {
			return err
		}
		polls[i] = client.runPoll
	}
	var interval time.Duration
	if options.rate < 0 {
		interval = time.Second
	} else if options.rate > 0 {
		interval = time.Duration(float64(time.Second) * float64(len(polls)) / options.rate)
	}
	summary := polling.Run(context.Background(), polls, interval, options.duration)
	fmt.Print(summary)
	return summary.CheckSuccess()
}
