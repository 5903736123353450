package transport

import (
	"fmt"
	"slices"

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
	proto.Reset(message)
	return mergeFields(frame, message)
}

// UnmarshalWithList is Unmarshal for a message with a long repeated bytes field, which it does not copy. The
// field has the given number, and list is its address. Up to maxCount consecutive elements alias frame.
func UnmarshalWithList(frame []byte, message proto.Message, number protowire.Number, list *[][]byte, maxCount int) error {
	rest := frame
	for len(rest) > 0 {
		found, _, size := protowire.ConsumeField(rest)
		if size < 0 || found == number {
			break
		}
		rest = rest[size:]
	}
	if err := Unmarshal(frame[:len(frame)-len(rest)], message); err != nil {
		return err
	}
	const typicalElementSize = 128
	*list = make([][]byte, 0, min(maxCount, len(rest)/typicalElementSize))
	for len(*list) < maxCount {
		element, after, found := CutBytesField(rest, number)
		if !found {
			break
		}
		*list, rest = append(*list, element), after
	}
	return mergeFields(rest, message)
}

// CutBytesField reports whether data starts with a length-delimited field that has the given number.
func CutBytesField(data []byte, number protowire.Number) (content, rest []byte, found bool) {
	tag, tagSize := protowire.ConsumeVarint(data)
	if tagSize < 0 || tag != protowire.EncodeTag(number, protowire.BytesType) {
		return nil, nil, false
	}
	content, size := protowire.ConsumeBytes(data[tagSize:])
	if size < 0 {
		return nil, nil, false
	}
	return slices.Clip(content), data[tagSize+size:], true
}

func mergeFields(frame []byte, message proto.Message) error {
	if len(frame)/minFieldSize*messageOverhead > maxDecodingOverhead && estimateOverhead(frame, message.ProtoReflect().Descriptor()) > maxDecodingOverhead {
		return fmt.Errorf("message of %d bytes has so many elements that decoding adds more than %d bytes", len(frame), maxDecodingOverhead)
	}
	return proto.UnmarshalOptions{DiscardUnknown: true, Merge: true}.Unmarshal(frame, message)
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
