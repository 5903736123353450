// Command byzantineproxy runs a byzantine.Proxy. Its argument is the path of a
// byzantine.Config in JSON.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/purlane/custody/test/byzantine"
)

func main() {
	if err := runProxy(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func runProxy(arguments []string) error {
	if len(arguments) != 1 {
		return errors.New("usage: byzantineproxy CONFIG_FILE")
	}
	data, err := os.ReadFile(arguments[0])
	if err != nil {
		return err
	}
	var configuration byzantine.Config
	if err := json.Unmarshal(data, &configuration); err != nil {
		return err
	}
	proxy, err := byzantine.NewProxy(configuration, slog.Default())
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	return proxy.Run(ctx)
}
