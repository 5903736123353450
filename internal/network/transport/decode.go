package transport

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// The decoder allocates memory for each element in addition to its content, up to
// 64 times the element's encoded size, and has no limit of its own.
const (
	maxDecodingOverhead = 1 << 20
	messageOverhead     = 128
	bytesOverhead       = 32
	scalarOverhead      = 8
	minFieldSize        = 2
)

// Unmarshal decodes a frame from a peer. It drops unknown fields, which the
// receiver's own limits would not count.
func Unmarshal(frame []byte, message proto.Message) error {
	if len(frame)/minFieldSize*messageOverhead > maxDecodingOverhead && estimateOverhead(frame, message.ProtoReflect().Descriptor()) > maxDecodingOverhead {
		return fmt.Errorf("message of %d bytes has so many elements that decoding adds more than %d bytes", len(frame), maxDecodingOverhead)
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(frame, message)
}

// estimateOverhead stops above maxDecodingOverhead, and at malformed data, which the
// decoder refuses. No message type contains itself, so the schema bounds the recursion.
func estimateOverhead(data []byte, descriptor protoreflect.MessageDescriptor) (overhead int) {
	for fields := descriptor.Fields(); len(data) > 0 && overhead <= maxDecodingOverhead; {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		if field := fields.ByNumber(number); wireType != protowire.BytesType || field == nil {
			overhead += scalarOverhead
		} else {
			_, _, tagSize := protowire.ConsumeTag(data)
			content, _ := protowire.ConsumeBytes(data[tagSize:])
			switch field.Kind() {
			case protoreflect.MessageKind:
				overhead += messageOverhead + estimateOverhead(content, field.Message())
			case protoreflect.BytesKind, protoreflect.StringKind:
				overhead += bytesOverhead
			default:
				overhead += scalarOverhead * countVarints(content)
			}
		}
		data = data[size:]
	}
	return overhead
}

func countVarints(packed []byte) (count int) {
	for _, value := range packed {
		if value < 0x80 {
			count++
		}
	}
	return count
}
