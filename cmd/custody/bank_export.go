package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/purlane/custody/bank"
	"github.com/purlane/custody/internal/platform/heap"
)

type bankExportCommand struct {
	Ledger ledgerFlags `embed:""`
	Batch  int         `required:"" placeholder:"N" help:"The number of the batch."`
}

func (*bankExportCommand) Help() string {
	return "A batch gives the same bytes each time, unless the ledger has since omitted a payout of it, so book each batch's file only once. " +
		"Exit code 0: the output is whole. Exit code 2: the batch is empty, so there is no file; book only its number. Exit code 1: discard the output."
}

func (c *bankExportCommand) Run() error {
	defer runtime.KeepAlive(heap.AllocateBallast())
	ledger, err := bank.Open(c.Ledger.State)
	if err != nil {
		return err
	}
	defer ledger.Close()
	err = ledger.ExportBatch(os.Stdout, c.Batch)
	if errors.Is(err, bank.ErrEmptyBatch) {
		return negativeResult(fmt.Sprintf("batch %d has no payout, so it has no pain.001 file", c.Batch))
	}
	return err
}
