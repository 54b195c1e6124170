// Command nats measures skewmon beside a three-node NATS JetStream cluster that
// fsyncs every write, on the same cores. Run it from this folder:
//
//	go run . compare
//	go run . measure --flush 10ms --aligned --window 1
//
// On separate machines, run `serve` on each of three, and `measure --cluster` on a fourth.
//
// JetStream only stores and forwards. Each interval is a record of the size that
// it has in skewmon's frames, and its delay runs from its scheduled moment to a
// consumer.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Compare comparison `cmd:"" help:"Run skewmon and NATS alternately, and print the ratios of their delay, highest load and stall."`
		Measure settings   `cmd:"" help:"Run NATS once, with any settings."`
		Serve   node       `cmd:"" help:"Run one of the three servers, for 'measure --cluster' on another machine."`
	}
	command := kong.Parse(&commands)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	command.BindTo(ctx, (*context.Context)(nil))
	err := command.Run()
	stop()
	command.FatalIfErrorf(err)
}
