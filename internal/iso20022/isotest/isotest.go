// Package isotest builds ISO 20022 documents for tests, and validates documents against the published schemas.
package isotest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The accounts and the bank of the documents that this package builds.
const (
	DebtorIBAN   = "DE02120300000000202051"
	CreditorIBAN = "DE89370400440532013000"
	Bank         = "BANKDEFF"
)

// GetDirectory returns the directory that has the schemas in xsd and public samples in samples, or skips the test.
func GetDirectory(t testing.TB) string {
	t.Helper()
	directory := os.Getenv("CUSTODY_ISO20022_DIR")
	if directory == "" {
		t.Skip("CUSTODY_ISO20022_DIR is not set")
	}
	return directory
}

// CheckSchema validates document in a subtest, which skips without xmllint or the schemas.
func CheckSchema(t *testing.T, messageType string, document []byte) {
	t.Helper()
	t.Run("schema", func(t *testing.T) {
		schema := filepath.Join(GetDirectory(t), "xsd", messageType+".xsd")
		if _, err := exec.LookPath("xmllint"); err != nil {
			t.Skip("xmllint is not installed")
		}
		command := exec.CommandContext(t.Context(), "xmllint", "--noout", "--nonet", "--schema", schema, "-")
		command.Stdin = bytes.NewReader(document)
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("document is no valid %s: %v\n%.2000s", messageType, err, output)
		}
	})
}

// FormatTransfer returns a CdtTrfTxInf in EUR to CreditorIBAN.
func FormatTransfer(endToEndID, amount string) string {
	return fmt.Sprintf(`<CdtTrfTxInf>
  <PmtId><EndToEndId>%s</EndToEndId></PmtId>
  <Amt><InstdAmt Ccy="EUR">%s</InstdAmt></Amt>
  <Cdtr><Nm>José Núñez</Nm></Cdtr>
  <CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct>
  <RmtInf><Ustrd>Fish &amp; chips</Ustrd></RmtInf>
</CdtTrfTxInf>
`, endToEndID, amount, CreditorIBAN)
}

// FormatInitiation returns a pain.001.001.09 document with one PmtInf of SEPA credit transfers.
func FormatInitiation(sum string, transfers ...string) string {
	return fmt.Sprintf(`<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>m</MsgId><CreDtTm>2040-01-14T10:00:00</CreDtTm><NbOfTxs>%d</NbOfTxs><CtrlSum>%s</CtrlSum><InitgPty><Nm>Purlane</Nm></InitgPty></GrpHdr>
<PmtInf><PmtInfId>p</PmtInfId><PmtMtd>TRF</PmtMtd>
<PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl></PmtTpInf>
<ReqdExctnDt><Dt>2040-01-15</Dt></ReqdExctnDt>
<Dbtr><Nm>Purlane</Nm></Dbtr>
<DbtrAcct><Id><IBAN>%s</IBAN></Id></DbtrAcct>
<DbtrAgt><FinInstnId><BICFI>%s</BICFI></FinInstnId></DbtrAgt>
<ChrgBr>SLEV</ChrgBr>
%s</PmtInf>
</CstmrCdtTrfInitn></Document>
`, len(transfers), sum, DebtorIBAN, Bank, strings.Join(transfers, ""))
}

// FormatReturn returns a TxInf in EUR that was paid to CreditorIBAN. It omits an empty identifier.
func FormatReturn(instructionID, endToEndID, amount string) string {
	text := fmt.Sprintf(`<TxInf><OrgnlInstrId>%s</OrgnlInstrId><OrgnlEndToEndId>%s</OrgnlEndToEndId><RtrdIntrBkSttlmAmt Ccy="EUR">%s</RtrdIntrBkSttlmAmt>`+
		"<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf><OrgnlTxRef><CdtrAcct><Id><IBAN>%s</IBAN></Id></CdtrAcct></OrgnlTxRef></TxInf>\n", instructionID, endToEndID, amount, CreditorIBAN)
	return strings.NewReplacer("<OrgnlInstrId></OrgnlInstrId>", "", "<OrgnlEndToEndId></OrgnlEndToEndId>", "").Replace(text)
}

// FormatReturns returns a pacs.004.001.10 document.
func FormatReturns(returns ...string) string {
	return fmt.Sprintf(`<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"><PmtRtr>
<GrpHdr><MsgId>r</MsgId><CreDtTm>2040-01-17T10:00:00</CreDtTm><NbOfTxs>%d</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
%s</PmtRtr></Document>
`, len(returns), strings.Join(returns, ""))
}
