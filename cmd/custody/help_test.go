package main

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/purlane/custody/test/assert"
)

// The help is formatted as a Go comment, which replaces two apostrophes or two backquotes with a typographic quote.
func TestHelpHasNoPairOfQuotes(t *testing.T) {
	assert.RequireNoError(t, kong.Visit(newParser(&commandLine{}).Model, func(node kong.Visitable, next kong.Next) error {
		var help string
		switch node := node.(type) {
		case *kong.Node:
			help = node.Help + " " + node.Detail
		case *kong.Value:
			help = node.Help
		}
		if strings.Contains(help, "''") || strings.Contains(help, "``") {
			t.Errorf("help text %q has a pair of quotes, which --help prints as one typographic quote", help)
		}
		return next(nil)
	}))
}
