package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/operator/setup"
)

type setupBlindingCommand struct {
	Directory string `name:"dir" required:"" type:"path" placeholder:"DIR" help:"Directory for blinding.key, usually that of gateway.toml."`
	Rotate    bool   `help:"Add a new secret to the existing file, for all new payouts. The earlier ones stay, for retries."`
}

func (*setupBlindingCommand) Help() string {
	return "A platform has one such file. Create it once, and copy it to each gateway: a retry gets its receipt only from a gateway that has the secret of its first attempt."
}

func (c *setupBlindingCommand) Run() (err error) {
	path := filepath.Join(c.Directory, config.BlindingFileName)
	var id string
	if c.Rotate {
		id, err = config.RotateBlindingSecret(path)
	} else if err = setup.CreateDirectory(c.Directory); err == nil {
		id, err = config.CreateBlindingSecret(path)
	}
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("refusing to overwrite %s; to replace a stolen secret, pass --rotate", path)
	} else if err != nil {
		return err
	}
	fmt.Printf("Wrote the blinding secret %s to %s. Back the file up, copy it to each gateway, and send each a SIGHUP.\n", id, path)
	return nil
}
