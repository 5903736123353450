package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/purlane/custody/internal/dev/delayproxy"
	"github.com/purlane/custody/internal/dev/loadgen"
)

const (
	// proxyPortOffset is the distance from a server's port to that of its proxy.
	proxyPortOffset = 2 * validatorCount
	faultCount      = 2
)

type localCommand struct {
	loadOptions
	Dir        string        `help:"Directory for data and logs, which must be empty or absent. It is kept." required:"" placeholder:"DIR"`
	Port       int           `help:"First of 28 consecutive ports." required:""`
	RTT        time.Duration `name:"rtt" help:"Round-trip time between validators, and between the client and each server."`
	Fault      string        `help:"What happens to two validators before the load: none, kill or pause." enum:"none,kill,pause" default:"none"`
	ServerFlag []string      `help:"Flag for every server, such as --server-flag=--timeout-propose=100ms. Repeatable." sep:"none" placeholder:"FLAG"`
}

func (c *localCommand) Run(ctx context.Context) error {
	serverCount := 1
	if c.Peer == peerCometBFT {
		serverCount = validatorCount
	} else if c.Fault != "none" {
		return fmt.Errorf("fault is %q, expected none for a single node", c.Fault)
	}
	if c.RTT > 0 && slices.Contains(c.ServerFlag, "--libp2p") {
		return fmt.Errorf("rtt is %s, expected 0 with --libp2p: the delay proxy forwards only TCP", c.RTT)
	}
	if err := createEmptyDirectory(c.Dir); err != nil {
		return err
	}
	hosts := make([]address, serverCount)
	for index := range hosts {
		hosts[index] = c.getServerAddress(index)
		if c.RTT == 0 {
			continue
		}
		hosts[index].port += proxyPortOffset
		for offset := range 2 {
			proxy, err := delayproxy.Listen(hosts[index].addToPort(offset).String(), c.getServerAddress(index).addToPort(offset).String(), delayproxy.Bottlenecks{})
			if err != nil {
				return err
			}
			defer proxy.Close()
			proxy.SetRoundTrip(c.RTT)
		}
	}

	ctx, cancel := context.WithCancelCause(ctx)
	var servers []*os.Process
	var processes []loadgen.Process
	exits := make(chan struct{}, serverCount)
	defer func() {
		cancel(nil)
		for range servers {
			<-exits
		}
	}()
	for index := range hosts {
		command, err := c.startServer(ctx, index, hosts)
		if err != nil {
			return fmt.Errorf("start server %d: %w", index, err)
		}
		servers = append(servers, command.Process)
		isFaulty := c.Fault != "none" && index >= serverCount-faultCount
		if !isFaulty {
			processes = append(processes, loadgen.Process{Role: c.Peer, PID: command.Process.Pid})
		}
		go func() {
			if err := command.Wait(); !isFaulty {
				cancel(fmt.Errorf("server %d exited, see its log in %s: %w", index, c.Dir, err))
			}
			exits <- struct{}{}
		}()
	}
	peer, err := c.connectPeer(ctx, hosts)
	if err != nil {
		return err
	}
	if signal, found := map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}[c.Fault]; found {
		for _, process := range servers[serverCount-faultCount:] {
			if err := process.Signal(signal); err != nil {
				return fmt.Errorf("%s process %d: %w", c.Fault, process.Pid, err)
			}
		}
	}
	return c.runLoad(ctx, peer, processes)
}

func (c *localCommand) getServerAddress(index int) address {
	return address{"127.0.0.1", c.Port + 2*index}
}

// startServer starts a process that is killed when ctx ends. It reaches the other
// servers at hosts.
func (c *localCommand) startServer(ctx context.Context, index int, hosts []address) (*exec.Cmd, error) {
	arguments := []string{"tessera", "--port", strconv.Itoa(c.Port)}
	if c.Peer == peerCometBFT {
		names := make([]string, len(hosts))
		for i, host := range hosts {
			names[i] = host.String()
		}
		names[index] = c.getServerAddress(index).String()
		arguments = []string{"validator", "--index", strconv.Itoa(index), "--hosts", strings.Join(names, ",")}
		if c.Submit == "one" {
			arguments = append(arguments, "--gossip")
		}
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(c.Dir, "server"+strconv.Itoa(index))
	logFile, err := os.Create(directory + ".log")
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	arguments = append(arguments, "--dir", directory)
	if c.Peer == peerVault {
		executable, arguments = "vault", listVaultArguments(c.getServerAddress(index))
	}
	command := exec.CommandContext(ctx, executable, slices.Concat(arguments, c.ServerFlag)...)
	command.Env = append(command.Environ(), "GOGC="+cmp.Or(os.Getenv("GOGC"), strconv.Itoa(gcPercent)))
	command.Stdout, command.Stderr = logFile, logFile
	return command, command.Start()
}
