package main

import (
	"fmt"

	"github.com/purlane/custody/internal/verify/monitor"
	"github.com/purlane/custody/receipt"
)

type evidenceCommand struct {
	Policy string `required:"" placeholder:"FILE" help:"The cluster's trust policy, policy.txt."`
	File   string `arg:"" help:"An evidence file written by custody monitor."`
}

func (c *evidenceCommand) Run() error {
	policy, err := receipt.LoadPolicy(c.Policy)
	if err != nil {
		return err
	}
	evidence, err := monitor.LoadEvidence(c.File)
	if err != nil {
		return err
	}
	verdict, err := evidence.Verify(policy)
	if err != nil {
		return fmt.Errorf("%s proves no misbehaviour: %w", c.File, err)
	}
	fmt.Printf("the evidence is valid: %s\n", verdict.Describe(policy))
	return nil
}
