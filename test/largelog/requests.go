package largelog

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"math/rand/v2"
	"strconv"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/receipt"
)

// Workload determines the generated requests, so that a test can repeat any of them.
type Workload struct {
	KeyCount int
	// HasPayouts selects payout messages with random fields and salts. Otherwise
	// the requests differ only in ID and key, which makes the store smallest.
	HasPayouts bool
	// HasPrivatePayouts makes those payouts private, with UUIDs, on the cluster's derived keys. Their salts are random.
	HasPrivatePayouts bool
}

var (
	euro            = receipt.Currency([]byte("EUR"))
	constantMessage = []byte("an opaque message")
	nameSyllables   = []string{"al", "ber", "con", "dra", "el", "fin", "gar", "hol", "in", "kra", "lo", "mar", "nor", "ost", "per", "qui", "ro", "sta", "tec", "ul", "ver", "wes", "zi"}
	legalForms      = []string{"GmbH", "Ltd", "S.A.", "B.V.", "& Co. KG", "Inc."}
)

// BuildRequest returns the request with the given number, and its salt.
func (w Workload) BuildRequest(number uint64) (request client.Request, salt [receipt.SaltSize]byte) {
	if !w.HasPayouts {
		const requestsPerKeyRun = 256
		keyID := "key-" + strconv.FormatUint(number/requestsPerKeyRun%uint64(w.KeyCount), 10)
		return client.Request{RequestID: "old-" + strconv.FormatUint(number, 10), KeyID: keyID, Message: constantMessage}, salt
	}
	random := rand.New(rand.NewPCG(number, 1))
	binary.BigEndian.PutUint64(salt[:], random.Uint64())
	binary.BigEndian.PutUint64(salt[8:], random.Uint64())
	name := string(rune('A' + random.IntN(26)))
	for range 2 + random.IntN(4) {
		name += nameSyllables[random.IntN(len(nameSyllables))]
	}
	keyNumber := rand.NewZipf(random, 1.1, 1, uint64(w.KeyCount-1)).Uint64()
	payout := receipt.Payout{
		RequestID:   fmt.Sprintf("payout-2027-%010d", number),
		KeyID:       devnet.GetKeyID(int(keyNumber)),
		Amount:      receipt.Amount{Currency: euro, MinorUnits: 1 + random.Uint64N(1000<<random.IntN(14))},
		Beneficiary: name + " " + legalForms[random.IntN(len(legalForms))],
		Reference:   fmt.Sprintf("Invoice 2027-%06d", random.IntN(1e6)),
		Account:     generateIBAN(random), ExecutingBank: []string{"DEUTDEFF", "COBADEFF"}[random.IntN(2)], PayBy: "2099-01-31",
	}
	if w.HasPrivatePayouts {
		payout.RequestID = fmt.Sprintf("%x-%x-%x-%x-%x", salt[:4], salt[4:6], salt[6:8], salt[8:10], salt[10:])
		payout.KeyID = devnet.NamespacePrefix + strconv.FormatUint(keyNumber, 10)
		payout.BlindingID, payout.InstructionHash = "0123abcd", receipt.HashInstruction(salt[:], []byte(payout.Reference))
	}
	message, err := payout.BuildMessage()
	if err != nil {
		panic(fmt.Sprintf("largelog: payout %d is invalid: %v", number, err))
	}
	return client.Request{RequestID: payout.RequestID, KeyID: payout.KeyID, Message: message}, salt
}

// generateIBAN returns a German IBAN with one of 500 bank codes and a random account number.
func generateIBAN(random *rand.Rand) string {
	account := fmt.Sprintf("%08d%010d", 10_000_000+random.IntN(500)*170_003, random.Int64N(1e10))
	number, _ := new(big.Int).SetString(account+"131400", 10) // ISO 13616 appends the digits of "DE00".
	return fmt.Sprintf("DE%02d%s", 98-number.Mod(number, big.NewInt(97)).Int64(), account)
}
