// Package examples embeds the sample files, so that the binary needs no checkout.
package examples

import _ "embed"

// DebtorAccount is the account that the payouts of PayoutsCSV debit.
const DebtorAccount = "DE02120300000000202051"

// PayoutsCSV is a sample file of private payouts for the keys key-0 to key-9 and the bank BANKDEFF.
// Its accounts are invented.
//
//go:embed payouts.csv
var PayoutsCSV []byte

// VerifierModule is the JavaScript verifier, an ES module that needs only WebCrypto.
//
//go:embed receipt-verifier.mjs
var VerifierModule []byte
