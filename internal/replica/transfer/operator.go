package transfer

import (
	"context"
	"errors"
	"fmt"

	"github.com/purlane/custody/internal/config"
	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
	"github.com/purlane/custody/internal/replica/storage"
)

// ReadOpening returns the record that query names, from any source of the store.
func ReadOpening(ctx context.Context, store *storage.Store, query *wire.OpeningQuery) (index uint64, record storage.Record, err error) {
	reader := store.NewReader(ctx, storage.ReachIntake)
	index, found := query.GetIndex(), true
	if query.GetRequestId() != "" {
		if index, found, err = reader.FindRequest([]byte(query.RequestId)); err != nil {
			return 0, record, err
		}
	}
	if !found {
		return 0, record, fmt.Errorf("request %q is not in the store", query.RequestId)
	}
	if size := store.GetSize(); index >= size {
		return 0, record, fmt.Errorf("index is %d, but the store has %d entries", index, size)
	}
	records, err := reader.ReadRecords([]uint64{index})
	if err != nil {
		return 0, record, err
	}
	return index, records[0], nil
}

// ServeOperator answers the requests of a client that has the replica's own key.
func ServeOperator(conn *transport.Conn, store *storage.Store) {
	for request := new(wire.StoreRequest); conn.Receive(request) == nil; {
		if index, record, err := ReadOpening(conn.Context(), store, request.GetOpening()); err != nil {
			conn.Send(&wire.StoreResponse{Error: err.Error()})
		} else {
			conn.Send(&wire.StoreResponse{Index: index, Records: EncodeRecords([][]byte{record.Entry, record.Attachment})})
		}
	}
}

// callOwnReplica sends request to the running replica, with that replica's own key.
func callOwnReplica(ctx context.Context, replica *config.Replica, request *wire.StoreRequest) (*wire.StoreResponse, error) {
	identity, err := transport.NewIdentity(replica.ReplicaKey)
	if err != nil {
		return nil, err
	}
	conn, err := identity.BindToEpoch(replica.Membership.Epoch, nil).Dial(ctx, replica.Endpoints[replica.Party-1], transport.LaneStore)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	conn.Send(request)
	response := new(wire.StoreResponse)
	return response, conn.Receive(response)
}

// FetchOpening is ReadOpening in the running replica.
func FetchOpening(ctx context.Context, replica *config.Replica, query *wire.OpeningQuery) (index uint64, record storage.Record, err error) {
	response, err := callOwnReplica(ctx, replica, &wire.StoreRequest{Body: &wire.StoreRequest_Opening{Opening: query}})
	if err != nil {
		return 0, record, err
	}
	records, err := DecodeRecords(response.Records, 2)
	if len(records) < 2 {
		return 0, record, errors.Join(err, errors.New(response.Error))
	}
	return response.Index, storage.Record{Entry: records[0], Attachment: records[1]}, nil
}
