package upgrade

import (
	"archive/zip"
	"context"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

func TestTheBridgeGetsOnlyFlagsThatItKnows(t *testing.T) {
	takesValue := func(name string) bool { return name != "verbose" && name != "new-switch" }
	given := []string{"--new", "--data", "--data", "a b", "--new-switch", "--verbose", "--new=x", "--disk=1GiB", "--webhook", "--new"}
	if got, want := known(given, takesValue), []string{"--data", "a b", "--verbose", "--disk=1GiB", "--webhook", "--new"}; !slices.Equal(got, want) {
		t.Errorf("it gets %q", got)
	}
}

func TestTheListedFlagsAreTheBridges(t *testing.T) {
	bridge := released.Bridge(t)
	if err := verify(bridge); err != nil {
		t.Error(err)
	}
	for _, name := range bridgeFlags {
		if out, _ := exec.Command(bridge, "verify-node", "--"+name+"=1").CombinedOutput(); strings.Contains(string(out), "unknown flag") {
			t.Errorf("%s", out)
		}
	}
}

func unpack(t *testing.T, name string) string {
	t.Helper()
	archive, err := zip.OpenReader("../store/shard/testdata/" + name + ".zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	files, _ := fs.Sub(archive, "node-0")
	dir := t.TempDir()
	if err := os.CopyFS(dir, files); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestOnlyTheFirstThreeReleasesLogsMayBeIncomparable(t *testing.T) {
	for release, want := range map[string]bool{"first": true, "second": true, "third": true, "fourth": false} {
		old := inspect(unpack(t, release+"/three-shards"))
		if len(old) != 3 || slices.ContainsFunc(old, func(s oldShard) bool { return s.incomparable > 0 != want }) {
			t.Errorf("the %s release's shards are %+v", release, old)
		}
	}
}

func TestAnOldLogNeedsRoomToBeSetAside(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct {
		space
		log, disk uint64
		refused   bool
	}{
		"twice the budget fits":                   {space{22 * gib, 30 * gib, 1}, 8 * gib, 10 * gib, false},
		"but not for each node of the volume":     {space{22 * gib, 30 * gib, 3}, 2 * gib, 10 * gib, true},
		"the log is over half of the volume":      {space{4 * gib, 12 * gib, 1}, 8 * gib, 10 * gib, true},
		"it is small, but its successor is large": {space{9 * gib, 12 * gib, 1}, 3 * gib, 10 * gib, true},
		"only the volume bounds the history":      {space{22 * gib, 30 * gib, 1}, 8 * gib, 0, true},
		"it is too small to matter":               {space{gib, 4 * gib, 1}, 1 << 20, 0, false},
		"the volume's size is unknown":            {space{0, 0, 1}, 8 * gib, 10 * gib, false},
	} {
		if err := c.checkRoom([]oldShard{{incomparable: c.log}}, c.disk); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheBridgeDoesNotRunWhereItCouldDeleteAnOldLog(t *testing.T) {
	for _, copied := range []bool{false, true} {
		n := &Node{
			Config: node.Config{Dir: unpack(t, "third/one-shard"), Disk: 32 << 20, Log: slog.New(slog.DiscardHandler)}, FolderCopied: copied,
			Bridge: func() (*exec.Cmd, error) { return exec.Command("false"), nil },
			Serve:  func(context.Context, node.Config) error { return nil },
		}
		n.Config.FS = smallVolume{}
		want := map[bool]string{false: "--folder-copied", true: "the bridge has failed"}[copied]
		if err := n.Run(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with a copy (%v), it ends with %v", copied, err)
		}
	}
}

type smallVolume struct{ vfs.OS }

func (smallVolume) Space(string) (free, total int64, err error) { return 1 << 20, 4 << 20, nil }
