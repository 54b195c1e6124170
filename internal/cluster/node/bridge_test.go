package node_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/node/volume"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/testbed/released"
	"github.com/skewmon/skewmon/internal/upgrade"
)

// startBridged starts a member as the command does, so the real bridge runs while its folder needs that.
func (m *member) startBridged() {
	m.t.Helper()
	config, bridge := m.config, released.Bridge(m.t)
	address := config.DialVia[config.Address]
	if config.TrustDisk {
		// The order is for one start, which may be the bridge's.
		config.TrustDisk = false
		if err := volume.TrustOnce(vfs.OS{}, config.Dir); err != nil {
			m.t.Fatal(err)
		}
	}
	killing, kill := context.WithCancel(context.Background())
	n := &upgrade.Node{Config: config}
	n.Bridge = func() (*exec.Cmd, error) {
		cmd := exec.CommandContext(killing, bridge, append([]string{"node", "--listen", address}, flagsOf(config)...)...)
		cmd.Stdout, cmd.Stderr = &m.log, &m.log
		return cmd, nil
	}
	n.Serve = func(ctx context.Context, config node.Config) error {
		listener, err := listen(address)
		if err != nil {
			return err
		}
		m.crossed.Store(true)
		defer m.crossed.Store(false)
		return node.Run(ctx, listener, config)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		err := n.Run(ctx)
		if killing.Err() == nil && m.isFailure(err) {
			m.t.Error(err)
		}
	})
	m.stop = func() {
		cancel()
		running.Wait()
		kill()
	}
	m.killBridge = func() {
		kill()
		m.stop()
	}
}

func flagsOf(c node.Config) []string {
	flags := []string{
		"--advertise", c.Address, "--peers", strings.Join(c.Peers, ","), "--data", c.Dir, fmt.Sprint("--shards=", c.Shards),
		fmt.Sprint("--disk=", c.Disk), "--retain=0", "--retain-totals=0", "--rebalance=0",
	}
	for name, port := range c.DialVia {
		flags = append(flags, fmt.Sprintf("--dial-via=%s=%s", name, port))
	}
	if c.Clock != nil {
		flags = append(flags, fmt.Sprint("--clock=offset=", c.Clock.Offset))
	}
	return flags
}

// empty stops a member whose folder is on the real disk, and deletes that.
func (m *member) empty() {
	m.t.Helper()
	m.stop()
	m.config.FoundAfter = time.Hour
	if err := errors.Join(os.RemoveAll(m.config.Dir), os.Mkdir(m.config.Dir, 0o700)); err != nil {
		m.t.Fatal(err)
	}
}

// moveToMemory puts the folders of stopped members on disks in memory, where no bridge can run.
func moveToMemory(members []*member) {
	for _, m := range members {
		m.config.FS, m.bridged = vfs.NewMem(1), false
		err := filepath.WalkDir(m.config.Dir, func(name string, file fs.DirEntry, err error) error {
			if err != nil || file.IsDir() {
				return err
			}
			content, err := os.ReadFile(name)
			return errors.Join(err, vfs.WriteFile(m.config.FS, name, content))
		})
		if err != nil {
			m.t.Fatal(err)
		}
	}
}
