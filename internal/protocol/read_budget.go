package protocol

import "strings"

// ReadBudget is a class of requests to the public log API that a party limits separately.
type ReadBudget int

// The budgets of the public log API.
const (
	ProofBudget ReadBudget = iota
	ChainBudget
	TileBudget
	ReadBudgetCount = iota
)

// GetReadBudget returns the budget of a request for path.
func GetReadBudget(path string) ReadBudget {
	switch {
	case strings.HasPrefix(path, "/tile/"), strings.HasPrefix(path, "/derived-keys/"):
		return TileBudget
	case strings.HasPrefix(path, "/chain/"), strings.HasPrefix(path, "/chain-starts/"), strings.HasPrefix(path, "/entries/"), strings.HasPrefix(path, "/derived-heads/"):
		return ChainBudget
	}
	return ProofBudget
}
