// Package payoutcases lists messages on which every implementation of the payout
// rules must agree: the replicas, the Go verifier and the JavaScript verifier.
package payoutcases

import "strings"

// The IDs of the request that carries each message, and canonical messages.
const (
	RequestID = `p"1`
	KeyID     = "key-0"
	Version1  = `{"amount":"12.50","beneficiary":"José","currency":"EUR","key_id":"key-0","reference":"","request_id":"p\"1","type":"custody/payout/v1"}`
	Version2  = `{"account":"DE89370400440532013000","amount":"12.50","beneficiary":"José","currency":"EUR","executing_bank":"BANKDEFF",` +
		`"key_id":"key-0","pay_by":"2028-02-29","reference":"","request_id":"p\"1","type":"custody/payout/v2"}`
	// Version3 is not in ListCases, because its verdict depends on the block version.
	Version3 = `{"account":"DE89370400440532013000","amount":"12.50","beneficiary":"José","currency":"EUR","executing_bank":"BANKDEFF",` +
		`"key_id":"key-0","pay_by":"2028-02-29","reference":"","replaces":"p\"0","request_id":"p\"1","type":"custody/payout/v3"}`

	// Version4 has the hash of InstructionSalt and Instruction, and Record joins both. Replicas accept it from block version 5 on.
	Version4 = `{"amount":"12.50","blinding_id":"0a1b2c3d","currency":"EUR","executing_bank":"BANKDEFF","instruction_hash":"` + InstructionHash + `",` +
		`"key_id":"key-0","request_id":"p\"1","type":"custody/payout/v4"}`
	Instruction = `{"account":"DE89370400440532013000","beneficiary":"José","debtor_account":"DE02120300000000202051","debtor_name":"Purlane",` +
		`"reference":"","scheme":"sepa"}`
	InstructionSalt = "0123456789abcdef"
	InstructionHash = "aujbSoMRxRmPl9Efw/USl7qlb8f0EsCtZizBIBG/pOY="
	Record          = `{"account":"DE89370400440532013000","amount":"12.50","beneficiary":"José","currency":"EUR","debtor_account":"DE02120300000000202051",` +
		`"debtor_name":"Purlane","executing_bank":"BANKDEFF","key_id":"key-0","reference":"","request_id":"p\"1","scheme":"sepa","type":"custody/payout/v4"}`
)

// Verdict classifies a message.
type Verdict string

// The verdicts. Only Invalid is refused.
const (
	Payout Verdict = "payout"
	// Private is a payout of version 4, which is incomplete without its instruction.
	Private Verdict = "private"
	Opaque  Verdict = "opaque"
	Invalid Verdict = "invalid"
)

// Case is a message with its expected verdict.
type Case struct {
	Message string
	Verdict Verdict
}

func editV1(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(Version1) }

func editV2(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(Version2) }

func editV3(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(Version3) }

func editV4(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(Version4) }

// ListCases returns the same cases on every call.
func ListCases() (cases []Case) {
	addCases := func(verdict Verdict, messages ...string) {
		for _, message := range messages {
			cases = append(cases, Case{message, verdict})
		}
	}
	addCases(Payout, Version1, Version2,
		editV1("12.50", "0.01"), editV1("12.50", "9999999999999999.99"), editV1("12.50", "5", "EUR", "JPY"), editV1("12.50", "1.234", "EUR", "KWD"),
		editV1("José", `a\\\"\n\t/<b>`), editV1("José", "می\u200cروم \U0001F600\u2028x"), editV1("José", "\ufeffx"),
		editV2("DE89370400440532013000", "000123 456"), editV2("DE89370400440532013000", "de41c7a0-52bb-4d8a-a1c7-9e2d4b60f5e8"),
		editV2(`"account":"DE89370400440532013000",`, "", `"pay_by":"2028-02-29",`, ""))
	addCases(Opaque, "pay 12.50 EUR", "\x00\xff{", "type", `\`, "the type custody/payout/v1 is documented", `{"type":"note","text":"custody/payout/v1"}`,
		`{"text":"{\"type\":\"custody/payout/v1\"}"}`, editV1("custody/payout", "other/payout"))
	addCases(Invalid,
		editV1("key-0", "key-1"), editV1(`p\"1`, "p2"),
		editV1("12.50", "-12.50"), editV1("12.50", "0.00"), editV1("12.50", "12.5"), editV1("12.50", "1250"), editV1("12.50", "012.50"),
		editV1("12.50", ".50"), editV1("12.50", "1e3"), editV1("12.50", "10000000000000000.00"), editV1("12.50", "184467440737095516.17"),
		editV1(`"12.50"`, "12.50"), editV1("EUR", "JPY"), editV1("EUR", "eur"),
		editV1(`{`, `{"amount":"1.00",`), editV1(`}`, `,"amount":"1.00"}`), editV1(`}`, `,"type":"note"}`), editV1(`"reference":"",`, ""),
		editV1("José", ""), editV1("José", " A"), editV1("José", `A\n`), editV1("José", "A\u00a0"), editV1("é", `\u00e9`), editV1("é", "\xe9"),
		editV1("é", "\ufffd"), editV1("é", "\u0085x"), editV1("é", `\r`), editV1("é", "\x7f"),
		editV1("v1", "v2"), editV1("v1", "v3"), editV2("v2", "v1"), editV2("DE89", "DE88"), editV2("DE89", "de89 "), editV2("2028", "2027"), editV2("BANKDEFF", ""),
		editV2("v2", "v3"), editV3("v3", "v2"), editV3(`p\"0`, ""), editV3(`p\"0`, `p\"1`), editV3(`p\"0`, "é"), editV3(`p\"0`, `a\tb`), editV3(`p\"0`, strings.Repeat("x", 129)),
		" "+Version1, Version1+"\n", "\ufeff"+Version1, "["+Version1+"]", "{}"+Version1, editV1(`":"`, `": "`), editV1("/", `\/`), editV1(`"`, "'"),
		editV1("type", "TYPE"), editV1("type", `\u0074yp\u0065`), editV1("custody", `\u0063ustody`), editV1("payout/", `payout\u002F`),
		editV1(`"type":`, `type/* x */:`), editV1("type", `type\u0000x`), strings.Join(strings.Split(Version1, ""), "\x00")+"\x00")
	addCases(Private, Version4, editV4(`"request_id"`, `"pay_by":"2028-02-29","replaces":"p\"0","request_id"`))
	addCases(Invalid, Record, editV1("v1", "v4"), editV4("v4", "v5"), editV4("v4", "v2"), editV4("key-0", "key-1"), editV4("12.50", "12.5"),
		editV4(`"executing_bank":"BANKDEFF",`, ""), editV4(`"blinding_id":"0a1b2c3d",`, ""), editV4("0a1b", "0A1B"), editV4("0a1b", "0a1"),
		editV4(InstructionHash, ""), editV4(InstructionHash, InstructionHash[:43]), editV4(InstructionHash, InstructionHash[:42]+"B="), editV4(InstructionHash, InstructionHash[:43]+"A"),
		editV4(`"request_id"`, `"reference":"","request_id"`), editV4(`"request_id"`, `"replaces":"p\"1","request_id"`), editV4(`"request_id"`, `"pay_by":"2027-02-29","request_id"`))
	return cases
}

// ListInstructions returns the texts that a receipt may present as an instruction, each under its true hash.
func ListInstructions() (valid, invalid []string) {
	edit := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(Instruction) }
	full := `{"account":"a","bank_code":"b","beneficiary":"c",` + formatAddress("beneficiary", "") + `"bic":"d","category_purpose":"e","charge_bearer":"f","clearing_system":"g",` +
		`"creditor_reference":"h","creditor_reference_type":"i","debtor_account":"j",` + formatAddress("debtor", `"debtor_name":"k",`) + `"end_to_end_id":"l","execution_date":"m",` +
		`"local_instrument":"n","purpose":"o","reference":"p","scheme":"q","service_level":"r"}`
	padding := strings.Repeat("x", 8192-len(Instruction))
	return []string{Instruction, full, edit("José", `a\\\"\n/`), edit("José", "José"+padding)}, []string{
		"{}", "[]", "null", Instruction + "\n", edit("José", "Joséx"+padding), edit("é", `\u00e9`), edit("é", "\xe9"), edit("José", ""), edit("José", "José "),
		edit(`"reference":"",`, ""), edit(`,"scheme":"sepa"`, ""), edit(`"debtor_name":"Purlane",`, ""), edit(`"sepa"`, "1"), edit(`"sepa"`, `"sepa","zone":"x"`),
		edit(`"reference"`, `"purpose":"","reference"`), edit(`"beneficiary"`, `"amount":"1.00","beneficiary"`), edit(`"sepa"`, `"sepa","account":"x"`), edit(`":"`, `": "`),
	}
}

func formatAddress(owner, nameMember string) string {
	text := `"@_address_line_1":"@1","@_address_line_2":"@2","@_building_number":"@3","@_country":"@4",` + nameMember + `"@_postal_code":"@5","@_region":"@6","@_street":"@7","@_town":"@8","@_ultimate_name":"@9",`
	return strings.ReplaceAll(text, "@", owner)
}
