package transport

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// maxFieldCount bounds the fields of a message and its nested messages. The
	// decoder has no such limit, and allocates about 100 bytes for an empty
	// element of 2 bytes. A packed list counts as one field.
	maxFieldCount = 1 << 15
	minFieldSize  = 2
)

// Unmarshal decodes a frame from a peer. It drops unknown fields, which the
// receiver's own limits would not count.
func Unmarshal(frame []byte, message proto.Message) error {
	if len(frame) > maxFieldCount*minFieldSize && countFields(frame, message.ProtoReflect().Descriptor()) > maxFieldCount {
		return fmt.Errorf("message has more than %d fields", maxFieldCount)
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(frame, message)
}

// countFields stops above maxFieldCount, and at malformed data, which the decoder
// refuses. No message type contains itself, so the schema bounds the recursion.
func countFields(data []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for fields := descriptor.Fields(); len(data) > 0 && count <= maxFieldCount; count++ {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		if field := fields.ByNumber(number); wireType == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tagSize := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagSize:])
			count += countFields(nested, field.Message())
		}
		data = data[size:]
	}
	return count
}
