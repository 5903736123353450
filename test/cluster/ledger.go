package cluster

import (
	"regexp"
	"slices"
	"testing"
)

var historyHashSyntax = regexp.MustCompile(`(?m)^Batch (\d+) has the history hash (\w+)$`)

// HistoryHashes stands for the payment systems that store the hashes which `custody bank` prints. The zero value is empty.
type HistoryHashes struct {
	hashByBatch map[ledgerBatch]string
}

type ledgerBatch struct{ directory, number string }

func findOptionValue(arguments []string, name string) string {
	if index := slices.Index(arguments, name); index >= 0 && index+1 < len(arguments) {
		return arguments[index+1]
	}
	return ""
}

// RunCommand runs any command. It adds the stored --history-hash of the command's --last-batch, and stores each hash that the command prints.
func (h *HistoryHashes) RunCommand(t testing.TB, command Command) Result {
	t.Helper()
	directory := findOptionValue(command.Arguments, "--state")
	if hash := h.hashByBatch[ledgerBatch{directory, findOptionValue(command.Arguments, "--last-batch")}]; hash != "" {
		command.Arguments = append(slices.Clip(command.Arguments), "--history-hash", hash)
	}
	result := command.Run(t)
	for _, match := range historyHashSyntax.FindAllStringSubmatch(result.Stderr, -1) {
		if h.hashByBatch == nil {
			h.hashByBatch = map[ledgerBatch]string{}
		}
		h.hashByBatch[ledgerBatch{directory, match[1]}] = match[2]
	}
	return result
}
