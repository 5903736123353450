package iso20022

import (
	"strings"
	"testing"

	"github.com/purlane/custody/internal/iso20022/isotest"
	"github.com/purlane/custody/test/assert"
)

const applicationHeader = `<AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><BizMsgIdr>r</BizMsgIdr></AppHdr>`

func formatReturnDocument() string {
	_, document, _ := strings.Cut(isotest.FormatReturns(isotest.FormatReturn("i", "a", "1")), "\n")
	return document
}

func formatEnvelope(body string) string {
	return `<?xml version="1.0"?><Saa:DataPDU xmlns:Saa="urn:swift:saa:xsd:saa.2.0"><Saa:Revision>2.0.14</Saa:Revision><Saa:Body>` + body + "</Saa:Body><Saa:LAU>x</Saa:LAU></Saa:DataPDU>"
}

func TestReturnIsReadFromItsEnvelope(t *testing.T) {
	document := formatReturnDocument()
	whole := formatEnvelope(applicationHeader + document)
	for _, text := range []string{whole, applicationHeader + "\n" + document} {
		var ids []string
		if err := ReadReturns(strings.NewReader(text), func(returned *Return) { ids = append(ids, returned.EndToEndID) }); err != nil || len(ids) != 1 || ids[0] != "a" {
			t.Errorf("%s gives the IDs %q and the error %v, expected a", text, ids, err)
		}
	}
	for size := range len(whole) {
		if ReadReturns(strings.NewReader(whole[:size]), func(*Return) {}) == nil {
			t.Fatalf("the first %d of %d bytes give no error", size, len(whole))
		}
	}
	for expected, text := range map[string]string{
		"a second Document":         formatEnvelope(document + applicationHeader + document),
		`its root is "DataPDU"`:     formatEnvelope(applicationHeader),
		"pacs.008.001.10":           formatEnvelope(strings.Replace(document, "pacs.004", "pacs.008", 1)),
		"more than 64 levels":       formatEnvelope(strings.Repeat("<a>", 64) + document),
		"document type declaration": "<!DOCTYPE a>" + whole,
	} {
		assert.CheckErrorText(t, ReadReturns(strings.NewReader(text), func(*Return) {}), expected)
	}
}

func FuzzReadEnvelopedReturns(f *testing.F) {
	f.Add(formatEnvelope(applicationHeader + strings.Replace(formatReturnDocument(), "</OrgnlTxRef>", "<RmtInf><Ustrd>a</Ustrd><Ustrd>b</Ustrd></RmtInf></OrgnlTxRef>", 1)))
	f.Fuzz(func(t *testing.T, text string) {
		returnCount := 0
		err := ReadReturns(strings.NewReader(text), func(returned *Return) {
			if account, _, err := returned.ParseTransfer(); err == nil && account == "" {
				t.Error("ParseTransfer gives neither an account nor an error")
			}
			returnCount++
		})
		if err == nil && returnCount == 0 {
			t.Error("a file without a return gives no error")
		}
	})
}
