package approvers

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

const (
	listedAccount = "DE89370400440532013000"
	otherAccount  = "DE67120300000000100001"
	debtorAccount = "DE02120300000000202051"
)

const initiation = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>M1</MsgId><CreDtTm>2027-01-01T00:00:00</CreDtTm><NbOfTxs>1</NbOfTxs><InitgPty><Nm>Purlane</Nm></InitgPty></GrpHdr>
<PmtInf><PmtInfId>P1</PmtInfId><PmtMtd>TRF</PmtMtd><PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl></PmtTpInf><ReqdExctnDt><Dt>%s</Dt></ReqdExctnDt>
<Dbtr><Nm>Purlane</Nm></Dbtr><DbtrAcct><Id><IBAN>` + debtorAccount + `</IBAN></Id></DbtrAcct><DbtrAgt><FinInstnId><BICFI>BANKDEFF</BICFI></FinInstnId></DbtrAgt>
<CdtTrfTxInf><PmtId><EndToEndId>xml-1</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">25000.00</InstdAmt></Amt>
<Cdtr><Nm>Ada Lovelace</Nm></Cdtr><CdtrAcct><Id><IBAN>` + listedAccount + `</IBAN></Id></CdtrAcct></CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>`

// formatFile has rowCount payouts of 25,000 euros, the first of them twice, and one of 5 euros.
func formatFile(prefix string, rowCount int, isPrivate bool) string {
	header, end := "request_id,key_id,amount,currency,beneficiary,reference,account,executing_bank", ",BANKDEFF"
	if isPrivate {
		header, end = header+",scheme,debtor_name,debtor_account", end+",sepa,Purlane,"+debtorAccount
	}
	rows := []string{header}
	for number := range rowCount {
		rows = append(rows, fmt.Sprintf("%s-%d,key-0,25000.00,EUR,Ada Lovelace,Invoice %d,%s%s", prefix, number, number, listedAccount, end))
	}
	return strings.Join(append(rows, rows[1], prefix+"-small,key-0,5.00,EUR,Bob Hope,Refund,"+otherAccount+end), "\n") + "\n"
}

func TestPeopleApproveFiles(t *testing.T) {
	cluster.RunInParallel(t)
	p := startPlatform(t, devnet.Options{KeyCount: 2})
	p.setRule(t, "key-0", governance.Limit{MaxAmount: 10_000_00, MaxDailyTotal: governance.Unlimited}, 2, p.createApprover(t, "ana"), p.createApprover(t, "ben"))
	p.newCommand(t, "setup token --dir gateway --name payroll --routes pay,receipts --key key-0 --expires 2200-01-01 --out payroll.token").RequireSuccess(t)
	p.newCommand(t, "setup token --dir gateway --name support --routes receipts --key * --expires 2200-01-01 --out support.token").RequireSuccess(t)
	reloadProcess(t, p.Gateway, "reloaded")
	sign := "sign --gateway " + p.Manifest.Gateway.URL + " --token-file payroll.token "
	approve := func(t *testing.T, name, options string) string {
		return p.newCommand(t, fmt.Sprintf("approve-payouts --approver-key %s/approver.key --out %[1]s.json %s request", name, options)).RequireSuccess(t)
	}
	p.writeFile(t, "clear.csv", formatFile("clear", 3, false))
	p.writeFile(t, "private.csv", formatFile("private", 1100, true))
	p.writeFile(t, "transfer.xml", fmt.Sprintf(initiation, time.Now().Format(time.DateOnly)))
	for _, c := range []struct {
		file, sum  string
		largeCount int
	}{{"clear.csv", "75005.00", 4}, {"private.csv", "27500005.00", 1101}, {"--key key-0 transfer.xml", "25000.00", 1}} {
		t.Run(filepath.Ext(c.file)[1:], func(t *testing.T) {
			defer os.Remove(filepath.Join(p.directory, "receipts"))
			checkSubstrings(t, p.newCommand(t, sign+"--request-approval request --policy policy.txt "+c.file).RequireSuccess(t), "Signed nothing", c.sum)
			checkSubstrings(t, approve(t, "ana", "--yes"), `25000.00 EUR  to "`+listedAccount+`", "Ada Lovelace"`, c.sum)
			approve(t, "ben", "--yes")
			result := p.newCommand(t, sign+"--approval ana.json --approval ana.json --out receipts "+c.file).Run(t)
			checkSubstrings(t, result.Stderr, fmt.Sprintf("rows with approval_required: %d\n", c.largeCount), "--request-approval", "1 of the 2 approvals")
			p.newCommand(t, sign+"--approval ana.json --approval ben.json --out receipts "+c.file).RequireSuccess(t)
			p.newCommand(t, "verify --payouts --policy policy.txt receipts").RequireSuccess(t)
		})
	}
	t.Run("ApprovalOfAnotherFile", func(t *testing.T) {
		p.writeFile(t, "other.csv", formatFile("other", 1, true))
		p.newCommand(t, sign+"--approval ana.json --approval ben.json --out other-receipts other.csv").RequireFailure(t, "in none of the given approvals: 2\n")
	})
	t.Run("RerunAfterExpiry", func(t *testing.T) {
		p.newCommand(t, sign+"--request-approval request private.csv").RequireSuccess(t)
		approve(t, "ana", "--yes --valid-for 1s")
		time.Sleep(1100 * time.Millisecond)
		result := p.newCommand(t, sign+"--approval ana.json --out rerun private.csv").Run(t)
		checkSubstrings(t, result.Stderr+result.Stdout, "expired at", "Wrote 1102 receipts")
	})
	t.Run("NoApprovalWithoutConfirmation", func(t *testing.T) {
		p.newCommand(t, "approve-payouts --approver-key ana/approver.key --out unconfirmed request").RequireFailure(t, "nothing was approved")
		if _, err := os.Stat(filepath.Join(p.directory, "unconfirmed")); err == nil {
			t.Error("an approval was written")
		}
	})
	t.Run("OutputsReplaceNoOtherFile", func(t *testing.T) {
		p.newCommand(t, sign+"--request-approval clear.csv clear.csv").RequireFailure(t, "refusing to replace")
		for _, path := range []string{"ana/approver.key", "ben.json", "request"} {
			p.newCommand(t, "approve-payouts --yes --approver-key ana/approver.key --out "+path+" request").RequireFailure(t, "refusing to replace")
		}
	})
	t.Run("SupportTokenCannotPay", func(t *testing.T) {
		p.newCommand(t, strings.Replace(sign, "payroll", "support", 1)+"--out support-receipts clear.csv").RequireFailure(t, `token "support" lacks the routes "pay"`)
		checkSubstrings(t, assert.RequireValue(fetchText(p.Gateway.AdminURL+"/metrics")), `custody_gateway_token_calls_total{code="forbidden",route="sign_batch",token="support"} 1`)
	})
}
