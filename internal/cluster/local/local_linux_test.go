package local_test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/local"
)

func TestSpawnPinsOnlyTheChild(t *testing.T) {
	cores := local.Cores()
	var status strings.Builder
	cmd := exec.Command("cat", "/proc/self/status")
	cmd.Stdout = &status
	last := cores[len(cores)-1]
	p, err := local.Spawn(cmd, []int{last})
	if err != nil {
		t.Fatal(err)
	}
	if err := p.Wait(); err != nil || !strings.Contains(status.String(), fmt.Sprintf("Cpus_allowed_list:\t%d\n", last)) {
		t.Errorf("the child ended with %v and status\n%s", err, &status)
	}
	if now := local.Cores(); !slices.Equal(now, cores) {
		t.Errorf("the parent went from cores %v to %v", cores, now)
	}
}

func TestFrozenProcessStops(t *testing.T) {
	p, err := local.Spawn(exec.Command("sleep", "600"), nil)
	if err != nil {
		t.Fatal(err)
	}
	if err := p.Freeze(); err != nil {
		t.Error(err)
	}
	if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID())); !strings.Contains(string(status), "State:\tT") {
		t.Errorf("it has not stopped (%v):\n%s", err, status)
	}
	if p.Stop(); p.Running() || !strings.Contains(p.Wait().Error(), "terminated") {
		t.Errorf("the process ended with %v", p.Wait())
	}
}

func TestFolderKeepsItsAddressesAndHasOneUser(t *testing.T) {
	config := local.Config{Dir: t.TempDir(), Nodes: 5}
	first, err := local.New(config)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := local.New(config); err == nil {
		t.Error("two clusters share a folder")
	}
	first.Close()
	if _, err := local.New(local.Config{Dir: config.Dir, Nodes: 3}); err == nil {
		t.Error("five nodes' folder was taken for three")
	}
	second, err := local.New(local.Config{Dir: config.Dir})
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	if !slices.Equal(first.Addresses(), second.Addresses()) {
		t.Errorf("%v came back as %v", first.Addresses(), second.Addresses())
	}
}

func TestNodeThatCannotStartIsReportedWithItsLog(t *testing.T) {
	t.Setenv("SKEWMON_WEBHOOK", ", and the shell's settings leaked")
	script := t.TempDir() + "/broken"
	if err := os.WriteFile(script, []byte("echo no room on the disk$SKEWMON_WEBHOOK.; exit 2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := local.Start(t.Context(), local.Config{Binary: "sh", Command: script, Dir: t.TempDir(), Nodes: 1})
	if err == nil || !strings.Contains(err.Error(), "no room on the disk.") {
		t.Errorf("got %v", err)
	}
}
