package governance

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/purlane/custody/receipt"
)

// VoidPayouts revokes a submitter, and declares that no payout that it logged at or
// after since is to be paid.
func VoidPayouts(submitterID string, since time.Time) Operation {
	return Operation{Kind: KindVoidPayouts, SubmitterID: submitterID, SinceMS: uint64(since.UnixMilli())}
}

// Void declares that a submitter's payouts from SinceMS on are not to be paid. It
// cannot recall a payment, so it proves nothing about one. It is immutable.
type Void struct {
	SubmitterID string `json:"submitter_id"`
	SinceMS     uint64 `json:"since_ms"`
	// DeclaredMS is the block time of the proposal that set SinceMS.
	DeclaredMS uint64 `json:"declared_ms"`
}

// String describes the void in a sentence without a final period.
func (v *Void) String() string {
	return fmt.Sprintf("the payouts of submitter %s since %s are void", v.SubmitterID, formatTime(v.SinceMS))
}

// Voids holds at most one Void for each submitter: the one that starts earliest.
type Voids []Void

// FindVoid returns the void that covers entry, or nil.
func (v Voids) FindVoid(entry *receipt.RequestEntry) *Void {
	for i := range v {
		if v[i].SubmitterID == string(entry.SubmitterID) && entry.TimestampMS >= v[i].SinceMS {
			return &v[i]
		}
	}
	return nil
}

// ListVoids returns the voids, ordered by submitter ID. The result is never nil.
func (s *State) ListVoids() Voids {
	voids := Voids{}
	for _, id := range slices.Sorted(maps.Keys(s.submitters)) {
		if void := s.submitters[id].void; void != nil {
			voids = append(voids, *void)
		}
	}
	return voids
}

// voidPayouts accepts a later time than that of an earlier void, so that overlapping
// emergency proposals succeed, but never makes a void payout payable again.
func (t *transaction) voidPayouts(submitter *Submitter, operation *Operation) error {
	if operation.SinceMS > t.createdMS {
		return fmt.Errorf("since is %s, expected a time up to the proposal's creation at %s", formatTime(operation.SinceMS), formatTime(t.createdMS))
	}
	submitter.Revoked = true
	if submitter.void == nil || operation.SinceMS < submitter.void.SinceMS {
		submitter.void = &Void{SubmitterID: operation.SubmitterID, SinceMS: operation.SinceMS, DeclaredMS: t.timestampMS}
	}
	return nil
}
