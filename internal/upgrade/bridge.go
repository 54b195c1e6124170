package upgrade

import (
	"debug/buildinfo"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/cluster/local"
)

const (
	// Commit is the bridge's, as in scripts/build-bridge.
	Commit     = "bc6d85320ce918b8ba598bbbf86b744efedaccae"
	bridgeName = "skewmon-bridge"
)

// bridgeFlags are those of the bridge's node commands, without the profiler's, whose port the node keeps.
var bridgeFlags = strings.Fields(`listen advertise peers data rules shards retain retain-totals disk disk-limit rebalance ask-relays
	credentials insecure verbose alertmanager webhook alert-hold alert-repeat alert-uncertain alert-wait alert-monitor
	alert-proven-only alert-page-url dial-via clock volume-sharers disk-port`)

// Command returns the bridge's command of that name, with those of a node's flags that it knows.
// takesValue says whether a flag, named without its dashes, takes the next word.
func Command(name string, flags []string, takesValue func(name string) bool) (*exec.Cmd, error) {
	path, err := find()
	if err == nil {
		err = verify(path)
	}
	if err != nil {
		return nil, fmt.Errorf("it needs the bridge, but %w. Put %s from a release archive beside this program, or name it in $%s. "+
			"In a clone of the repository, `scripts/build-bridge DIR` builds it", err, bridgeName, local.BridgeVariable)
	}
	return exec.Command(path, append([]string{name}, known(flags, takesValue)...)...), nil
}

func known(flags []string, takesValue func(string) bool) (kept []string) {
	for len(flags) > 0 {
		name, _, joined := strings.Cut(strings.TrimLeft(flags[0], "-"), "=")
		words := 1
		if !joined && takesValue(name) {
			words = min(2, len(flags))
		}
		if slices.Contains(bridgeFlags, name) {
			kept = append(kept, flags[:words]...)
		}
		flags = flags[words:]
	}
	return kept
}

func find() (string, error) {
	if path := os.Getenv(local.BridgeVariable); path != "" {
		return filepath.Abs(path)
	}
	self, err := os.Executable()
	return filepath.Join(filepath.Dir(self), bridgeName), err
}

// verify goes by the build's stamp, and runs nothing: another release could write a format that neither reads.
func verify(path string) error {
	info, err := buildinfo.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s is missing", path)
	} else if err != nil {
		return fmt.Errorf("%s is not it: %w", path, err)
	}
	fromClone := slices.Contains(info.Settings, debug.BuildSetting{Key: "vcs.revision", Value: Commit}) &&
		slices.Contains(info.Settings, debug.BuildSetting{Key: "vcs.modified", Value: "false"})
	if !fromClone && !strings.HasSuffix(info.Main.Version, "-"+Commit[:12]) {
		return fmt.Errorf("%s is version %s, and not commit %.8s", path, info.Main.Version, Commit)
	}
	return nil
}
