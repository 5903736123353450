package main

import (
	"context"
	"strings"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol"
)

type createNamespaceCommand struct {
	Prefix  string `arg:"" help:"The start of the ID of each key, such as merchant-."`
	GrantTo string `required:"" help:"The existing submitter that creates and uses the keys." placeholder:"SUBMITTER"`
	MaxKeys uint64 `required:"" help:"The largest number of keys, which cannot be raised later." placeholder:"N"`
	limitFlags
}

func (c *createNamespaceCommand) Run(ctx context.Context, propose *proposeCommand) error {
	creation := governance.CreateNamespace(strings.TrimSuffix(c.Prefix, protocol.NamespaceSuffix), c.MaxKeys)
	operations := []governance.Operation{creation}
	if c.limitFlags != (limitFlags{}) {
		limit, err := c.parseLimit(propose.bindCurrencyCheck(ctx))
		if err != nil {
			return err
		}
		operations = append(operations, governance.SetLimits("", creation.KeyPatterns, limit))
	}
	return propose.writeProposal(ctx, append(operations, governance.GrantKeys(c.GrantTo, creation.KeyPatterns))...)
}
