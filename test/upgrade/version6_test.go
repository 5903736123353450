package upgrade

import (
	"context"
	"fmt"
	"strings"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/governance"
	"github.com/purlane/custody/internal/protocol/protocoltest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// changedVerdicts sends, through gateways of the release, the requests that only block version 6 refuses.
type changedVerdicts struct {
	*run
	// prefixedGateway has a submitter with the prefix "A". The submitter of limitedGateway has a limit.
	prefixedGateway, limitedGateway *gatewayclient.Client
	// approvedGateway is nil unless the release knows approvers.
	approvedGateway *gatewayclient.Client
}

// verdictCase is a request with the code that refuses it from block version 6 on.
type verdictCase struct {
	gateway *gatewayclient.Client
	request client.Request
	code    client.Code
}

const (
	firstPayoutID = "first-payout"
	// mixedCaseUUID is none of the spellings that block version 5 searches for.
	mixedCaseUUID = "AbCdEf00-7a52-4d6f-9c11-000000000000"
)

// prepareChangedVerdicts runs under the rules of the release.
func (r *run) prepareChangedVerdicts() *changedVerdicts {
	limit := governance.Limit{Currency: assert.RequireValue(receipt.ParseCurrency("EUR")), MaxAmount: 1000, MaxDailyTotal: 1000}
	c := &changedVerdicts{
		run:             r,
		prefixedGateway: r.startSubmitterGateway("prefixed", governance.SetPrefix("prefixed", "A")),
		limitedGateway:  r.startSubmitterGateway("limited", governance.SetLimits("limited", nil, limit)),
	}
	r.signRequest(buildRequest(receipt.Payout{RequestID: firstPayoutID, KeyID: devnet.GetKeyID(0)}))
	if r.profile.release == version4Release {
		r.signRequest(buildRequest(receipt.Payout{RequestID: mixedCaseUUID, KeyID: devnet.GetKeyID(0)}))
	} else {
		approvers := governance.NewApproverList(1, protocoltest.GetPublicKey(protocoltest.DeriveKey("approver")))
		c.approvedGateway = r.startSubmitterGateway("approved", governance.SetLimits("approved", nil, limit), governance.SetApprovers("approved", nil, approvers, limit))
	}
	return c
}

// startSubmitterGateway adds a submitter that may use the first key, and starts a gateway of the release for it.
func (r *run) startSubmitterGateway(submitterID string, restrictions ...governance.Operation) *gatewayclient.Client {
	r.newCommand(release, "setup", "submitter", "--dir", submitterID).RequireSuccess(r.t)
	secretFile := r.getPath(submitterID + "/submitter.key")
	publicKey := protocoltest.GetPublicKey(assert.RequireValue(client.LoadSubmitterKey(secretFile)))
	operations := append([]governance.Operation{governance.AddSubmitter(submitterID, publicKey), governance.GrantKeys(submitterID, []string{devnet.GetKeyID(0)})}, restrictions...)
	cluster.RequireNoError(r.t, r.Manifest.SubmitOperations(r.t.Context(), operations...))
	return r.startGateway(release, submitterID, func(file *config.GatewayFile) { file.SubmitterID, file.SecretFile = submitterID, secretFile })
}

// listCases returns requests whose IDs are unique to sequenceNumber.
func (c *changedVerdicts) listCases(sequenceNumber int) []verdictCase {
	buildReplacement := func(name string) client.Request {
		return buildRequest(receipt.Payout{RequestID: fmt.Sprint(name, "-", sequenceNumber), KeyID: devnet.GetKeyID(0), Replaces: firstPayoutID})
	}
	upperCaseUUID := fmt.Sprintf("AB9E3C1E-7A52-4D6F-9C11-%012d", sequenceNumber)
	cases := []verdictCase{
		{c.prefixedGateway, buildRequest(receipt.Payout{RequestID: upperCaseUUID, KeyID: devnet.GetKeyID(0)}), client.CodeForbidden},
		{c.prefixedGateway, buildReplacement("A"), client.CodeForbidden},
		{c.limitedGateway, buildReplacement("limited"), client.CodeLimitExceeded},
	}
	if c.approvedGateway != nil {
		cases = append(cases, verdictCase{c.approvedGateway, buildReplacement("approved"), client.CodeApprovalRequired})
	}
	return cases
}

// checkAccepted runs before the activation, while the parties have both versions.
func (c *changedVerdicts) checkAccepted() {
	for _, test := range c.listCases(1) {
		recorder := c.checker.NewClient(test.gateway)
		if _, refusal := cluster.CallUntilDefinitive(c.t, func(ctx context.Context) (*receipt.Receipt, error) { return recorder.Sign(ctx, test.request) }); refusal != nil {
			c.t.Errorf("request %q got error %v before the activation, expected a receipt", test.request.RequestID, refusal)
		}
	}
}

// checkRefused requires a definitive answer to each request after the activation.
func (c *changedVerdicts) checkRefused() {
	for _, test := range c.listCases(2) {
		c.checkRefusal(test.gateway, test.request, test.code)
	}
	if c.profile.release == version4Release {
		respelled := buildRequest(receipt.Payout{RequestID: strings.ToLower(mixedCaseUUID), KeyID: devnet.GetKeyID(0)})
		c.checkRefusal(c.Client, respelled, client.CodeRequestIDConflict)
	}
}
