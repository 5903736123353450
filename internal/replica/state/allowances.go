package state

import (
	"encoding/json"

	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/network/wire"
)

// answerAllowances returns the outcome of a KindAllowances envelope. The answer
// has no proof, so it travels as a refusal does and needs as many matching parties.
func (m *Machine) answerAllowances(submitter *governance.Submitter, keyID []byte) (*Outcome, error) {
	number, _ := m.governanceState.FindActiveKey(keyID)
	if refusal := m.governanceState.CheckAccess(submitter, number); refusal != nil {
		return refuseRequests(1, refusal), nil
	}
	detail, err := json.Marshal(m.governanceState.ListAllowances(m.timestampMS, submitter, number))
	answer := &wire.Refusal{Code: wire.Refusal_CODE_ALLOWANCES, Detail: string(detail)}
	return &Outcome{Applied: true, Indexes: []uint64{Refused}, Refusals: []*wire.Refusal{answer}}, err
}
