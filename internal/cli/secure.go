package cli

import (
	"fmt"
	"path/filepath"

	"github.com/skewmon/skewmon/internal/cluster/secure"
)

func init() {
	register("secure", "Create TLS certificates and tokens for a cluster.", &secureCommand{})
}

type secureCommand struct {
	Hosts []string `placeholder:"HOST" help:"The names and addresses by which browsers and curl will reach the nodes. Loopback is always included."`
	Dir   string   `arg:"" optional:"" default:"skewmon-credentials" help:"A new folder to write. The default is ${default}."`
}

func (c *secureCommand) Run() error {
	if err := secure.Create(c.Dir, c.Hosts); err != nil {
		return err
	}
	fmt.Printf(`Wrote four folders. Give each only to those who need it, and name it with --credentials.

  %[1]s/node    for every node: skewmon node --credentials %[1]s/node ...
  %[1]s/send    for processes that send events
  %[1]s/read    for reading verdicts, events, status and metrics, and for the page
  %[1]s/admin   for all of that, and for changing rules and members

For a cluster on this machine: skewmon up --credentials %[1]s --rules FILE
`, printable(filepath.Clean(c.Dir)))
	return nil
}
