package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/skewmon/skewmon/internal/cluster/node"
)

func init() {
	register("retire", "Stop waiting for a process that is gone for good.", &retireCommand{})
}

type retireCommand struct {
	clusterFlags
	Process string `arg:"" name:"name" help:"The process's name."`
}

func (c *retireCommand) Run(ctx context.Context) error {
	cluster, err := c.connect()
	if err != nil {
		return err
	}
	body, _ := json.Marshal(node.Named{Process: c.Process}) // A string always marshals.
	if err := cluster.Call(ctx, http.MethodPost, node.RetirePath, body, nil); err != nil {
		return c.advise(err)
	}
	fmt.Printf("Retired %s. It counts again if it starts a new incarnation.\n", printable(c.Process))
	return nil
}
