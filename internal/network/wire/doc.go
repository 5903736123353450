// Package wire holds the Go code generated from the messages in proto/.
package wire

//go:generate sh -c "protoc --proto_path=../../../proto --go_out=. --go_opt=paths=source_relative ../../../proto/*.proto"
