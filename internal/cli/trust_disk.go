package cli

import (
	"context"
	"fmt"

	"github.com/skewmon/skewmon/internal/cluster/node/volume"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func init() {
	register("trust-disk", "Let a node's next start take part without hearing from the other replicas.", &trustDiskCommand{})
}

type trustDiskCommand struct {
	Data string `required:"" type:"existingdir" placeholder:"DIR" help:"The node's folder. Saved events can be lost if it is old or empty."`
}

func (c *trustDiskCommand) Run(context.Context) error {
	if err := volume.TrustOnce(vfs.OS{}, c.Data); err != nil {
		return err
	}
	fmt.Printf("Start or restart the node within %.0f minutes. It will trust %s at that start, and at no other.\n", volume.TrustLasts.Minutes(), c.Data)
	return nil
}
