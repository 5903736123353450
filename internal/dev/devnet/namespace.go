package devnet

import (
	"context"
	"fmt"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/gateway/keycreation"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
)

const (
	namespaceName = NamespacePrefix + protocol.NamespaceSuffix
	// creationTimeout bounds the time without progress. A slow machine needs it for the root key.
	creationTimeout = 10 * time.Minute
)

// CreateDerivedKeys creates the namespace for the gateway and its first keyCount keys, unless an
// earlier call has. It returns once a public log shows them.
func (n *Network) CreateDerivedKeys(ctx context.Context, keyCount int) error {
	state := n.directory.state
	if !state.HasNamespace {
		err := n.submitOnce(ctx, &state.NamespaceProposal, &state.HasNamespace,
			governance.CreateNamespace(NamespacePrefix, NamespaceMaxKeys), governance.GrantKeys(SubmitterID, []string{namespaceName}))
		if err != nil {
			return err
		}
	}
	if keyCount <= state.DerivedKeyCount {
		return nil
	}
	n.options.Logger.Info("creating derived keys", "key_count", keyCount)
	var list keycreation.List
	if err := list.AddPattern(fmt.Sprintf("%s{0..%d}", NamespacePrefix, keyCount-1)); err != nil {
		return err
	}
	configuration, err := config.LoadGateway(n.directory.getGatewayConfigPath())
	if err != nil {
		return err
	}
	// The SDK spares each key the JSON of its proof.
	sdk, err := client.New(gateway.NewClientConfig(configuration))
	if err != nil {
		return err
	}
	defer sdk.Close()
	var lastIndex uint64
	err = keycreation.Run(ctx, keycreation.Options{Creator: sdk, RetryTimeout: creationTimeout}, &list, func(keyID string, result client.KeyResult) error {
		if result.Err != nil {
			return fmt.Errorf("key %q: %w", keyID, result.Err)
		}
		lastIndex = max(lastIndex, result.Key.Proof.Index)
		return nil
	})
	if err != nil {
		return err
	}
	if err := submit.WaitForPublication(ctx, n.Genesis, lastIndex); err != nil {
		return err
	}
	state.DerivedKeyCount = keyCount
	return n.directory.saveState()
}
