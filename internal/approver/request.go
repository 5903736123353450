package approver

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"

	"github.com/purlane/custody/internal/approval"
	"github.com/purlane/custody/internal/protocol"
)

const (
	requestType = "custody/approval-request/v1"
	// maxLineSize exceeds the base64 of the largest message and instruction.
	maxLineSize = 64 << 10
)

// requestHeader is the first line of a request file. Each other line is a Payout.
type requestHeader struct {
	Type      string `json:"type"`
	ClusterID string `json:"cluster_id"`
	// PayoutCount reveals a truncated file.
	PayoutCount int `json:"payout_count"`
}

// RequestWriter writes a request file.
type RequestWriter struct{ output *bufio.Writer }

// NewRequestWriter must be followed by payoutCount calls of WritePayout, and by Flush.
func NewRequestWriter(output io.Writer, clusterID protocol.Digest, payoutCount int) (*RequestWriter, error) {
	if payoutCount > approval.MaxPayouts {
		return nil, fmt.Errorf("one approval covers at most %d payouts, and the file has %d; split it", approval.MaxPayouts, payoutCount)
	}
	w := &RequestWriter{bufio.NewWriterSize(output, maxLineSize)}
	return w, writeLine(w.output, &requestHeader{requestType, hex.EncodeToString(clusterID[:]), payoutCount})
}

// WritePayout adds the next leaf of the approval's tree.
func (w *RequestWriter) WritePayout(payout *Payout) error { return writeLine(w.output, payout) }

// Flush completes the file.
func (w *RequestWriter) Flush() error { return w.output.Flush() }

func writeLine[Line requestHeader | Payout](output *bufio.Writer, line *Line) error {
	encoded, err := json.Marshal(line)
	if err == nil {
		_, err = output.Write(append(encoded, '\n'))
	}
	return err
}

// IsRequest reports whether input starts as a file of a RequestWriter does.
func IsRequest(input io.Reader) bool {
	const prefix = `{"type":"` + requestType + `"`
	start, _ := io.ReadAll(io.LimitReader(input, int64(len(prefix))))
	return string(start) == prefix
}

// ReviewRequest reads a request file once, and keeps the largestCount largest payouts and accounts of each currency.
// Its memory grows with the leaf hashes and the distinct accounts, and not with the messages.
func ReviewRequest(input io.Reader, largestCount int) (*Review, error) {
	lines := bufio.NewScanner(input)
	lines.Buffer(make([]byte, maxLineSize), maxLineSize)
	lines.Scan()
	review := newReview(largestCount)
	expectedCount, err := parseHeader(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff")), &review.ClusterID)
	if err != nil {
		return nil, fmt.Errorf("it is not a file of `custody sign --request-approval`: %w", cmp.Or(lines.Err(), err))
	}
	var leaves [][32]byte
	for lineNumber := 2; lines.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		if len(leaves) == expectedCount {
			return nil, fmt.Errorf("line %d: the file has more than the %d payouts that its first line states", lineNumber, expectedCount)
		}
		var payout Payout
		if err = json.Unmarshal(lines.Bytes(), &payout); err == nil {
			err = review.addPayout(&payout)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		leaves = append(leaves, approval.HashMessage(payout.Message))
	}
	if len(leaves) < expectedCount || lines.Err() != nil {
		return nil, errors.Join(fmt.Errorf("only %d payouts could be read, and its first line states %d", len(leaves), expectedCount), lines.Err())
	}
	review.Tree, err = approval.NewTree(leaves)
	return review, err
}

func parseHeader(line []byte, clusterID *protocol.Digest) (payoutCount int, err error) {
	var header requestHeader
	if json.Unmarshal(line, &header) != nil || header.Type != requestType {
		return 0, fmt.Errorf("its first line lacks the type %s", requestType)
	}
	if header.PayoutCount < 1 || header.PayoutCount > approval.MaxPayouts {
		return 0, fmt.Errorf("payout_count is %d, expected 1 to %d", header.PayoutCount, approval.MaxPayouts)
	}
	*clusterID, err = ParseClusterID(header.ClusterID)
	return header.PayoutCount, err
}

// ParseClusterID reads 64 hexadecimal digits.
func ParseClusterID(text string) (clusterID protocol.Digest, err error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(clusterID) {
		return clusterID, fmt.Errorf("cluster_id is %.80q, expected %d hexadecimal digits", text, 2*len(clusterID))
	}
	return protocol.Digest(decoded), nil
}
