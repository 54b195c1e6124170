package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"syscall"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func init() { register("send", "Send a file of events to a cluster.", &sendCommand{}) }

type sendCommand struct {
	clusterFlags
	Seal    bool          `help:"Mark each process's final event as its last, so that all of the file is decided."`
	Timeout time.Duration `default:"15s" help:"How long to keep resending while the cluster is overloaded or out of reach."`
	JSON    bool          `help:"Print the result, or the cluster's refusal, as JSON."`
	File    string        `arg:"" help:"Events in JSON Lines, or - for standard input."`
}

func (c *sendCommand) Run(ctx context.Context) error {
	var saved, expired int
	var err error
	done := make(chan struct{})
	// A read of standard input cannot be interrupted, so Ctrl-C abandons it.
	go func() {
		saved, err = c.send(ctx, &expired)
		close(done)
	}()
	select {
	case <-ctx.Done():
		return errors.New("interrupted; sending the same events again is safe")
	case <-done:
	}
	refusal, refused := errors.AsType[*api.Error](err)
	switch {
	case c.JSON && refused:
		return errors.Join(printJSON(refusal), exitStatus(exitError))
	case refused && c.Seal && refusal.Code == api.CodeConflict:
		return fmt.Errorf("%s: %w\nIf the file was sent before without --seal, send one more event for each process, with \"last\":true", c.File, err)
	case err != nil && saved > 0:
		return fmt.Errorf("%s: %w\nThe first %s are saved. Sending the whole file again is safe", c.File, err, counted(saved, "event"))
	case err != nil:
		return fmt.Errorf("%s: %w", c.File, c.advise(err))
	case c.JSON:
		return printJSON(struct {
			api.Saved
			Expired int `json:"expired,omitempty"`
		}{api.Saved{Events: saved}, expired})
	}
	fmt.Printf("Saved %s.\n", counted(saved, "event"))
	if expired > 0 {
		fmt.Printf("Passed over %s. What was saved under those numbers has expired, so it could not be compared.\n", counted(expired, "event"))
	}
	return nil
}

func (c *sendCommand) send(ctx context.Context, expired *int) (int, error) {
	cluster, err := c.connect()
	if err != nil {
		return 0, err
	}
	file := os.Stdin
	if c.File != "-" {
		if file, err = os.Open(c.File); err != nil {
			return 0, errors.Unwrap(err)
		}
		defer file.Close()
	}
	start, unseekable := file.Seek(0, io.SeekCurrent)
	upload := client.Upload{Live: unseekable != nil, Timeout: c.Timeout, Expired: expired}
	if c.Seal && upload.Live {
		return 0, errors.New("--seal reads the events twice, so it needs a file")
	}
	ahead := func() io.Reader { return io.NewSectionReader(file, start, math.MaxInt64) }
	if c.Seal {
		if upload.Seal, err = client.FinalLines(ahead()); err != nil {
			return 0, err
		}
	}
	if !upload.Live {
		upload.Sequels = client.ReadSequels(ahead())
	}
	// A cluster that is not there at all is reported at once, not after the timeout.
	if err := cluster.Ready(ctx); errors.Is(err, syscall.ECONNREFUSED) {
		return 0, err
	}
	return cluster.Upload(ctx, file, upload)
}
