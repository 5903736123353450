package byzantine

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"path/filepath"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/protocol"
)

// InsertProxy moves the replica of plan behind a proxy, and returns that proxy's
// configuration. They use ten ports from firstPort.
func InsertProxy(plan *devnet.PartyPlan, firstPort int, faultyParties protocol.PartySet, faultySubmitterKey ed25519.PrivateKey) Config {
	getAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", firstPort+offset) }
	root := filepath.Dir(plan.Directory)
	configuration := Config{
		ReplicaConfig: filepath.Join(plan.Directory, "replica.toml"), SignerConfig: filepath.Join(plan.Directory, "signer.toml"),
		SubmitterKeyFile: filepath.Join(root, "gateway", "submitter.key"), SubmitterID: devnet.SubmitterID,
		ListenAddress: plan.Replica.ListenAddress, PublicListenAddress: plan.Replica.PublicListenAddress, ControlAddress: getAddress(9),
		FaultyParties: faultyParties, FaultySubmitterKey: faultySubmitterKey,
	}
	plan.Replica.ListenAddress, plan.Replica.PublicListenAddress = getAddress(0), getAddress(8)
	for _, peer := range protocol.AllParties.ListMembers() {
		configuration.PeerKeyFiles[peer-1] = filepath.Join(root, peer.String(), "replica.key")
		if peer != plan.ID {
			configuration.PeerAddresses[peer-1] = cmp.Or(plan.Replica.PartyAddresses[peer.String()], plan.Genesis.GetParty(peer).Address)
			plan.Replica.PartyAddresses[peer.String()] = getAddress(int(peer))
		}
	}
	for _, colludingParty := range faultyParties.Without(plan.ID).ListMembers() {
		configuration.ColludingConfigs = append(configuration.ColludingConfigs, filepath.Join(root, colludingParty.String(), "replica.toml"))
	}
	return configuration
}
