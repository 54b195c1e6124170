package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/testbed/verify/audit"
)

type auditFlags struct {
	Audit string `placeholder:"HOST:PORT" help:"Only read back the events that 'skewmon bench' left in this node's cluster, and check its verdicts by the four tests."`
	Part  int    `default:"1" help:"Which of --parts to audit."`
	Parts int    `default:"1" help:"Cut the topology into this many parts, to need less memory."`
}

func (c *verifyCommand) audit(ctx context.Context) error {
	credentials, err := secure.LoadClient(c.Keys)
	if err != nil {
		return err
	}
	node := client.New([]string{c.Audit}, credentials)
	defer node.Close()
	result, err := audit.Run(ctx, node, c.Part, c.Parts)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		showAudit(result)
	}
	if err == nil && result.Faults() > 0 {
		return exitStatus(exitBroken)
	}
	return err
}

func showAudit(r *audit.Result) {
	for _, finding := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Printf("%9d %s\n", r.Counts[finding], finding)
	}
	fmt.Printf("width of bounds in µs: p50 %d, p90 %d, p99 %d\n", r.WidthMicros[0], r.WidthMicros[1], r.WidthMicros[2])
}
