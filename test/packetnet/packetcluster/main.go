// Command packetcluster starts a development cluster on an emulated network, by
// default the reference network, runs its arguments as a command that can reach
// the cluster, and prints the traffic of each link during that command.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/test/packetnet"
)

func main() {
	conditions := packetnet.Reference
	options := devnet.Options{GetLinkHost: packetnet.GetLinkHost}
	flag.StringVar(&options.Directory, "dir", "", "directory of the cluster")
	flag.StringVar(&options.Executable, "binary", "custody", "path of the custody binary")
	flag.DurationVar(&conditions.RoundTrip, "rtt", conditions.RoundTrip, "round-trip time")
	flag.Float64Var(&conditions.LossPercent, "loss", conditions.LossPercent, "percentage of lost packets in each direction")
	flag.IntVar(&conditions.PartyBandwidth, "bandwidth", conditions.PartyBandwidth, "Mbit/s of each party")
	flag.Parse()
	log.SetFlags(0)
	if flag.NArg() == 0 {
		log.Fatal("usage: packetcluster -dir DIR -binary CUSTODY [FLAG ...] COMMAND [ARGUMENT ...]")
	}
	var err error
	if packetnet.IsInNamespace() {
		err = runCluster(conditions, options)
	} else {
		err = runAttached(packetnet.NewNamespaceCommand(os.Args[0], os.Args[1:]...))
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runAttached(command *exec.Cmd) error {
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	return command.Run()
}

func runCluster(conditions packetnet.Conditions, options devnet.Options) error {
	links, err := packetnet.Start(conditions)
	if err != nil {
		return err
	}
	defer links.Close()
	network, err := devnet.Start(context.Background(), options)
	if err != nil {
		return err
	}
	var inboundAtStart, outboundAtStart [devnet.Readers + 1]packetnet.Counters
	for node := range devnet.Readers + 1 {
		inboundAtStart[node], outboundAtStart[node] = links.GetCounters(node)
	}
	err = runAttached(exec.Command(flag.Arg(0), flag.Args()[1:]...))
	fmt.Fprintf(os.Stderr, "node %d is the clients, and node %d the public readers\n", devnet.Clients, devnet.Readers)
	for node := range devnet.Readers + 1 {
		inbound, outbound := links.GetCounters(node)
		fmt.Fprintf(os.Stderr, "node %d: %d bytes in, %d bytes out, %d packets dropped by full queues\n", node,
			inbound.ByteCount-inboundAtStart[node].ByteCount, outbound.ByteCount-outboundAtStart[node].ByteCount,
			inbound.DropCount+outbound.DropCount-inboundAtStart[node].DropCount-outboundAtStart[node].DropCount)
	}
	return errors.Join(err, network.Stop())
}
