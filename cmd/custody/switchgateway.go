package main

import (
	"fmt"

	"github.com/purlane/custody/internal/operator/setup"
)

type setupSwitchGatewayCommand struct {
	Directory    string `name:"dir" required:"" type:"existingdir" placeholder:"DIR" help:"Directory of gateway.toml."`
	SubmitterID  string `required:"" placeholder:"ID" help:"The ID of the new submitter."`
	SubmitterKey string `required:"" type:"path" placeholder:"FILE" help:"The new submitter.key. If it is encrypted, the gateway's passphrase file must open it."`
}

func (c *setupSwitchGatewayCommand) Run() error {
	retiredDirectory, err := setup.SwitchGateway(c.Directory, c.SubmitterID, c.SubmitterKey)
	if err != nil {
		return err
	}
	if retiredDirectory == "" {
		fmt.Printf("The gateway is already configured for %s, so nothing was changed.\n", c.SubmitterID)
		return nil
	}
	fmt.Printf("Configured the gateway for %s, with a new token and without scoped tokens. The previous files are in %s.\n"+
		"Restart the gateway, and give each caller a new token.\n", c.SubmitterID, retiredDirectory)
	return nil
}
