package signer

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/purlane/custody/internal/network/transport"
	"github.com/purlane/custody/internal/network/wire"
)

var (
	jobField      = findFieldNumber(new(wire.SignerCommand), "job")
	evidenceField = findFieldNumber(new(wire.SignerCommand), "evidence")
	messagesField = findFieldNumber(new(wire.SignerJob), "messages")
	entriesField  = findFieldNumber(new(wire.JobEvidence), "entries")
)

func findFieldNumber(message proto.Message, name protoreflect.Name) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// decodeCommand is transport.Unmarshal, except that a job's messages and its evidence's entries alias frame.
func decodeCommand(frame []byte) (*wire.SignerCommand, error) {
	if content, rest, found := transport.CutBytesField(frame, jobField); found && len(rest) == 0 {
		job := new(wire.SignerJob)
		return &wire.SignerCommand{Body: &wire.SignerCommand_Job{Job: job}}, transport.UnmarshalWithList(content, job, messagesField, &job.Messages, wire.MaxSigningItems)
	}
	if content, rest, found := transport.CutBytesField(frame, evidenceField); found && len(rest) == 0 {
		evidence := new(wire.JobEvidence)
		return &wire.SignerCommand{Body: &wire.SignerCommand_Evidence{Evidence: evidence}}, transport.UnmarshalWithList(content, evidence, entriesField, &evidence.Entries, wire.MaxSigningItems)
	}
	command := new(wire.SignerCommand)
	return command, transport.Unmarshal(frame, command)
}
