package faults

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/crypto/dkg"
	"github.com/purlane/custody/internal/crypto/dkg/dkgtest"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/operator/submit"
	"github.com/purlane/custody/internal/protocol"
	"github.com/purlane/custody/test/byzantine"
	"github.com/purlane/custody/test/cluster"
)

func (r *run) applyProposal(operations ...governance.Operation) {
	ctx, cancel := context.WithTimeout(r.t.Context(), cluster.Timeout)
	defer cancel()
	proposal, err := governance.NewProposal(r.Genesis, time.Now().Add(time.Hour), operations...)
	cluster.RequireNoError(r.t, err)
	approvals, err := r.ApproveProposal(proposal, r.getHonestParties())
	cluster.RequireNoError(r.t, err)
	cluster.RequireNoError(r.t, submit.Submit(ctx, r.Genesis, proposal, approvals))
}

// cheatInCeremony creates keys while both faulty parties deal falsely and accuse every
// dealer, and then signs with a new key while they withhold their shares.
func (r *run) cheatInCeremony() {
	behaviors := []byzantine.Behavior{byzantine.CheatAsDealer, byzantine.AccuseFalsely}
	r.setBehaviors(behaviors...)
	ctx, cancel := context.WithTimeout(r.t.Context(), cluster.Timeout)
	defer cancel()
	var keyIDs []string
	// Each proposal starts one ceremony, and over these the two faulty parties deal every defect.
	for ceremony := range dkgtest.DefectCount - 1 {
		keyIDs = append(keyIDs, fmt.Sprintf("new-%d-0", ceremony))
		keys := []string{fmt.Sprintf("new-%d-{0..%d}", ceremony, r.profile.keyCount/10)}
		r.applyProposal(governance.CreateKeys(keys), governance.GrantKeys("gateway", keys))
	}
	start := time.Now()
	r.setBehaviors(append(behaviors, byzantine.WithholdShares)...)
	for _, keyID := range keyIDs {
		cluster.WaitUntil(r.t, "key "+keyID+" signs", func() error {
			request := cluster.NewRequest(0)
			_, err := r.sdk.Sign(ctx, client.Request{RequestID: request.RequestID, KeyID: keyID, Message: request.Message})
			return err
		})
	}
	r.recordDuration("new_keys", time.Since(start))
	r.holdFaultFor(0, r.profile.faultDuration-time.Since(start))
	r.requireEffects(append(behaviors, byzantine.WithholdShares)...)
	r.setBehaviors()
	r.checkCeremonies()
}

// ceremonyRecord is what the log says about one ceremony.
type ceremonyRecord struct {
	dealers, excluded protocol.PartySet
	// answered holds the dealers that answered an accuser of the other side:
	// a faulty party an honest party, or an honest party a faulty party.
	answered protocol.PartySet
}

// checkCeremonies requires that, in the log, each false dealing is excluded or
// answered, a falsely accused dealing is answered and used, and no honest party
// accuses another.
func (r *run) checkCeremonies() {
	faultyParties := r.scenario.faultyParties
	records := make(map[uint64]*ceremonyRecord)
	var caught, cleared protocol.PartySet
	for _, data := range r.downloadLog() {
		if !dkg.IsCeremonyEntry(data[0]) {
			continue
		}
		entry, err := dkg.ParseEntry(r.Genesis, data)
		cluster.RequireNoError(r.t, err)
		if entry.Type == dkg.TypeStart && !entry.Ceremony.IsLogKey && strings.HasPrefix(entry.Ceremony.KeyIDs[0], "new-") {
			records[entry.CeremonyID] = new(ceremonyRecord)
		}
		record, message := records[entry.CeremonyID], entry.Message
		switch {
		case record == nil:
		case entry.Type == dkg.TypeDealing:
			record.dealers = record.dealers.With(message.Sender)
		case entry.Type == dkg.TypeComplaint && !faultyParties.Contains(message.Sender) && !faultyParties.Contains(message.Subject):
			r.t.Errorf("%s accuses the honest %s in ceremony %d", message.Sender, message.Subject, entry.CeremonyID)
		case entry.Type == dkg.TypeAnswer && faultyParties.Contains(message.Sender) != faultyParties.Contains(message.Subject):
			record.answered = record.answered.With(message.Sender)
		case entry.Type == dkg.TypeExclusion:
			record.excluded = record.excluded.With(entry.Exclusion.Dealer)
		case entry.Type == dkg.TypeActivation:
			if missed := record.dealers & faultyParties &^ (record.excluded | record.answered); missed != 0 || entry.Outcome.Dealers&record.excluded != 0 {
				r.t.Errorf("ceremony %d uses the dealers %s, with %s excluded and the false dealings of %s neither excluded nor answered",
					entry.CeremonyID, entry.Outcome.Dealers, record.excluded, missed)
			}
			caught |= faultyParties & (record.excluded | record.answered)
			cleared |= entry.Outcome.Dealers & record.answered &^ faultyParties
		}
	}
	if caught == 0 || cleared == 0 {
		r.t.Errorf("the log shows the cheating dealers %s and the falsely accused dealers %s, expected some of both", caught, cleared)
	}
}
