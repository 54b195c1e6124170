package cli

import (
	"github.com/skewmon/skewmon/internal/client"
	"github.com/skewmon/skewmon/internal/secure"
)

// clusterFlags are the flags of every command that calls a running cluster.
type clusterFlags struct {
	Cluster     []string `env:"SKEWMON_CLUSTER" default:"127.0.0.1:7411,127.0.0.1:7412,127.0.0.1:7413" placeholder:"HOST:PORT" help:"Nodes to ask. The default is where 'skewmon up' and 'skewmon demo' listen."`
	Credentials string   `env:"SKEWMON_CREDENTIALS" placeholder:"DIR" help:"A send, read or admin folder from 'skewmon secure'."`
}

// defaultPort is the first of the ports in the default of --cluster.
const defaultPort = 7411

func (f *clusterFlags) connect() (*client.Client, error) {
	credentials, err := secure.LoadClient(f.Credentials)
	if err != nil {
		return nil, err
	}
	return client.New(f.Cluster, credentials), nil
}
