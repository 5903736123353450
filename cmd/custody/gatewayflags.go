package main

import (
	"context"
	"errors"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/platform/httpauth"
	"github.com/purlane/custody/internal/verify/logclient"
	"github.com/purlane/custody/receipt"
)

// gatewayFlags are the options of the commands that call a gateway.
type gatewayFlags struct {
	connectionFlags
	Policy string `help:"Trust policy to verify each answer against, rather than trust the gateway." placeholder:"FILE"`
}

// connectionFlags say how to reach a gateway.
type connectionFlags struct {
	Gateway   string `help:"Base URL of the gateway: https, or http on this machine." placeholder:"URL"`
	TokenFile string `help:"File with the gateway's bearer token." placeholder:"FILE"`
	CAFile    string `name:"ca-file" help:"PEM certificates to trust for an https gateway, instead of the system's." placeholder:"FILE"`
}

func (f *connectionFlags) createClient() (*gatewayclient.Client, error) {
	if f.Gateway == "" || f.TokenFile == "" {
		return nil, errors.New("--gateway and --token-file are required")
	}
	if err := gatewayclient.CheckURL(f.Gateway); err != nil {
		return nil, err
	}
	token, err := config.LoadToken(f.TokenFile)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := httpauth.LoadClientConfig(f.CAFile)
	if err != nil {
		return nil, err
	}
	return gatewayclient.NewWithTLS(f.Gateway, token, tlsConfig), nil
}

// loadVerifier returns nil without --policy.
func (f *gatewayFlags) loadVerifier(ctx context.Context) (*receipt.Verifier, error) {
	if f.Policy == "" {
		return nil, nil
	}
	policy, err := receipt.LoadPolicy(f.Policy)
	if err != nil {
		return nil, err
	}
	return logclient.NewFollowingVerifier(ctx, policy), nil
}
