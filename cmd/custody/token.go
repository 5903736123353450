package main

import (
	"fmt"
	"time"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway/tokens"
	"github.com/purlane/custody/internal/operator/setup"
)

type setupTokenCommand struct {
	Directory       string   `name:"dir" required:"" type:"existingdir" placeholder:"DIR" help:"Directory of gateway.toml. The token's hash and scope are added to its scoped_tokens_file."`
	Name            string   `required:"" placeholder:"NAME" help:"The token's name in metrics and logs."`
	Routes          []string `required:"" placeholder:"ROUTES" help:"What the token may call: pay, cancel, receipts, allowances or keys."`
	Key             []string `required:"" sep:"none" placeholder:"KEYS" help:"A key ID, a range, PREFIX*, or * for all keys. Repeatable."`
	RequestIDPrefix string   `placeholder:"PREFIX" help:"The start of each request ID that the token may use."`
	Expires         string   `required:"" placeholder:"TIME" help:"When the token stops working: an RFC 3339 time, or a date, which means its start in UTC."`
	Out             string   `required:"" type:"path" placeholder:"FILE" help:"New file for the token. The gateway does not need it."`
}

func (c *setupTokenCommand) Run() error {
	expiresAt, err := time.Parse(time.RFC3339, c.Expires)
	if err != nil {
		expiresAt, err = time.Parse(time.DateOnly, c.Expires)
	}
	if err != nil || !expiresAt.After(time.Now()) {
		return fmt.Errorf("--expires is %q, expected a future date such as 2030-01-31 or an RFC 3339 time", c.Expires)
	}
	gateway, err := config.LoadFile(setup.GetConfigPath(c.Directory, "gateway"), config.ParseTOML[config.GatewayFile])
	if err != nil {
		return err
	}
	listPath := gateway.LocateScopedTokens(c.Directory)
	scope := config.ScopedToken{Name: c.Name, Routes: c.Routes, Keys: c.Key, RequestIDPrefix: c.RequestIDPrefix, ExpiresAt: expiresAt}
	if err := tokens.CreateToken(listPath, c.Out, scope); err != nil {
		return err
	}
	fmt.Printf("Wrote the token %s to %s, and its hash to %s. Send the gateway a SIGHUP.\n", c.Name, c.Out, listPath)
	return nil
}
