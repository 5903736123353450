package service

import (
	"context"
	"fmt"
	"io"
	"log/slog"

	"github.com/go-json-experiment/json"

	"github.com/purlane/custody/internal/config"
)

// maxEndpointCalls bounds the concurrent calls that the platform must serve. Beyond it, the batches grow.
const maxEndpointCalls = 32

// endpointResponse has one result for each payout, in their order.
type endpointResponse struct {
	Results []struct {
		RequestID string `json:"request_id"`
		Approved  *bool  `json:"approved"`
		Reason    string `json:"reason"`
	} `json:"results"`
}

func newEndpointCaller(configuration *config.Approver, logger *slog.Logger) (*Caller, error) {
	caller, err := newCaller("platform's endpoint", *configuration.Endpoint, configuration.EndpointTimeout, maxEndpointCalls, logger)
	if err == nil {
		caller.exchangeBatch = askEndpoint
	}
	return caller, err
}

// askEndpoint sends each payout's record. It takes no answer from a response that has any defect.
func askEndpoint(ctx context.Context, caller *Caller, batch []Question) error {
	body, requestIDs := []byte(`{"payouts":[`), make([]string, len(batch))
	for position := range batch {
		fields, err := batch[position].Payout.ParseFields()
		if err != nil {
			return err
		}
		record, err := fields.BuildRecord()
		if err != nil {
			return err
		}
		body, requestIDs[position] = append(append(body, record...), ','), fields.RequestID
	}
	var response endpointResponse
	if err := caller.postBody(ctx, append(body[:len(body)-1], "]}"...), func(input io.Reader) error { return json.UnmarshalRead(input, &response) }); err != nil {
		return err
	}
	if len(response.Results) != len(batch) {
		return fmt.Errorf("it returned %d results, expected %d", len(response.Results), len(batch))
	}
	for position, result := range response.Results {
		if result.RequestID != requestIDs[position] || result.Approved == nil {
			return fmt.Errorf("result %d lacks approved, or the request_id of the payout at that position", position)
		}
	}
	for position, result := range response.Results {
		var answer Answer
		if !*result.Approved {
			answer.Refusal = &Refusal{Reason: fmt.Sprintf("the platform's endpoint has not confirmed the payout: %.*s", maxReasonLength, result.Reason)}
		}
		batch[position].sendAnswer(answer)
	}
	return nil
}
