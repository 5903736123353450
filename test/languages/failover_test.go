package languages

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/purlane/custody/internal/gateway"
	"github.com/purlane/custody/internal/gateway/gatewayclient"
	"github.com/purlane/custody/internal/verify/logclient/logtest"
	"github.com/purlane/custody/receipt"
	"github.com/purlane/custody/test/assert"
	"github.com/purlane/custody/test/cluster"
)

const hasReceipt = `"signature"`

func readRequests(request *http.Request) []payoutFields {
	var body struct{ Payouts, Requests []payoutFields }
	_ = json.NewDecoder(request.Body).Decode(&body) // An invalid body gets no result, which the client reports.
	return append(body.Payouts, body.Requests...)
}

// startBatchServer calls answer with the elements of each batch.
func startBatchServer(t *testing.T, answer func(http.ResponseWriter, []payoutFields)) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) { answer(response, readRequests(request)) }))
	t.Cleanup(server.Close)
	return server.URL
}

// writeReceipts writes results that satisfy sign_message without a verifier.
func writeReceipts(response http.ResponseWriter, requests []payoutFields) {
	var results []map[string]payoutFields
	for _, request := range requests {
		request["signature"] = ""
		results = append(results, map[string]payoutFields{"receipt": request})
	}
	fmt.Fprintf(response, `{"results":%s}`, assert.RequireValue(json.Marshal(results)))
}

// writeSpaces writes size spaces in each of secondCount seconds, or until the client has left.
func writeSpaces(response http.ResponseWriter, size, secondCount int) {
	for range secondCount {
		fmt.Fprint(response, strings.Repeat(" ", size))
		if http.NewResponseController(response).Flush() != nil {
			return
		}
		time.Sleep(time.Second)
	}
}

func newMessageScript(callCount int, message string, urls ...string) script {
	input := script{URLs: urls, Token: "token"}
	for number := range callCount {
		input.Calls = append(input.Calls, call{Method: "sign_message", RequestID: fmt.Sprint("id-", number), KeyID: "key-0", Message: message})
	}
	return input
}

func checkReceipts(t *testing.T, client driver, input script) {
	t.Helper()
	checkOutcomes(t, client.runScript(t, input), slices.Repeat([]string{hasReceipt}, len(input.Calls))...)
}

func TestClientsWithFaultyGateways(t *testing.T) {
	runInEachLanguage(t, func(t *testing.T, client driver) {
		var group sync.WaitGroup
		// These checks mostly wait, so they are not limited to the number of cores.
		for name, check := range map[string]func(*testing.T, driver){
			"failover": checkFailover, "stalled response": checkStalledResponse, "slow response": checkSlowResponse, "oversized response": checkOversizedResponse,
			"early closing": checkEarlyClosing, "concurrent halves": checkConcurrentHalves, "unencodable request": checkUnencodableRequest,
			"slow retries": checkSlowRetries, "documented errors": checkDocumentedErrors, "repeated type": checkRepeatedType,
			"refusals beside stalled gateway": checkRefusalsBesideStalledGateway, "recovered gateway": checkRecoveredGateway,
			"failed lookup": checkFailedLookup, "invalid body": checkInvalidBody, "second stalled gateway": checkSecondStalledGateway,
			"cut-off gateway": checkCutOffGateway, "pending root": checkPendingRoot, "normalizing proxy": checkNormalizingProxy,
			"unavailable results": checkUnavailableResults, "response encodings": checkResponseEncodings,
		} {
			group.Go(func() { t.Run(name, func(t *testing.T) { check(t, client) }) })
		}
		group.Wait()
	})
}

func checkFailover(t *testing.T, client driver) {
	for _, answer := range []string{formatRefusal("unavailable"), formatRefusal("overloaded"), "429 overloaded 600", `{"results":[{"receipt":{"request_id":"other"}}]}`} {
		failing := startScriptedGateway(t, answer)
		checkReceipts(t, client, newMessageScript(1, "m", failing.url, failing.url, startBatchServer(t, writeReceipts)))
		if count := len(failing.listCallTimes()); count != 2 {
			t.Errorf("the two gateways that answer %s got %d calls, expected one each", answer, count)
		}
	}
}

func checkPendingRoot(t *testing.T, client driver) {
	scripted := startScriptedGateway(t, formatRefusal("unknown_key"), `{"results":[{"key":{"key_id":"shop-1"}}]}`)
	checkOutcomes(t, client.runScript(t, script{URLs: []string{scripted.url}, Token: "token", Calls: []call{{Method: "create_key", KeyID: "shop-1"}}}), `"shop-1"`)
	// For a payout, that code is final.
	scripted = startScriptedGateway(t, formatRefusal("unknown_key"), formatRefusal("repeated_refusal"))
	checkOutcomes(t, client.runScript(t, newMessageScript(1, "m", scripted.url)), "unknown_key")
}

// lookupSigner answers each lookup with sample under the requested ID.
type lookupSigner struct {
	gateway.Signer
	sample receipt.Receipt
}

func (s lookupSigner) GetReceipt(_ context.Context, requestID string) (*receipt.Receipt, error) {
	s.sample.RequestID = requestID
	return &s.sample, nil
}

// checkNormalizingProxy changes the decoded path as nginx does if proxy_pass has a path.
func checkNormalizingProxy(t *testing.T, client driver) {
	log := logtest.NewCluster(t).NewLog()
	index := log.AddRequest("key-0", "a")
	handler := gateway.NewHandler(lookupSigner{sample: *log.Publish().CreateReceipt(index)}, "token", nil)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		request.URL.Path = path.Clean(request.URL.Path)
		handler.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	goClient := gatewayclient.New(server.URL, "token")
	defer goClient.Close()
	input := script{URLs: []string{server.URL}, Token: "token"}
	for _, requestID := range []string{"a//b", "a/../b", "a+ /./&b", "a"} {
		input.Calls = append(input.Calls, call{Method: "get_receipt", RequestID: requestID})
		if signed, err := goClient.GetReceipt(t.Context(), requestID); err != nil || signed.RequestID != requestID {
			t.Errorf("the Go client's lookup of %q gives %+v and the error %v", requestID, signed, err)
		}
	}
	checkReceipts(t, client, input)
}

func checkStalledResponse(t *testing.T, client driver) {
	stalled := startBatchServer(t, func(response http.ResponseWriter, _ []payoutFields) {
		writeSpaces(response, 1, 60)
		fmt.Fprint(response, formatRefusal("read_past_timeout"))
	})
	checkReceipts(t, client, newMessageScript(1, "m", stalled, startBatchServer(t, writeReceipts)))
}

// checkRefusalsBesideStalledGateway has the healthy gateway refuse one call just after the other's timeout, and one later.
// A third request starts while the second one waits for its retry.
func checkRefusalsBesideStalledGateway(t *testing.T, client driver) {
	var stalledCallCount, healthyCallCount atomic.Int64
	stalled := startBatchServer(t, func(response http.ResponseWriter, _ []payoutFields) {
		stalledCallCount.Add(1)
		writeSpaces(response, 1, 60)
	})
	healthy := startBatchServer(t, func(response http.ResponseWriter, requests []payoutFields) {
		if number := healthyCallCount.Add(1); number == 1 || number == 3 {
			response.Header().Set("Retry-After", "2")
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		writeReceipts(response, requests)
	})
	input := newMessageScript(3, "m", stalled, healthy)
	input.Calls[1].AwaitsEarlierCalls, input.Calls[2].Delay = true, 1
	checkReceipts(t, client, input)
	if count := stalledCallCount.Load(); count > 1 {
		t.Errorf("the stalled gateway got %d calls, expected only the first", count)
	}
}

// checkCutOffGateway has one gateway fail as without a quorum, and the other refuse the second request after a long wait.
// A third request starts while that one waits for its retry.
func checkCutOffGateway(t *testing.T, client driver) {
	const failureDelay = 3 * time.Second
	var cutOffCallCount, healthyCallCount atomic.Int64
	cutOff := startBatchServer(t, func(response http.ResponseWriter, _ []payoutFields) {
		cutOffCallCount.Add(1)
		time.Sleep(failureDelay)
		response.WriteHeader(http.StatusServiceUnavailable)
	})
	healthy := startBatchServer(t, func(response http.ResponseWriter, requests []payoutFields) {
		if healthyCallCount.Add(1) != 2 {
			writeReceipts(response, requests)
			return
		}
		time.Sleep(failureDelay)
		response.Header().Set("Content-Type", "application/problem+json")
		response.Header().Set("Retry-After", "2")
		response.WriteHeader(http.StatusTooManyRequests)
		fmt.Fprint(response, `{"code":"overloaded","detail":"scripted"}`)
	})
	input := newMessageScript(3, "m", cutOff, healthy)
	input.Calls[1].AwaitsEarlierCalls, input.Calls[2].Delay = true, failureDelay.Seconds()+1
	checkReceipts(t, client, input)
	if count := cutOffCallCount.Load(); count > 1 {
		t.Errorf("the gateway without a quorum got %d calls, expected only the first", count)
	}
}

// checkUnavailableResults has a gateway without a quorum fail one call, and then answer a concurrent one with status 200 and the result unavailable.
// The other gateway refuses a third request once.
func checkUnavailableResults(t *testing.T, client driver) {
	var cutOffCallCount, healthyCallCount atomic.Int64
	secondArrived, firstRetried := make(chan struct{}), make(chan struct{})
	waitForEvent := func(event chan struct{}) {
		select {
		case <-event:
		case <-t.Context().Done():
		}
	}
	cutOff := startBatchServer(t, func(response http.ResponseWriter, _ []payoutFields) {
		switch cutOffCallCount.Add(1) {
		case 1:
			waitForEvent(secondArrived)
			time.Sleep(2 * time.Second)
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		case 2:
			close(secondArrived)
			waitForEvent(firstRetried)
		}
		fmt.Fprint(response, formatRefusal("unavailable"))
	})
	healthy := startBatchServer(t, func(response http.ResponseWriter, requests []payoutFields) {
		switch healthyCallCount.Add(1) {
		case 1:
			close(firstRetried)
		case 3:
			fmt.Fprint(response, formatRefusal("overloaded"))
			return
		}
		writeReceipts(response, requests)
	})
	input := newMessageScript(3, "m", cutOff, healthy)
	input.Calls[1].Delay, input.Calls[2].AwaitsEarlierCalls = 2, true
	checkReceipts(t, client, input)
	if count := cutOffCallCount.Load(); count != 2 {
		t.Errorf("the gateway without a quorum got %d calls, expected only the first two", count)
	}
}

// checkRecoveredGateway expects a request to return to a gateway that has stalled once, since the other one keeps failing.
func checkRecoveredGateway(t *testing.T, client driver) {
	var hasStalled atomic.Bool
	recovering := startBatchServer(t, func(response http.ResponseWriter, requests []payoutFields) {
		if hasStalled.Swap(true) {
			writeReceipts(response, requests)
		} else {
			writeSpaces(response, 1, 60)
		}
	})
	checkReceipts(t, client, newMessageScript(1, "m", recovering, startScriptedGateway(t, "503 unavailable").url))
}

// checkSecondStalledGateway stalls one call at each gateway in turn. A request that is queued during the second stall must go to the first gateway.
func checkSecondStalledGateway(t *testing.T, client driver) {
	startGateway := func(callCount *atomic.Int64, stalledCallNumber int64) string {
		return startBatchServer(t, func(response http.ResponseWriter, requests []payoutFields) {
			if callCount.Add(1) == stalledCallNumber {
				time.Sleep(9 * time.Second)
				response.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			writeReceipts(response, requests)
		})
	}
	var firstCallCount, secondCallCount atomic.Int64
	input := newMessageScript(3, "m", startGateway(&firstCallCount, 1), startGateway(&secondCallCount, 2))
	input.MaxConcurrentCalls, input.Calls[1].AwaitsEarlierCalls, input.Calls[2].Delay = 1, true, 2
	checkReceipts(t, client, input)
	if count := secondCallCount.Load(); count != 2 {
		t.Errorf("the second gateway got %d calls, expected 2: one retry and the stalled call", count)
	}
}

// checkFailedLookup expects a new request at the first gateway, after a lookup has failed there and been refused by the second.
func checkFailedLookup(t *testing.T, client driver) {
	first, second := startScriptedGateway(t, "503 unavailable", formatRefusal("limit_exceeded")), startScriptedGateway(t, "404 not_found")
	input := newMessageScript(2, "m", first.url, second.url)
	input.Calls[0].Method, input.Calls[1].AwaitsEarlierCalls = "get_receipt", true
	checkOutcomes(t, client.runScript(t, input), "not_found", "limit_exceeded")
}

// checkResponseEncodings has a byte-order mark before text that is not ASCII, and a proxy's page that is not UTF-8.
func checkResponseEncodings(t *testing.T, client driver) {
	marked := startScriptedGateway(t, "\ufeff"+formatRefusal("é—𝄞"))
	checkOutcomes(t, client.runScript(t, newMessageScript(1, "m", marked.url)), "é—𝄞: scripted")
	checkOutcomes(t, client.runScript(t, newMessageScript(1, "m", startBatchServer(t, func(response http.ResponseWriter, _ []payoutFields) {
		http.Error(response, "zu gro\xdf", http.StatusRequestEntityTooLarge)
	}))), "too_large: zu gro")
}

func checkSlowResponse(t *testing.T, client driver) {
	checkReceipts(t, client, newMessageScript(1, "m", startBatchServer(t, func(response http.ResponseWriter, requests []payoutFields) {
		writeSpaces(response, 64<<10, 17)
		writeReceipts(response, requests)
	})))
}

func checkOversizedResponse(t *testing.T, client driver) {
	oversized := startBatchServer(t, func(response http.ResponseWriter, _ []payoutFields) {
		writeSpaces(response, 33<<20, 2)
		fmt.Fprint(response, formatRefusal("read_past_limit"))
	})
	checkReceipts(t, client, newMessageScript(1, "m", oversized, startBatchServer(t, writeReceipts)))
}

// checkEarlyClosing has a proxy with TLS close the connection of a large body, with a 413 and without a response.
func checkEarlyClosing(t *testing.T, client driver) {
	for _, refusal := range []string{"HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\n\r\n", ""} {
		server := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.ContentLength <= 1<<20 {
				writeReceipts(response, readRequests(request))
			} else if connection, _, err := http.NewResponseController(response).Hijack(); err == nil {
				fmt.Fprint(connection, refusal)
				_ = connection.Close()
			}
		}))
		t.Cleanup(server.Close)
		path := filepath.Join(t.TempDir(), "certificate.pem")
		assert.RequireNoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
		input := newMessageScript(400, strings.Repeat("m", 16_000), server.URL)
		input.MaxConcurrentCalls = 1
		trusting := client
		trusting.Environment = slices.Concat(client.Environment, []string{"SSL_CERT_FILE=" + path, "NODE_EXTRA_CA_CERTS=" + path})
		checkReceipts(t, trusting, input)
	}
}

// checkConcurrentHalves refuses every batch, and answers single requests only once all of them are in progress.
func checkConcurrentHalves(t *testing.T, client driver) {
	const requestCount = 16
	var arrivalCount atomic.Int64
	allArrived := make(chan struct{})
	checkReceipts(t, client, newMessageScript(requestCount, "m", startBatchServer(t, func(response http.ResponseWriter, requests []payoutFields) {
		if len(requests) > 1 {
			response.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		if arrivalCount.Add(1) == requestCount {
			close(allArrived)
		}
		select {
		case <-allArrived:
			writeReceipts(response, requests)
		case <-time.After(14 * time.Second):
			fmt.Fprint(response, formatRefusal("sent_in_sequence"))
		}
	})))
}

// checkInvalidBody answers 400 to each body with one of the requests. Only that request may fail.
func checkInvalidBody(t *testing.T, client driver) {
	const requestCount, invalidIndex = 64, 41
	var refusedBatchCount atomic.Int64
	input := newMessageScript(requestCount, "m", startBatchServer(t, func(response http.ResponseWriter, requests []payoutFields) {
		if !slices.ContainsFunc(requests, func(request payoutFields) bool { return request["request_id"] == fmt.Sprint("id-", invalidIndex) }) {
			if requests[0]["request_id"] == "id-0" {
				time.Sleep(2 * time.Second) // The other requests queue meanwhile, and share the next batch.
			}
			writeReceipts(response, requests)
			return
		}
		if len(requests) > 1 {
			refusedBatchCount.Add(1)
		}
		response.Header().Set("Content-Type", "application/problem+json")
		response.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(response, `{"code":"invalid_request","detail":"scripted"}`)
	}))
	input.MaxConcurrentCalls = 1
	expected := slices.Repeat([]string{hasReceipt}, requestCount)
	expected[invalidIndex] = "invalid_request: scripted"
	checkOutcomes(t, client.runScript(t, input), expected...)
	if count := refusedBatchCount.Load(); count < 1 || count > 6 {
		t.Errorf("the gateway refused %d batches, expected 1 to 6 from halving %d requests", count, requestCount)
	}
}

func checkUnencodableRequest(t *testing.T, client driver) {
	gateway, infinite := startScriptedGateway(t, formatRefusal("limit_exceeded")), newPayoutCall("infinite", `A","pay_by":1e999,"reference":"`)
	input := script{URLs: []string{gateway.url}, Token: "token", Calls: []call{infinite, newPayoutCall("surrogate", `\ud800`), newPayoutCall("valid", "A")}}
	checkOutcomes(t, client.runScript(t, input), "invalid_request: the request cannot be encoded", "invalid_request: the request cannot be encoded", "limit_exceeded")
}

// checkSlowRetries holds the retries of two requests until a third has arrived, at a client with two calls.
func checkSlowRetries(t *testing.T, client driver) {
	var mutex sync.Mutex
	attemptCounts, lastArrived := map[string]int{}, make(chan struct{})
	input := newMessageScript(3, "m", startBatchServer(t, func(response http.ResponseWriter, requests []payoutFields) {
		mutex.Lock()
		for _, request := range requests {
			attemptCounts[request["request_id"]]++
		}
		isRetry := attemptCounts[requests[0]["request_id"]] > 1
		mutex.Unlock()
		switch {
		case slices.ContainsFunc(requests, func(request payoutFields) bool { return request["request_id"] == "id-2" }):
			close(lastArrived)
		case !isRetry:
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		<-lastArrived
		writeReceipts(response, requests)
	}))
	input.MaxConcurrentCalls, input.Calls[1].Delay, input.Calls[2].Delay = 2, 1.5, 1.5
	checkReceipts(t, client, input)
	mutex.Lock()
	defer mutex.Unlock()
	if attemptCounts["id-0"] > 2 {
		t.Errorf("the attempts are %v, so the last request has waited for the timeout of a retry", attemptCounts)
	}
}

// checkDocumentedErrors expects each error of the gateway's reference to arrive whole. The request ID of a lookup selects it.
func checkDocumentedErrors(t *testing.T, client driver) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		status, code, _ := strings.Cut(filepath.Base(request.URL.Path), " ")
		response.Header().Set("Content-Type", "application/problem+json")
		response.Header().Set("Retry-After", "600")
		response.WriteHeader(assert.RequireValue(strconv.Atoi(status)))
		fmt.Fprintf(response, `{"code":%q,"detail":"scripted","logged_request_id":"a","logged_key_id":"b","logged_message":"c"}`, code)
	}))
	t.Cleanup(server.Close)
	input := script{URLs: []string{server.URL}, Token: "token"}
	reference := string(assert.RequireValue(os.ReadFile(filepath.Join(cluster.GetRepositoryRoot(t), "docs/reference/gateway.md"))))
	for _, row := range regexp.MustCompile("(?m)^\\| ([45][\\d, ]+) \\| `([^|]+)` \\|").FindAllStringSubmatch(reference, -1) {
		for position, status := range strings.Split(row[1], ", ") {
			input.Calls = append(input.Calls, call{Method: "get_receipt", RequestID: status + " " + strings.Split(row[2], "`, `")[position]})
		}
	}
	if len(input.Calls) < 16 {
		t.Fatalf("the reference lists %d errors, expected at least 16", len(input.Calls))
	}
	for i, actual := range client.runScript(t, input) {
		if _, code, _ := strings.Cut(input.Calls[i].RequestID, " "); actual.Code != code || code != "too_large" && actual.Logged != [3]string{"a", "b", "c"} {
			t.Errorf("%s gives %+v", input.Calls[i].RequestID, actual)
		}
	}
}

// checkRepeatedType verifies a message on which a quadratic search for a payout's type would take hours.
func checkRepeatedType(t *testing.T, client driver) {
	signers, message := logtest.NewCluster(t), strings.Repeat("type/", 1<<19)
	// The test log stores no message of this size, so its entry gets the commitment and a key of this test.
	log, salt, key := signers.NewLog(), make([]byte, receipt.SaltSize), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	index := log.AddRequest("key-0", "id-0", func(entry *receipt.RequestEntry) {
		entry.PublicKey, entry.Commitment = [32]byte(key[ed25519.SeedSize:]), receipt.ComputeCommitment(salt, []byte(message))
	})
	signed := log.Publish().CreateReceipt(index)
	signed.Salt, signed.Message, signed.Signature = salt, []byte(message), ed25519.Sign(key, []byte(message))
	input := newMessageScript(1, message, startScriptedGateway(t, fmt.Sprintf(`{"results":[{"receipt":%s}]}`, signed.AppendJSON(nil))).url)
	input.Policy = string(signers.PolicyText)
	checkReceipts(t, client, input)
}

// runProgram runs a program of testdata that exits with an error unless the client behaves.
func (d driver) runProgram(t *testing.T, name string, arguments ...string) {
	d.Arguments = append([]string{d.Arguments[0], "test/languages/testdata/" + name}, arguments...)
	cluster.Command(d).RequireSuccess(t)
}

func TestPythonClientUnderThreadLimit(t *testing.T) {
	installPython(t).runProgram(t, "thread_limit.py", startScriptedGateway(t, "404 not_found").url)
}

func TestPythonForkWaitsForNativeCalls(t *testing.T) {
	installPython(t).runProgram(t, "fork_in_native_call.py", startScriptedGateway(t, `{"request_id":"id","signature":""}`).url)
}

func TestTypeScriptClientBoundsVerifications(t *testing.T) {
	installTypeScript(t).runProgram(t, "verifications.mjs", startBatchServer(t, writeReceipts))
}
