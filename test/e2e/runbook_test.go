package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// checkPartiesFunction requires the state in which the operator's guide leaves every party.
const checkPartiesFunction = `
wait_for_all_parties() {
  until [ $(custody status --genesis shared/genesis.json | grep -cE '^party-. +ready +rejoined') = 7 ]; do sleep 1; done
}
check_parties() { # REQUEST_ID
  wait_for_all_parties
  for N in 1 2 3 4 5 6 7; do
    [ ! -e party-$N/next -a ! -e party-$N-backup/next -a ! -e operator-$N/next -a ! -e party-$N/operator.key ]
    for ROLE in replica signer; do cmp party-$N/$ROLE.key party-$N-backup/$ROLE.key; done
    has_state current operator-$N/operator.key
    # Both servers are ready at their usual admin listeners only if their secrets are current.
    for OFFSET in 2 3; do
      until curl --fail --silent http://127.0.0.1:$((PORT[N] + OFFSET))/readyz; do sleep 1; done
    done
    curl --fail --silent http://127.0.0.1:$((PORT[N] + 3))/metrics | grep '^custody_signer_keys 3'
  done
  sign_payout $1 merchant-1
  custody verify --policy shared/policy.txt backend/$1.jsonl
  custody audit --policy shared/policy.txt --state audit
}
`

// buildRebootFunction returns a shell function that stops every party's servers, and starts what
// the shipped systemd units would start, with party-N in place of /etc/custody/ROLE.
func buildRebootFunction(t *testing.T) string {
	toRehearsal := strings.NewReplacer("/etc/custody/replica", "party-$N", "/etc/custody/signer", "party-$N",
		"/usr/local/bin/custody-signer", "custody signer", "/usr/local/bin/", "")
	function := "reboot_parties() {\nstop_servers $(find party-? -name '*.pid')\nfor N in 1 2 3 4 5 6 7; do\n"
	for _, name := range []string{"replica", "signer", "signer-next"} {
		unit := toRehearsal.Replace(readRepositoryFile(t, "deploy/systemd/custody-"+name+".service"))
		start, condition := regexp.MustCompile(`(?m)^ExecStart=(.* (\S+)\.toml)$`).FindStringSubmatch(unit), "."
		if match := regexp.MustCompile(`(?m)^ConditionPathExists=(.*)$`).FindStringSubmatch(unit); match != nil {
			condition = match[1]
		}
		function += fmt.Sprintf("if [ -e %s ]; then %s 2>>%s.log & echo $! >%[3]s.pid; fi\n", condition, start[1], start[2])
	}
	return function + "done\nwait_for_all_parties\n}\n"
}

// TestRunbookProcedures runs the sh blocks of docs/runbook.md after those of the operator's guide.
// It runs the procedures twice, so that each follows all the others. In the first round, all
// parties reboot after each step of a refresh and after each procedure.
func TestRunbookProcedures(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	guide := listShellBlocks(readRepositoryFile(t, "docs/operations.md"))
	script := strings.Join(guide[:len(guide)-1], "") + checkPartiesFunction + buildRebootFunction(t)
	_, changes, _ := strings.Cut(readRepositoryFile(t, "docs/runbook.md"), "\n## Changing secrets and members\n")
	sections := regexp.MustCompile(`\n###? `).Split(changes, -1)
	script += strings.Join(listShellBlocks(sections[0]+sections[1]), "")
	procedureCount := 0
	for round := range 2 {
		for _, section := range sections[2:] {
			blocks := listShellBlocks(section)
			if len(blocks) == 0 {
				continue
			}
			title, _, _ := strings.Cut(section, "\n")
			separator := ""
			if round == 0 && title == "Refreshing the shares" {
				separator = "reboot_parties\n"
			}
			if title == "A move" {
				// The next secret of an unfinished rotation may be in use, so a move must keep it.
				blocks = slices.Concat([]string{"custody setup secrets --dir operator-2/next --roles operator\n"}, blocks, []string{"rm operator-2/next/operator.{key,pub}\nrmdir operator-2/next\n"})
				// So must the credentials of an archive.
				blocks = slices.Concat([]string{"touch party-2/s3-credentials.toml\n"}, blocks, []string{"rm party-2/s3-credentials.toml\n"})
			}
			if title == "A stolen submitter key" {
				blocks = append(blocks, "SUBMITTER=$NEW_SUBMITTER\n")
			}
			procedureCount++
			script += fmt.Sprintf("echo \"procedure %d at $SECONDS s: %s\"\n%s", procedureCount, title, strings.Join(blocks, separator))
			if round == 0 {
				script += "reboot_parties\n"
			}
			script += fmt.Sprintf("check_parties after-%d\n", procedureCount)
		}
	}
	script += "custody governance list --policy shared/policy.txt\n" + guide[len(guide)-1]

	directory, output := runScript(t, script, 8*cluster.Timeout)
	t.Logf("%s", regexp.MustCompile(`(?m)^procedure .*\n`).FindAll(output, -1))
	if procedureCount != 14 {
		t.Errorf("ran %d procedures, expected 7 in each round", procedureCount)
	}
	for _, expected := range []string{`8 changes of membership; the payouts of submitter backend since`, `Void payouts of submitter backend-2`, `Submitter backend-2-2\n`} {
		if !regexp.MustCompile(expected).Match(output) {
			t.Errorf("the output does not match %q", expected)
		}
	}
	checkSecretsStayed(t, directory, output)
}
