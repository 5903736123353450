// Command prepare sets up a test cluster on this machine, and then configures it for separate machines.
// Every machine gets a copy of the directory, and runs its programs inside it:
//
//	custody replica --config party-N/replica.toml
//	custody signer --config party-N/signer.toml
//	byzantineproxy proxy.json                         # beside the replica of -faulty
//	custody gateway --config gateway/gateway.toml
//	custody bench --config gateway/submitter-N.toml --derived-keys COUNT
//
// The namespace merchant-* has a daily limit for each key, but no key yet, so that the directory is small.
package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/byzantine"
)

// maxProxyClientSockets leaves room for the connections to the replica under a limit of 20,000 file descriptors.
const maxProxyClientSockets = 8000

var (
	directory      = flag.String("dir", "cluster", "new directory of the cluster")
	executable     = flag.String("custody", "custody", "path of the custody binary")
	hostList       = flag.String("hosts", "", "comma-separated host names of the seven parties")
	basePort       = flag.Int("base-port", devnet.DefaultBasePort, "first port, as for custody dev; the proxy uses the ten after those")
	submitterCount = flag.Int("submitters", 16, "number of submitters besides the gateway's")
	faultyNumber   = flag.Uint("faulty", 0, "number of the party that runs behind a Byzantine proxy, or 0")
)

func main() {
	flag.Parse()
	if err := prepareCluster(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func prepareCluster(ctx context.Context) error {
	hosts := strings.Split(*hostList, ",")
	if len(hosts) != protocol.PartyCount || *faultyNumber > protocol.PartyCount {
		return fmt.Errorf("-hosts has %d names and -faulty is %d, expected %d names and at most that number", len(hosts), *faultyNumber, protocol.PartyCount)
	}
	network, err := devnet.Start(ctx, devnet.Options{Directory: *directory, Executable: *executable, BasePort: *basePort, KeyCount: 1, DerivedKeyCount: new(0)})
	if err != nil {
		return err
	}
	submitters, err := addSubmittersAndLimits(ctx)
	if err = errors.Join(err, network.Stop()); err != nil {
		return err
	}
	if err := os.Chdir(*directory); err != nil {
		return err
	}
	addresses, policy := config.PartyAddresses{}, string(network.Policy)
	for _, id := range protocol.AllParties.ListMembers() {
		party := network.Genesis.GetParty(id)
		addresses[id.String()] = replaceHost(party.Address, hosts[id-1])
		policy = strings.ReplaceAll(policy, party.PublicURL, "http://"+replaceHost(strings.TrimPrefix(party.PublicURL, "http://"), hosts[id-1]))
	}
	for _, id := range protocol.AllParties.ListMembers() {
		err = errors.Join(err, configureParty(id, network.Genesis, addresses, submitters))
	}
	return errors.Join(err, configureClients(addresses, submitters), writeFile("policy.txt", []byte(policy)), writeFile("gateway/policy.txt", []byte(policy)))
}

func addSubmittersAndLimits(ctx context.Context) ([]devnet.Submitter, error) {
	manifest, err := devnet.LoadManifest(*directory)
	if err != nil {
		return nil, err
	}
	limit := governance.Limit{Currency: receipt.Currency([]byte("EUR")), MaxAmount: 1e9, MaxDailyTotal: 1e17}
	if err := manifest.SubmitOperations(ctx, governance.SetLimits("", []string{manifest.Namespace}, limit)); err != nil {
		return nil, err
	}
	return manifest.AddSubmitters(ctx, *submitterCount)
}

func replaceHost(address, host string) string {
	_, port, _ := net.SplitHostPort(address) // The cluster has just listened on it.
	return net.JoinHostPort(host, port)
}

func writeFile(path string, data []byte) error { return os.WriteFile(path, data, 0o600) }

func configureParty(id protocol.PartyID, genesis *protocol.Membership, addresses config.PartyAddresses, submitters []devnet.Submitter) error {
	path := filepath.Join(id.String(), "replica.toml")
	replica, err := config.LoadFile(path, config.ParseTOML[config.ReplicaFile])
	if err != nil {
		return err
	}
	replica.ListenAddress, replica.PublicListenAddress = replaceHost(replica.ListenAddress, "0.0.0.0"), replaceHost(replica.PublicListenAddress, "0.0.0.0")
	replica.PartyAddresses = config.PartyAddresses{}
	for _, peer := range protocol.AllParties.Without(id).ListMembers() {
		replica.PartyAddresses[peer.String()] = addresses[peer.String()]
	}
	if id == protocol.PartyID(*faultyNumber) {
		_, unusedKey, _ := ed25519.GenerateKey(nil) // It never fails.
		plan := &devnet.PartyPlan{ID: id, Genesis: genesis, Directory: id.String(), Replica: replica}
		proxy := byzantine.InsertProxy(plan, *basePort+devnet.PortCount, protocol.NewPartySet(id), unusedKey)
		// Monitors reach the replica directly, since the proxy would need two file descriptors for each.
		replica.PublicListenAddress, proxy.PublicListenAddress = proxy.PublicListenAddress, replica.PublicListenAddress
		proxy.MaxClientSockets = maxProxyClientSockets
		for _, submitter := range submitters {
			proxy.OtherSubmitterKeys = append(proxy.OtherSubmitterKeys, submitter.Key)
		}
		encoded, err := json.Marshal(proxy)
		if err = errors.Join(err, writeFile("proxy.json", encoded)); err != nil {
			return err
		}
	}
	return writeFile(path, config.MarshalTOML(replica))
}

func configureClients(addresses config.PartyAddresses, submitters []devnet.Submitter) error {
	file, err := config.LoadFile("gateway/gateway.toml", config.ParseTOML[config.GatewayFile])
	if err != nil {
		return err
	}
	file.PartyAddresses = addresses
	err = writeFile("gateway/gateway.toml", config.MarshalTOML(file))
	for index, submitter := range submitters {
		name, secrets := fmt.Sprint("submitter-", index), config.GenerateSecrets(config.RoleSubmitter)
		secrets.Seed, file.SubmitterID, file.SecretFile = submitter.Key.Seed(), submitter.ID, name+".key"
		err = errors.Join(err, secrets.Create("gateway/"+file.SecretFile, ""), writeFile("gateway/"+name+".toml", config.MarshalTOML(file)))
	}
	return err
}
