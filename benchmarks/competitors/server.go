package main

import (
	"context"
	"encoding/gob"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
)

const replyQueueSize = 1 << 16

type serverOptions struct {
	Dir       string `help:"Data directory, which must be empty or absent." required:"" placeholder:"DIR"`
	ListenAll bool   `help:"Listen on 0.0.0.0 instead of 127.0.0.1. There is no authentication."`
}

func (o *serverOptions) getListenAddress(port int) address {
	if o.ListenAll {
		return address{"0.0.0.0", port}
	}
	return address{"127.0.0.1", port}
}

func createEmptyDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if err == nil && len(entries) > 0 {
		return fmt.Errorf("directory %s has %d entries, expected none", directory, len(entries))
	}
	return err
}

// A server is the server side of the client protocol.
type server struct {
	// connections has a *serverConnection key for each open connection.
	connections sync.Map
}

type serverConnection struct {
	socket  net.Conn
	replies chan *reply
}

// sendReply never blocks. It disconnects a client whose queue is full.
func (c *serverConnection) sendReply(message *reply) {
	select {
	case c.replies <- message:
	default:
		_ = c.socket.Close()
	}
}

func (s *server) broadcastReply(message *reply) {
	for connection := range s.connections.Range {
		connection.(*serverConnection).sendReply(message)
	}
}

// A batchHandler is called sequentially for the batches of one connection.
type batchHandler func(connection *serverConnection, batch []byte)

// serveClients returns nil when ctx ends.
func (s *server) serveClients(ctx context.Context, listener net.Listener, handleBatch batchHandler) error {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	slog.Info("ready", "address", listener.Addr())
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err == nil {
			go s.serveConnection(ctx, socket, handleBatch)
		} else if ctx.Err() == nil {
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		}
	}
	return nil
}

func (s *server) serveConnection(ctx context.Context, socket net.Conn, handleBatch batchHandler) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection := &serverConnection{socket, make(chan *reply, replyQueueSize)}
	connection.sendReply(&reply{})
	s.connections.Store(connection, nil)
	defer s.connections.Delete(connection)
	go writeMessages(ctx, socket, connection.replies)
	decoder := gob.NewDecoder(socket)
	for {
		var batch []byte
		if decoder.Decode(&batch) != nil {
			return
		}
		handleBatch(connection, batch)
	}
}

// writeMessages closes socket when ctx ends or a write fails.
func writeMessages[Message any](ctx context.Context, socket net.Conn, messages <-chan Message) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	encoder := gob.NewEncoder(socket)
	for {
		select {
		case <-ctx.Done():
			return
		case message := <-messages:
			if encoder.Encode(message) != nil {
				return
			}
		}
	}
}
