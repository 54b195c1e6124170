package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/secure"
)

// openProfiling gives each node, before it starts, a port for Go's profiler.
func (n *nodes) openProfiling() error {
	for _, node := range n.own.Nodes {
		port, err := local.Reserve("")
		if err != nil {
			return err
		}
		n.profiling, node.Args = append(n.profiling, port), append(node.Args, "--pprof", port.Address)
	}
	return nil
}

// profileCPU profiles this process and the nodes for the run's duration, if that
// was asked for. The function returned waits for the files.
func (n *nodes) profileCPU(ctx context.Context) (wait func() error) {
	var all errgroup.Group
	save := func(name string, write func(io.Writer) error) {
		all.Go(func() error {
			if err := os.MkdirAll(n.plan.Pprof, 0o700); err != nil {
				return err
			}
			file, err := os.Create(filepath.Join(n.plan.Pprof, name+".pprof"))
			if err != nil {
				return err
			}
			return errors.Join(write(file), file.Close())
		})
	}
	if n.plan.Pprof != "" {
		save("load", func(w io.Writer) error {
			defer pprof.StopCPUProfile()
			return errors.Join(pprof.StartCPUProfile(w), ctxtime.Wait(ctx, n.plan.Duration))
		})
	}
	for i, port := range n.profiling {
		save(fmt.Sprintf("node-%d", i+1), func(w io.Writer) error {
			url := fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", client.URL(port.Address, secure.Client{}), n.plan.Duration.Seconds())
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
			if err != nil {
				return err
			}
			answer, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			defer answer.Body.Close()
			_, err = io.Copy(w, answer.Body)
			return err
		})
	}
	return all.Wait
}
