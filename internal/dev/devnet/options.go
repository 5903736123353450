// Package devnet runs a whole cluster on 127.0.0.1, as separate processes that
// are set up by the production ceremony. It backs `custody dev`, `custody demo`
// and the tests that inject faults.
package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
)

// Defaults for a new directory.
const (
	DefaultKeyCount = 2000
	DefaultBasePort = 7400
)

// SubmitterID is the submitter of the network's gateway. It may use every key.
const SubmitterID = "gateway"

// The namespace of the network's derived keys.
const (
	NamespacePrefix  = "merchant-"
	NamespaceMaxKeys = 20_000_000
)

// Options configure Start. Only Directory is required.
type Options struct {
	Directory string
	// KeyCount is the number of payout keys in a new directory.
	KeyCount int
	// DerivedKeyCount, unless nil, creates the namespace and that many keys in it, in any directory.
	DerivedKeyCount *int
	// BasePort is the first of PortCount ports. The default is the directory's
	// previous value, or else DefaultBasePort.
	BasePort int
	// SignerCount is the number of signers of each party; the default is 1.
	SignerCount int
	// RoundTrip is the delay between parties, and between clients and parties.
	// It does not apply inside a party or to the public log API.
	RoundTrip time.Duration
	// Bandwidth limits each party's traffic on the same links, in Mbit/s in each
	// direction. The default is no limit. It implies LinkProxies.
	Bandwidth int
	// LinkProxies gives every ordered pair of nodes its own proxy, for
	// SetRoundTrip and SetBlackholed. The operating system chooses their ports.
	LinkProxies bool
	// GetLinkHost, if set, returns the host at which node from reaches the listeners that party
	// to has on 127.0.0.1, for a network that is emulated below TCP. A node is a party, Clients or Readers.
	GetLinkHost func(from, to protocol.PartyID) string
	// Executable is the custody binary; the default is the running one.
	Executable string
	// KeepsSettings keeps those settings of the existing configuration files for which Start has no value of its own.
	KeepsSettings bool
	// KeepsRules leaves the cluster's rules as they are. By default Start activates the newest.
	KeepsRules bool
	// RulesVersion, unless 0, is the block version that Start activates instead of the newest.
	RulesVersion uint8
	// EditParty, if set, may change each party's plan before anything starts.
	EditParty func(*PartyPlan) error
	Logger    *slog.Logger
}

// PartyPlan is the configuration and the commands of one party for one start.
// To put a proxy in front of the replica, move Replica.ListenAddress and listen
// on its former value; to intercept what it dials, edit Replica.PartyAddresses.
type PartyPlan struct {
	ID      protocol.PartyID
	Genesis *protocol.Membership
	// Directory holds the party's secrets, and anchors relative paths.
	Directory      string
	Replica        *config.ReplicaFile
	ReplicaCommand []string
	Signers        []SignerPlan
}

// SignerPlan is the configuration and the command of one signer.
type SignerPlan struct {
	File    *config.SignerFile
	Command []string
}

// GetKeyID returns the ID of the payout key with the given index.
func GetKeyID(index int) string { return fmt.Sprintf("key-%d", index) }

// normalizeFields validates o and sets the defaults that do not depend on the directory.
func (o *Options) normalizeFields() (err error) {
	o.SignerCount = cmp.Or(o.SignerCount, 1)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.LinkProxies = o.LinkProxies || o.Bandwidth > 0
	if o.GetLinkHost == nil {
		o.GetLinkHost = func(_, _ protocol.PartyID) string { return localHost }
	}
	switch {
	case o.Directory == "":
		return errors.New("directory is required")
	case o.KeyCount < 0 || o.KeyCount > governance.MaxOperationKeys:
		return fmt.Errorf("key count is %d, expected 1 to %d", o.KeyCount, governance.MaxOperationKeys)
	case o.DerivedKeyCount != nil && (*o.DerivedKeyCount < 0 || *o.DerivedKeyCount > NamespaceMaxKeys):
		return fmt.Errorf("derived key count is %d, expected 0 to %d", *o.DerivedKeyCount, NamespaceMaxKeys)
	case o.BasePort < 0 || o.BasePort > math.MaxUint16+1-PortCount:
		return fmt.Errorf("base port is %d, expected 1 to %d", o.BasePort, math.MaxUint16+1-PortCount)
	case o.SignerCount < 1 || o.SignerCount > MaxSignerCount:
		return fmt.Errorf("signer count is %d, expected 1 to %d", o.SignerCount, MaxSignerCount)
	case o.Bandwidth < 0:
		return fmt.Errorf("bandwidth is %d Mbit/s, expected a positive value, or 0 for no limit", o.Bandwidth)
	case o.RoundTrip < 0 || o.RoundTrip > maxRoundTrip:
		return fmt.Errorf("round trip is %s, expected 0 to %s", o.RoundTrip, maxRoundTrip)
	}
	if o.Executable == "" {
		if o.Executable, err = os.Executable(); err != nil {
			return fmt.Errorf("find the running executable: %w", err)
		}
	}
	if o.Executable, err = filepath.Abs(o.Executable); err != nil {
		return err
	}
	o.Directory, err = filepath.Abs(o.Directory)
	return err
}

// getRulesVersion returns the block version that the cluster has at least after Start.
func (o *Options) getRulesVersion() uint8 {
	if o.KeepsRules {
		return protocol.MinProposedBlockVersion
	}
	return cmp.Or(o.RulesVersion, protocol.MaxBlockVersion)
}
