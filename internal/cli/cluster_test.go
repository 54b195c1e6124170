package cli

import (
	"context"
	"strings"
	"testing"
)

// An unset shell variable would turn a replacement into a drain, or into an addition.
func TestAChangeOfNodesRefusesAnEmptyAddress(t *testing.T) {
	const address = "127.0.0.1:1"
	for i, command := range []interface{ Run(context.Context) error }{
		&clusterReplace{Old: address}, &clusterReplace{New: address}, &clusterDrain{}, &clusterAdd{Nodes: []string{" "}},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if err := command.Run(ctx); err == nil || !strings.Contains(err.Error(), "an address is empty") {
			t.Errorf("command %d gives %v", i, err)
		}
	}
}
