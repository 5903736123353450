package gateway

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strconv"
	"sync"

	"github.com/purlane/custody/client"
	"github.com/purlane/custody/internal/gateway/statuscodes"
	"github.com/purlane/custody/receipt"
)

const (
	retryAfterSeconds = "1"
	// flushSize is the size from which a batch's response is written.
	flushSize = 64 << 10
)

var responseBuffers = sync.Pool{New: func() any { return new([]byte) }}

// problemDocument is an RFC 9457 problem of the default type, about:blank.
type problemDocument struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	*client.Error
}

func setCommonHeaders(header http.Header) {
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
}

// encodeProblem also sets the fields of header that describe problem.
func encodeProblem(header http.Header, problem *client.Error) (status int, body []byte) {
	header.Set("Content-Type", "application/problem+json")
	if problem.IsRetryable() {
		header.Set("Retry-After", cmp.Or(header.Get("Retry-After"), retryAfterSeconds))
	}
	status = statuscodes.GetStatus(problem.Code)
	body, _ = json.Marshal(problemDocument{http.StatusText(status), status, problem}) // Its field types always encode.
	return status, append(body, '\n')
}

// The functions below ignore write errors, which mean that the caller is gone.

func writeProblem(w http.ResponseWriter, problem *client.Error) {
	status, body := encodeProblem(w.Header(), problem)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(body)
}

func writeBody(w http.ResponseWriter, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body)
}

func writeReceipt(w http.ResponseWriter, signed *receipt.Receipt) {
	buffer := responseBuffers.Get().(*[]byte)
	defer responseBuffers.Put(buffer)
	*buffer = append(signed.AppendJSON((*buffer)[:0]), '\n')
	writeBody(w, "application/json", *buffer)
}

func writeJSON[Result client.CancelResult | client.Allowances](w http.ResponseWriter, result Result) {
	body, _ := json.Marshal(result) // Both types always encode.
	writeBody(w, "application/json", append(body, '\n'))
}

func writeResults(w http.ResponseWriter, results []client.Result) {
	streamResults(w, len(results), func(output []byte, position int) []byte {
		if result := results[position]; result.Err == nil {
			return append(result.Receipt.AppendJSON(append(output, `{"receipt":`...)), '}')
		}
		encoded, _ := json.Marshal(results[position]) // Two strings always encode.
		return append(output, encoded...)
	})
}

// streamResults writes a batch's response in parts, since it has about 3 KB for each receipt.
func streamResults(w http.ResponseWriter, count int, appendResult func(output []byte, position int) []byte) {
	buffer := responseBuffers.Get().(*[]byte)
	defer responseBuffers.Put(buffer)
	w.Header().Set("Content-Type", "application/json")
	output := append((*buffer)[:0], `{"results":[`...)
	isWhole := true
	for position := range count {
		if len(output) >= flushSize {
			isWhole = false
			if _, err := w.Write(output); err != nil {
				return
			}
			output = output[:0]
		}
		if position > 0 {
			output = append(output, ',')
		}
		output = appendResult(output, position)
	}
	*buffer = append(output, "]}\n"...)
	if isWhole {
		// A chunked body would need another system call for its end.
		w.Header().Set("Content-Length", strconv.Itoa(len(*buffer)))
	}
	_, _ = w.Write(*buffer)
}
