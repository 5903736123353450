package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/purlane/custody/test/cluster"
	"github.com/purlane/custody/test/suite"
)

// thiefFunctions has a function for each secret that a thief can steal. Each leaves thief/token, and sets THIEF_PORT.
const thiefFunctions = `
steal_token() {
  cp backend/token thief/token
  THIEF_PORT=$BASE_PORT
}
steal_scoped_token() {
  custody setup token --dir backend --name shop --routes pay,receipts --key 'merchant-*' --expires 2999-01-01 --out thief/token
  kill -HUP $(cat backend/gateway.pid)
  THIEF_PORT=$BASE_PORT
  until curl --fail --silent --header "Authorization: Bearer $(cat thief/token)" http://127.0.0.1:$THIEF_PORT/v1/policy >/dev/null; do sleep 1; done
}
steal_submitter_key() {
  cp backend/{submitter,blinding}.key thief/
  THIEF_PORT=$FREE_PORT
  custody setup gateway --dir thief --genesis shared/genesis.json --fingerprint "$FINGERPRINT" --policy shared/policy.txt \
    --submitter-id $SUBMITTER --listen 127.0.0.1:$THIEF_PORT
  start_servers thief gateway
}
sign_as_thief() { # REQUEST_ID
  sed "s/^payout-1,/$1,/" backend/payout-1.csv >$1.csv
  custody sign --gateway http://127.0.0.1:$THIEF_PORT --token-file thief/token --out $1.jsonl $1.csv
}
require_error() { # PATTERN COMMAND...
  if "${@:2}" >error.log 2>&1; then echo "succeeded: ${*:2}"; return 1; fi
  grep -E "$1" error.log || { cat error.log; return 1; }
}
accept_receipts() { # LEDGER ARGUMENT...
  [ -e $1 ] || custody bank init --state $1 --policy shared/policy.txt --bank BANKDEFF --keys keys.txt --no-earlier-payments
  custody bank accept --state $1 --keys keys.txt --last-batch 0 "${@:2}"
}
echo 'merchant-1 debits DE02120300000000202051' >keys.txt
echo "party_addresses = { party-1 = '127.0.0.1:${PORT[1]}' }" >>backend/gateway.toml
SUBMITTER=backend
`

// TestTheftProcedureStopsEachThief runs the runbook's blocks as printed, and each but the first and the last twice.
func TestTheftProcedureStopsEachThief(t *testing.T) {
	suite.RequireFull(t)
	cluster.RunInParallel(t)
	guide, runbook := listShellBlocks(readRepositoryFile(t, "docs/operations.md")), readRepositoryFile(t, "docs/runbook.md")
	listSectionBlocks := func(heading, nextHeading string) []string {
		_, rest, _ := strings.Cut(runbook, heading)
		section, _, _ := strings.Cut(rest, nextHeading)
		return listShellBlocks(section)
	}
	steps := listSectionBlocks("\n## A stolen submitter key\n", "\n### ")
	procedure := steps[0]
	for _, step := range steps[1 : len(steps)-1] {
		procedure += step + step
	}
	// The settlement follows the last step, and can extend the void.
	procedure += steps[len(steps)-1] + steps[1] + "SUBMITTER=$NEW_SUBMITTER\n"
	script := strings.Join(guide[:len(guide)-1], "") + strings.Join(listSectionBlocks("\n## Changing secrets and members\n", "\n### Refreshing"), "") + thiefFunctions
	for _, secret := range []string{"token", "scoped_token", "submitter_key"} {
		script += fmt.Sprintf(`rm -rf thief && mkdir thief
steal_%[1]s
sign_as_thief unsent-%[1]s
sign_as_thief unbooked-%[1]s
accept_receipts ledger-%[1]s unbooked-%[1]s.jsonl
%[2]s
require_error 'unauthenticated|forbidden' sign_as_thief later-%[1]s
require_error 'is void|are void' accept_receipts other-ledger-%[1]s unsent-%[1]s.jsonl
sign_payout own-%[1]s merchant-1
require_error 'unbooked-%[1]s' accept_receipts ledger-%[1]s backend/own-%[1]s.jsonl
require_error 'stopped payout' custody bank export --state ledger-%[1]s --batch 1
accept_receipts other-ledger-%[1]s backend/own-%[1]s.jsonl
has_state current backend/submitter.pub
grep party-1 backend/gateway.toml
`, secret, procedure)
	}
	runScript(t, script+"stop_servers thief/gateway.pid\n"+guide[len(guide)-1], 4*cluster.Timeout)
}
