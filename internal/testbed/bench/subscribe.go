package bench

import (
	"context"
	"fmt"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// subscribe passes on each verdict from now on, until it fails.
// It closes placed once it has its place in the stream.
func (n *nodes) subscribe(ctx context.Context, node int, query client.Query, placed chan<- struct{}, take func(line []byte)) error {
	idle, waits := query.Idle, 0
	query.Follow, query.After = true, api.Now
	query.Idle = func() {
		if idle != nil {
			idle()
		}
		waits++
		// A second wait means that the first line, with its cursor, has come.
		if waits == 2 {
			close(placed)
		}
	}
	c := n.client(node)
	defer c.Close()
	err := c.Verdicts(ctx, query, func(line []byte) error {
		take(line)
		return nil
	})
	return fmt.Errorf("a subscriber stopped: %w", err)
}
