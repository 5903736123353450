package gateway

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/assert"
)

// The SDK can retain a request after its call has released its memory.
func TestDecodedRequestRetainsOnlyItsPartOfAnApproval(t *testing.T) {
	const maxRetainedSize = 2 << 10
	message := assert.RequireValue(decodePayouts(strings.NewReader(wrapPayouts(formatPayout("a"))), &firstSecret, time.Now()))[0].Message
	leaves := make([][32]byte, 10_000)
	leaves[7000] = approval.HashMessage(message)
	whole := approval.Sign(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), protocol.Digest{}, time.Now(), assert.RequireValue(approval.NewTree(leaves)))
	addApproval := func(object string) *strings.Reader {
		return strings.NewReader(fmt.Sprintf(`{"approvals":[%s],%s`, assert.RequireValue(whole.MarshalJSON()), object[1:]))
	}
	batch, _, err := decodeBatch(addApproval(wrapBatch(formatRequest("a", "key-0", message))))
	assert.RequireNoError(t, err)
	for route, request := range map[string]client.Request{
		"sign":       assert.RequireValue(decodeRequest(addApproval(formatRequest("a", "key-0", message)), len(fieldNames))).Request,
		"sign-batch": batch[0].Request,
		"payouts":    assert.RequireValue(decodePayouts(addApproval(wrapPayouts(formatPayout("a"))), &firstSecret, time.Now()))[0].Request,
	} {
		if len(request.Approvals) != 1 || !request.Approvals[0].CoversMessage(message) {
			t.Fatalf("%s: the request has %d approvals, expected one that covers its message", route, len(request.Approvals))
		}
		assert.RequireNoError(t, request.Approvals[0].Verify(protocol.Digest{}, whole.GetExpiry()))
		if size := len(assert.RequireValue(request.Approvals[0].MarshalJSON())); size > maxRetainedSize {
			t.Errorf("%s: the approval has %d bytes of JSON, expected at most %d", route, size, maxRetainedSize)
		}
	}
}

func TestRepeatedApprovalsAreAnError(t *testing.T) {
	const repeated = `{"approvals":[],"approvals":null,`
	s, _ := startLogServer(t)
	for _, call := range [][3]string{
		{"/v1/sign", repeated + validRequest[1:], "invalid_request"},
		{"/v1/sign-batch", repeated + wrapBatch(validRequest)[1:], "invalid_request"},
		{"/v1/sign-batch", `{"approvals":[],` + wrapBatch(repeated+validRequest[1:], `{"approvals":[],`+validRequest[1:])[1:], "invalid_request ok"},
		{"/v1/payouts", repeated + wrapPayouts(formatPayout("b"))[1:], "invalid_request"},
	} {
		if codes := s.postBody(call[0], call[1]).listCodes(); codes != call[2] {
			t.Errorf("%s with %s: codes are %s, expected %s", call[0], call[1], codes, call[2])
		}
	}
}
