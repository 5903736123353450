package languages

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/dev/devnet"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

// startFaultyProxy refuses a body above 100 kB. It loses the response to some of its first calls after the gateway has answered them.
func startFaultyProxy(t *testing.T, gatewayURL string) (proxyURL string, forwardedCount *atomic.Int64) {
	proxy, forwardedCount := httputil.NewSingleHostReverseProxy(assert.RequireValue(url.Parse(gatewayURL))), new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.ContentLength > 100_000 {
			_, _ = io.Copy(io.Discard, request.Body)
			http.Error(response, "<html>too large</html>", http.StatusRequestEntityTooLarge)
			return
		}
		number := forwardedCount.Add(1)
		if number > 9 || number%3 == 0 {
			proxy.ServeHTTP(response, request)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), request)
		if number%3 == 1 {
			http.Error(response, "<html>bad gateway</html>", http.StatusBadGateway)
			return
		}
		fmt.Fprint(response, `{"results":[`)
	}))
	t.Cleanup(server.Close)
	return server.URL, forwardedCount
}

func TestClientsOnRealCluster(t *testing.T) {
	runInEachLanguage(t, func(t *testing.T, client driver) {
		running := cluster.Start(t, devnet.Options{KeyCount: 2, DerivedKeyCount: new(1)})
		t.Run("faulty proxy", func(t *testing.T) { checkPayoutsThroughFaultyProxy(t, client, running) })
		t.Run("each method", func(t *testing.T) { checkEachMethod(t, client, running) })
		t.Run("normalization", func(t *testing.T) { checkNormalizationOfGateway(t, client, running) })
		t.Run("approvals", func(t *testing.T) { checkApprovals(t, client, running) })
	})
}

func checkPayoutsThroughFaultyProxy(t *testing.T, client driver, running *cluster.Cluster) {
	const payoutCount = 3000
	input := newScript(running)
	proxyURL, forwardedCount := startFaultyProxy(t, input.URLs[0])
	input.URLs = []string{proxyURL}
	for number := range payoutCount {
		input.Calls = append(input.Calls, newPayoutCall(fmt.Sprint("p-", number), "José Núñez"))
	}
	verifier := receipt.NewVerifier(assert.RequireValue(receipt.LoadPolicy(running.Manifest.PolicyFile)))
	for number, actual := range client.runScript(t, input) {
		var signed receipt.Receipt
		if err := signed.UnmarshalJSON(actual.Value); err != nil {
			t.Fatalf("payout %d gives %+v: %v", number, actual, err)
		}
		if payout, err := verifier.VerifyPayout(&signed); err != nil || payout.RequestID != fmt.Sprint("p-", number) || payout.Beneficiary != "José Núñez" {
			t.Fatalf("payout %d is %+v with the error %v", number, payout, err)
		}
	}
	if count := forwardedCount.Load(); count <= 9 || count > payoutCount/10 {
		t.Errorf("%d payouts took %d calls, expected batches that outlast the faults", payoutCount, count)
	}
}

func checkEachMethod(t *testing.T, client driver, running *cluster.Cluster) {
	const oddID = "a/b?c#d %41+"
	signMessage := func(requestID, keyID string) call {
		return call{Method: "sign_message", RequestID: requestID, KeyID: keyID, Message: "é"}
	}
	cancelRequest := func(requestID string) call {
		return call{Method: "cancel_request", RequestID: requestID, KeyID: "key-0"}
	}
	checkOutcomes(t, client.runScript(t, newScript(running,
		newPayoutCall("first", "A"), newPayoutCall("surrogate", `\ud800`), newPayoutCall("chinese", "山田"), newPayoutCall("last", "B"),
		signMessage(oddID, "key-0"), signMessage("typo", "key-9"), cancelRequest("unused"),
		call{Method: "create_key", KeyID: "merchant-new"}, call{Method: "create_key", KeyID: "outside"},
	)), `"instruction"`, "invalid_request: ", "invalid_request: beneficiary", `"instruction"`, `"w6k="`, "unknown_key: ", `"cancellation"`, `"public_key"`, "forbidden: ")
	checkOutcomes(t, client.runScript(t, newScript(running,
		newPayoutCall("first", "A"), newPayoutCall("last", "other"), newPayoutCall("unused", "A"),
		call{Method: "get_receipt", RequestID: oddID}, call{Method: "get_receipt", RequestID: "typo"}, cancelRequest(oddID), signMessage("derived", "merchant-new"),
	)), `"instruction"`, "request_id_conflict: ", "cancelled: ", `"w6k="`, "not_found: ", `"receipt"`, `"signature"`)
	checkOutcomes(t, client.runScript(t, newScript(running, signMessage(".", "key-0"), signMessage("..", "key-0"))), `"signature"`, `"signature"`)
	checkOutcomes(t, client.runScript(t, newScript(running, call{Method: "get_receipt", RequestID: "."}, call{Method: "get_receipt", RequestID: ".."})), `"signature"`, `"signature"`)
	suspect := call{Method: "sign_message", RequestID: "po-None", KeyID: "key-0",
		Message: `{"amount":"1.00","beneficiary":"A","currency":"EUR","key_id":"key-0","reference":"","request_id":"po-None","type":"custody/payout/v1"}`}
	accepted, retry := suspect, suspect
	accepted.AcceptValues, accepted.AwaitsEarlierCalls, retry.AwaitsEarlierCalls = []string{"po-None"}, true, true
	checkOutcomes(t, client.runScript(t, newScript(running, suspect, accepted, retry)), "invalid_request: request_id", `"signature"`, `"signature"`)
	wrongToken := newScript(running, newPayoutCall("other", "A"))
	wrongToken.Token = "wrong"
	checkOutcomes(t, client.runScript(t, wrongToken), "unauthenticated: ")
}

var benchmarkPayoutCount = flag.Int("payouts", 50_000, "payouts in each run of BenchmarkClients")

// BenchmarkClients logs the rate of one process that makes all its calls at once. That includes its start, and printing the receipts.
func BenchmarkClients(b *testing.B) {
	running := cluster.Start(b, devnet.Options{KeyCount: 1})
	drivers := map[string]driver{}
	for name, install := range installers {
		drivers[name] = install(b)
	}
	for iteration := 0; b.Loop(); iteration++ {
		for name, client := range drivers {
			for _, policy := range []string{"", newScript(running).Policy} {
				input := newScript(running)
				input.Policy = policy
				for number := range *benchmarkPayoutCount {
					input.Calls = append(input.Calls, newPayoutCall(fmt.Sprint(name, iteration, len(policy), number), "José Núñez"))
				}
				startedAt := time.Now()
				for _, actual := range client.runScript(b, input) {
					if actual.Code != "" {
						b.Fatal(actual.Code, actual.Detail)
					}
				}
				b.Logf("%s, verifying %t: %.0f payouts/s", name, policy != "", float64(*benchmarkPayoutCount)/time.Since(startedAt).Seconds())
			}
		}
	}
}
