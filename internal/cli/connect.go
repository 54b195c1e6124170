package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// clusterFlags are the flags of every command that calls a running cluster.
type clusterFlags struct {
	Cluster     []string `env:"SKEWMON_CLUSTER" default:"127.0.0.1:7411,127.0.0.1:7412,127.0.0.1:7413" placeholder:"HOST:PORT" help:"Nodes to ask. The default is where 'skewmon up' and 'skewmon demo' listen."`
	Credentials string   `env:"SKEWMON_CREDENTIALS" placeholder:"DIR" help:"A send, read or admin folder from 'skewmon secure', or a team's from 'skewmon token add'."`
}

// defaultPort is the first of the ports in the default of --cluster.
const defaultPort = 7411

func (f *clusterFlags) connect() (*client.Client, error) {
	credentials, err := secure.LoadClient(f.Credentials)
	if err != nil {
		return nil, err
	}
	cluster := client.New(f.Cluster, credentials)
	cluster.FollowMembers()
	return cluster, nil
}

// advise adds the likely remedy to a failure to reach the cluster.
func (f *clusterFlags) advise(err error) error {
	if errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("%w\nStart a cluster with 'skewmon up', or name one with --cluster", err)
	}
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeUnauthorized {
		return fmt.Errorf("%w\nCheck that --credentials names this cluster's folder", err)
	}
	return err
}

// printJSON writes v to standard output as one line.
func printJSON(v any) error { return json.NewEncoder(os.Stdout).Encode(v) }
