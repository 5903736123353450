// Package payoutcases lists messages on which every implementation of the payout
// rules must agree: the replicas, the Go verifier and the JavaScript verifier.
package payoutcases

import "strings"

// The IDs of the request that carries each message, and three canonical messages.
const (
	RequestID = `p"1`
	KeyID     = "key-0"
	Version1  = `{"amount":"12.50","beneficiary":"José","currency":"EUR","key_id":"key-0","reference":"","request_id":"p\"1","type":"custody/payout/v1"}`
	Version2  = `{"account":"DE89370400440532013000","amount":"12.50","beneficiary":"José","currency":"EUR","executing_bank":"BANKDEFF",` +
		`"key_id":"key-0","pay_by":"2028-02-29","reference":"","request_id":"p\"1","type":"custody/payout/v2"}`
	// Version3 is not in ListCases, because its verdict depends on the block version.
	Version3 = `{"account":"DE89370400440532013000","amount":"12.50","beneficiary":"José","currency":"EUR","executing_bank":"BANKDEFF",` +
		`"key_id":"key-0","pay_by":"2028-02-29","reference":"","replaces":"p\"0","request_id":"p\"1","type":"custody/payout/v3"}`
)

// Verdict classifies a message.
type Verdict string

// The verdicts. Only Invalid is refused.
const (
	Payout  Verdict = "payout"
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
	return cases
}
