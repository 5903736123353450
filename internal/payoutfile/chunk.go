package payoutfile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/receipt"
)

// A chunk is the rows that one goroutine checks. It ends at either limit.
const (
	maxChunkRows  = 256
	maxChunkBytes = 256 << 10
)

// checkedRow is a row with the results of the checks that need no other row.
type checkedRow struct {
	row
	// problem, if it is not nil, is why the row has no values.
	problem *RowError
	// amounts is the parser's state after this row.
	amounts   amountParser
	payout    receipt.Payout
	fieldErrs [fieldCount]error
	// The remaining fields are set only if no field has an error.
	message    []byte
	messageErr error
	// unsignedHash covers the unsigned cells, in any order.
	unsignedHash uint64
}

// readChunk returns the rows up to the end of the chunk, or up to the error.
func readChunk(reader rowReader) ([]checkedRow, error) {
	chunk := make([]checkedRow, 0, maxChunkRows)
	for size := 0; len(chunk) < maxChunkRows && size < maxChunkBytes; {
		next, err := reader.readRow()
		problem, isRowError := errors.AsType[*RowError](err)
		if err != nil && !isRowError {
			return chunk, err
		}
		chunk = append(chunk, checkedRow{row: next, problem: problem})
		size += next.size
	}
	return chunk, nil
}

// checkFields changes nothing but r, so calls for different rows may be concurrent.
func (r *checkedRow) checkFields(amounts amountParser, seed maphash.Seed, options *ReadOptions) {
	if r.problem != nil {
		return
	}
	r.amounts, r.unsignedHash = amounts, 0
	r.payout, r.fieldErrs = parsePayout(&r.row, &r.amounts, options)
	if options.isSigning && r.fieldErrs == ([fieldCount]error{}) {
		r.fieldErrs = checkNewPayout(&r.row, &r.payout, options.AcceptedValues)
	}
	if r.fieldErrs != ([fieldCount]error{}) {
		return
	}
	r.message, r.messageErr = r.payout.BuildMessage()
	if len(r.message) > client.MaxMessageSize {
		longest := fieldReference
		for f := range fieldCount {
			if len(r.values[f]) > len(r.values[longest]) {
				longest = f
			}
		}
		r.fieldErrs[longest] = fmt.Errorf("message would have %d bytes, the limit is %d", len(r.message), client.MaxMessageSize)
	}
	if options.hashesMessages {
		hash := sha256.Sum256(NormalizeMessage(r.message))
		r.message = hash[:]
	}
	for i, cell := range r.unsigned {
		if cell.value != "" {
			r.unsignedHash += maphash.Comparable(seed, unsignedCell{column: cell.column, value: cell.value})
		}
		r.unsigned[i].err = cell.column.checkValue(cell.value, &r.row, r.payout.Account, options.isSigning)
	}
}
