package main

import (
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/operator/datadir"
)

type recoverCommand struct {
	Config string `required:"" type:"path" placeholder:"FILE" help:"The stopped replica's configuration file, replica.toml."`
	Force  bool   `help:"Confirm that this party may contradict votes that it has forgotten."`
}

func (*recoverCommand) Help() string {
	return "A replica with an old or empty disk recovers by itself once five other parties run, and needs no command. " +
		"Use this only if the cluster cannot advance without the replica and no other party can return. " +
		"The replica then votes although it may have forgotten votes, so it counts as one of the two tolerated faults. " +
		"Stop the replica first, and read \"A stale replica and no quorum\" in docs/runbook.md."
}

func (c *recoverCommand) Run() error {
	if !c.Force {
		return errors.New("recover lets a stale replica vote, which uses up one of the two tolerated faults; read --help, then add --force")
	}
	configuration, err := config.LoadReplica(c.Config)
	if err != nil {
		return err
	}
	if err := datadir.ForceRecovery(configuration); err != nil {
		return err
	}
	fmt.Printf("At its next start, the replica of %s may vote without having rejoined.\n", configuration.Party)
	return nil
}
