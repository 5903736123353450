package main

import (
	"context"
	"os"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/operator/clusterstatus"
)

type statusCommand struct {
	Genesis         string `required:"" type:"path" placeholder:"FILE" help:"The cluster's genesis file."`
	JSON            bool   `help:"Print the parties' reports as JSON."`
	AcknowledgeLoss string `placeholder:"HEIGHT/COUNT" help:"Permit planned work without the data that the output reports as lost. The output gives the value."`
}

func (*statusCommand) Help() string {
	return "Asks each party's public URL for its report. The reports are not signed, so a faulty party can lie in its own. " +
		"LAG counts blocks behind the third-highest party. The exit code is 0 if the cluster can sign, otherwise 1."
}

func (c *statusCommand) Run(ctx context.Context) error {
	membership, err := loadLatestMembership(ctx, c.Genesis)
	if err != nil {
		return err
	}
	cluster := clusterstatus.FetchCluster(ctx, membership)
	output := []byte(cluster.FormatText(c.AcknowledgeLoss))
	if c.JSON {
		output = config.MarshalJSON(cluster)
	}
	if _, err := os.Stdout.Write(output); err != nil {
		return err
	}
	return cluster.Diagnose().CheckQuorum()
}
