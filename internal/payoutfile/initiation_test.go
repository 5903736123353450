package payoutfile

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/purlane/custody/internal/iso20022/isotest"
	"github.com/purlane/custody/test/assert"
)

var cleanInitiation = isotest.FormatInitiation("1012.5", isotest.FormatTransfer("a", "12.50"), isotest.FormatTransfer("b", "1000"))

// editInitiation replaces the first occurrence of each old text with the new one that follows it.
func editInitiation(oldAndNew ...string) string {
	text := cleanInitiation
	for pair := range slices.Chunk(oldAndNew, 2) {
		if !strings.Contains(text, pair[0]) {
			panic("the initiation lacks " + pair[0])
		}
		text = strings.Replace(text, pair[0], pair[1], 1)
	}
	return text
}

func TestInitiationGivesTheRecordsOfItsCSV(t *testing.T) {
	isotest.CheckSchema(t, "pain.001.001.09", []byte(cleanInitiation))
	shared := ",k,EUR,José Núñez,Fish & chips," + isotest.CreditorIBAN + ",BANKDEFF,sepa,Purlane," + isotest.DebtorIBAN + ",2040-01-15,SEPA,SLEV\n"
	expected, _, err := readForSigning(t, "request_id,end_to_end_id,amount,key_id,currency,beneficiary,reference,account,executing_bank,scheme,debtor_name,debtor_account,"+
		"execution_date,service_level,charge_bearer\na,a,12.50"+shared+"b,b,1000"+shared, ReadOptions{})
	assert.RequireNoError(t, err)
	for name, text := range map[string]string{
		"clean":             cleanInitiation,
		"version 3":         editInitiation("001.09", "001.03", "<Dt>", "", "</Dt>", "", "<BICFI>", "<BIC>", "</BICFI>", "</BIC>"),
		"one line":          strings.ReplaceAll(cleanInitiation, "\n", ""),
		"CRLF":              strings.ReplaceAll(cleanInitiation, "\n", "\r\n"),
		"byte-order mark":   "\ufeff" + cleanInitiation,
		"leading lines":     "\n\n" + cleanInitiation,
		"no declaration":    editInitiation(`<?xml version="1.0" encoding="UTF-8"?>`, "<!-- exported -->"),
		"UTF-16":            assert.RequireValue(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(editInitiation("UTF-8", "UTF-16"))),
		"UTF-16 as a label": editInitiation("UTF-8", "utf-16"),
		"Latin-1":           assert.RequireValue(charmap.ISO8859_1.NewEncoder().String(editInitiation("UTF-8", "ISO-8859-1"))),
		"prefixes":          regexp.MustCompile(`<(/?)([A-Z])`).ReplaceAllString(editInitiation("xmlns=", "xmlns:ns2="), "<${1}ns2:$2"),
		"references":        editInitiation("José", "Jos&#xe9;", "Fish &amp; chips", "<![CDATA[Fish & chips]]>"),
		"padded values":     editInitiation(">12.50<", ">\n +012.500 <", ">1000<", ">1000.<", "1012.5", "1012.50", "2040-01-15", "2040-01-15+01:00"),
		"defaults":          editInitiation("<PmtTpInf>", "<BtchBookg>true</BtchBookg><PmtTpInf><InstrPrty>NORM</InstrPrty>", "</Id></DbtrAcct>", "</Id><Ccy>EUR</Ccy></DbtrAcct>"),
		"no creditor BIC":   editInitiation("<Cdtr>", "<CdtrAgt><FinInstnId><Othr><Id>NOTPROVIDED</Id></Othr></FinInstnId></CdtrAgt><Cdtr>"),
		"placeholder BIC":   editInitiation("<Cdtr>", "<CdtrAgt><FinInstnId><BICFI>NOTPROVIDED</BICFI></FinInstnId></CdtrAgt><Cdtr>"),
		"current account":   editInitiation("</Id></DbtrAcct>", "</Id><Tp><Cd>CACC</Cd></Tp></DbtrAcct>"),
		"transaction level": strings.ReplaceAll(editInitiation("<ChrgBr>SLEV</ChrgBr>", ""), "</Amt>", "</Amt><ChrgBr>SLEV</ChrgBr>"),
	} {
		records, _, err := readForSigning(t, text, ReadOptions{KeyID: "k", DecimalSeparator: DecimalComma})
		if err != nil || !slices.Equal(records, expected) {
			t.Errorf("%s: records are %q and the error is %v, expected %q", name, records, err, expected)
		}
	}
}

func TestOptionalFormsOfAnInitiationAreRead(t *testing.T) {
	payNationalAccount := func(bank string) string {
		return editInitiation("<Cd>SEPA", "<Cd>NURG", "<IBAN>"+isotest.CreditorIBAN+"</IBAN>", "<Othr><Id>4477120983</Id></Othr>", "<Cdtr>", "<CdtrAgt><FinInstnId>"+bank+"</FinInstnId></CdtrAgt><Cdtr>")
	}
	const code = "<ClrSysMmbId><MmbId>121000248</MmbId></ClrSysMmbId>"
	for text, expected := range map[string]string{
		editInitiation("</Ustrd>", "</Ustrd><Ustrd>and peas</Ustrd>"):                          `"reference":"Fish & chips and peas"`,
		editInitiation("<Cdtr>", "<CdtrAgt><FinInstnId>"+code+"</FinInstnId></CdtrAgt><Cdtr>"): `"amount":"12.50","beneficiary"`,
		payNationalAccount(code + "<PstlAdr><Ctry>US</Ctry></PstlAdr>"):                        `"clearing_system":"USABA"`,
		payNationalAccount("<BICFI>BANKUS33</BICFI>" + code):                                   `"clearing_system":"USABA"`,
	} {
		if records, _, err := readForSigning(t, text, ReadOptions{KeyID: "k"}); err != nil || !strings.Contains(records[0], expected) {
			t.Errorf("records are %q and the error is %v, expected %s", records, err, expected)
		}
	}
	for _, bank := range []string{code, "<BICFI>BANKGB2L</BICFI>" + code + "<PstlAdr><Ctry>US</Ctry></PstlAdr>"} {
		_, _, err := readForSigning(t, payNationalAccount(bank), ReadOptions{KeyID: "k"})
		assert.CheckErrorText(t, err, "export ClrSysId/Cd")
	}
}

func TestInitiationIsRefusedWithItsCause(t *testing.T) {
	for expected, text := range map[string]string{
		`GrpHdr/NbOfTxs is "3"`:                      editInitiation("<NbOfTxs>2", "<NbOfTxs>3"),
		"GrpHdr/NbOfTxs is missing":                  editInitiation("<NbOfTxs>2</NbOfTxs>", ""),
		"add up to 1012.51":                          editInitiation("12.50", "12.51"),
		`PmtInf/CtrlSum is "1"`:                      editInitiation("</PmtMtd>", "</PmtMtd><CtrlSum>1</CtrlSum>"),
		`PmtMtd is "CHK"`:                            editInitiation("TRF", "CHK"),
		"has the same EndToEndId":                    isotest.FormatInitiation("2", isotest.FormatTransfer("a", "1"), isotest.FormatTransfer("a", "1")),
		`EndToEndId is "NOTPROVIDED"`:                editInitiation(">a<", ">NOTPROVIDED<"),
		`EndToEndId "b": Amt/InstdAmt: "1,000"`:      editInitiation(">1000<", ">1,000<"),
		`"-12.50" is no amount`:                      editInitiation("12.50", "-12.50"),
		"has 3 decimals":                             editInitiation("12.50", "12.505", "1012.5", "1012.505"),
		"field currency: value is empty":             editInitiation(` Ccy="EUR"`, ""),
		"attribute Ccy twice":                        editInitiation(`Ccy="EUR"`, `Ccy="EUR" Ccy="USD"`),
		"an earlier element gives the same field":    editInitiation("</Nm></Cdtr>", "</Nm><Nm>more</Nm></Cdtr>"),
		`SvcLvl/Cd is "URGP"`:                        editInitiation("<Amt>", "<PmtTpInf><SvcLvl><Cd>URGP</Cd></SvcLvl></PmtTpInf><Amt>"),
		"follows a transaction":                      editInitiation("</PmtInf>", "<UltmtDbtr><Nm>X</Nm></UltmtDbtr></PmtInf>"),
		"element IntrmyAgt1 would not be signed":     editInitiation("<Cdtr>", "<IntrmyAgt1><FinInstnId><BICFI>HERAGB80</BICFI></FinInstnId></IntrmyAgt1><Cdtr>"),
		"element PmtTpInf/InstrPrty would not":       editInitiation("<SvcLvl>", "<InstrPrty>HIGH</InstrPrty><SvcLvl>"),
		"element CdtrAcct/Tp/Cd would not":           editInitiation("</Id></CdtrAcct>", "</Id><Tp><Cd>SVGS</Cd></Tp></CdtrAcct>"),
		"element DbtrAcct/Tp/Cd would not":           editInitiation("</Id></DbtrAcct>", "</Id><Tp><Cd>SVGS</Cd></Tp></DbtrAcct>"),
		"neither a BIC nor a bank code":              editInitiation("BANKDEFF", "NOTPROVIDED"),
		"element ReqdExctnDt/DtTm would not":         editInitiation("<Dt>2040-01-15</Dt>", "<DtTm>2040-01-15T09:00:00</DtTm>"),
		"element {urn:other}Cdtr would not":          editInitiation("<Cdtr>", `<Cdtr xmlns="urn:other"><Nm>X</Nm></Cdtr><Cdtr>`),
		"no conversion is signed":                    editInitiation("</Id></DbtrAcct>", "</Id><Ccy>USD</Ccy></DbtrAcct>"),
		"expected an IBAN":                           editInitiation(isotest.CreditorIBAN, "0532013000"),
		`EndToEndId "a", field beneficiary: '\u5c71`: editInitiation("José", "山田"),
		"--executing-bank":                           editInitiation("<BICFI>BANKDEFF</BICFI>", "<Othr><Id>NOTPROVIDED</Id></Othr>"),
		"outside the elements that hold values":      editInitiation("<Cdtr>", "<Cdtr>José"),
		"document type declaration":                  editInitiation("<Document", `<!DOCTYPE d [<!ENTITY e SYSTEM "secret">]><Document`),
		"a file has only one":                        cleanInitiation + cleanInitiation,
		"invalid UTF-8":                              editInitiation("é", "\xe9"),
		"unknown encoding":                           editInitiation("UTF-8", "EBCDIC"),
	} {
		_, _, err := readForSigning(t, text, ReadOptions{KeyID: "k"})
		assert.CheckErrorText(t, err, expected)
		if err != nil && strings.Contains(err.Error(), "draft") {
			t.Errorf("error %v offers a profile", err)
		}
	}
}

func TestInitiationOptions(t *testing.T) {
	_, _, err := readForSigning(t, cleanInitiation, ReadOptions{})
	assert.CheckErrorText(t, err, "pass --key")
	_, _, err = readForSigning(t, header+"a,k,1,EUR,A,\n", ReadOptions{KeyID: "other"})
	assert.CheckErrorText(t, err, "only for a pain.001 file")

	expected, _, err := readForSigning(t, cleanInitiation, ReadOptions{KeyID: "k", ExecutingBank: "OTHRDEFF"})
	assert.RequireNoError(t, err)
	text := editInitiation("<BICFI>BANKDEFF</BICFI>", "<Othr><Id>NOTPROVIDED</Id></Othr>", "<RmtInf>", "<Tax><RefNb>1</RefNb></Tax><RmtInf>", "<PmtId>", "<PmtId><InstrId>1</InstrId>")
	records, summary, err := readForSigning(t, text, ReadOptions{KeyID: "k", ExecutingBank: isotest.Bank, IgnoredColumns: []string{"Tax"}})
	if err != nil || !slices.Equal(records, expected) || !strings.Contains(summary.String(), `"Tax"`) || !strings.Contains(summary.String(), `"PmtId/InstrId"`) {
		t.Errorf("records are %q, the summary is %v and the error is %v, expected %q", records, summary, err, expected)
	}
}

func TestPublicInitiationSamples(t *testing.T) {
	for name, expected := range map[string]string{
		"ch.sps.qr-bill.pain.001.001.09.xml":           "CHF 1 3488.55",
		"de.sepa.sct-salary.pain.001.001.03.xml":       "EUR 2 6230.50",
		"gb.bacs.supplier-run.pain.001.001.09.xml":     "GBP 2 5760.50",
		"us.ach.ppd-payroll.pain.001.001.03.xml":       "USD 2 5995.65",
		"de.axz.foreign.pain.001.001.09.xml":           "the element RgltryRptg would not be signed",
		"example_sepa_pain_001_v3_multiple_pmtinf.xml": `GrpHdr/NbOfTxs is "1", but the number of its transactions is 2`,
		"goldman_sachs_pain_001_ach_credit.xml":        `"YYYY-MM-DD"`,
		"goldman_sachs_pain_001_v3_sepa.xml":           `DbtrAcct/Id/IBAN is "IBAN"`,
		"nordea_pain_002_v3_txn_reject.xml":            "expected ISO 20022 pain.001",
	} {
		text := assert.RequireValue(os.ReadFile(filepath.Join(isotest.GetDirectory(t), "samples", name)))
		_, summary, err := readForSigning(t, string(text), ReadOptions{KeyID: "k"})
		if err != nil {
			assert.CheckErrorText(t, err, expected)
		} else if actual := strings.Join(strings.Fields(summary.String()), " "); !strings.Contains(actual, expected) {
			t.Errorf("%s: summary is %q, expected %q", name, actual, expected)
		}
	}
}
