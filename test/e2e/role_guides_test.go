package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// variablePattern matches the parts of a documented line that differ between runs: an elision, a time,
// a cluster's name and ID, a position in the log, and the number of parties that a monitor has reached.
var variablePattern = regexp.MustCompile(`…|\d{4}-\d\d-\d\dT[\d:]+Z|dev-[0-9a-f]{8}|(?:Cluster:|Batch 2 has the history hash) \w+|(?:entry|change|size|index) +\d+|\d of 7 parties current`)

// findMissingLine returns the first line of documented that output lacks, or "". It ignores their
// order, which the programs do not promise.
func findMissingLine(output, documented string) string {
	for line := range strings.Lines(documented) {
		literals := variablePattern.Split(line, -1)
		for index, literal := range literals {
			literals[index] = regexp.QuoteMeta(literal)
		}
		if !regexp.MustCompile("(?m)^" + strings.Join(literals, ".*")).MatchString(output) {
			return line
		}
	}
	return ""
}

// runGuide runs the sh blocks of page, and requires the output that it documents: a block without a
// language has lines that the preceding sh block prints.
func runGuide(t *testing.T, page string) (directory string, output []byte) {
	const separator = "--- next block\n"
	var script string
	var documentedOutputs []string
	for _, block := range listCodeBlocks(page) {
		switch block.language {
		case "sh":
			script += "echo " + separator + block.content
			documentedOutputs = append(documentedOutputs, "")
		case "":
			documentedOutputs[len(documentedOutputs)-1] += block.content
		}
	}
	directory, output = runScript(t, script, 2*cluster.Timeout)
	outputs := strings.Split(string(output), separator)[1:]
	if len(outputs) != len(documentedOutputs) || strings.Join(documentedOutputs, "") == "" {
		t.Fatalf("got the output of %d blocks, expected %d blocks and some documented output:\n%s", len(outputs), len(documentedOutputs), output)
	}
	for index, documented := range documentedOutputs {
		if line := findMissingLine(outputs[index], documented); line != "" {
			t.Errorf("the output of block %d lacks the documented line %q:\n%s", index, line, outputs[index])
		}
	}
	return directory, output
}

// TestRoleGuides starts the README's development cluster, and runs each role's guide on it.
func TestRoleGuides(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	requirePrograms(t, "jq")
	_, pages, _ := strings.Cut(readRepositoryFile(t, "README.md"), "\n## Start a development cluster\n")
	pages = regexp.MustCompile(`(?m)^GOTOOLCHAIN=.*\n`).ReplaceAllString(pages, "") // runScript supplies the program.
	// The monitoring guide counts all requests in the log, so it is the first.
	for _, name := range []string{"monitoring", "backend", "signing-files", "approvals", "banks"} {
		pages += readRepositoryFile(t, "docs/"+name+".md")
	}
	pages = strings.NewReplacer("127.0.0.1:7400", "127.0.0.1:$BASE_PORT", "custody dev ", "custody dev --base-port $BASE_PORT ").Replace(pages)
	runGuide(t, fmt.Sprintf("```sh\nln -s %q/examples .\n```\n%s```sh\nkill %%1\nwait\n```\n", cluster.GetRepositoryRoot(t), pages))
}
