package experiment

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/lab"
)

// endless never returns from a step, and tells stepping that it is in one.
type endless struct{ mender }

var stepping = make(chan struct{}, 1)

func (endless) Step(*lab.Tower) lab.State {
	select {
	case stepping <- struct{}{}:
	default:
	}
	select {}
}

func init() { lab.Register("endless", func(lab.Setup) (lab.Program, error) { return endless{}, nil }) }

func TestAnInterruptLeavesAProgramThatNeverReturns(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-stepping
		cancel()
	}()
	if _, err := (&Experiment{Scenario: labtest.Scenario(t, menders+"program: endless"), Engine: Sim}).Run(ctx, t.TempDir()); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAHangupRemovesTheLiveCluster(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("under nohup the lab ignores it too")
	}
	dir, temporary := t.TempDir(), t.TempDir()
	file := filepath.Join(dir, "s.yaml")
	if err := os.WriteFile(file, []byte(fifty), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), localtest.Binary(t), "lab", "run", file, "--engine", "live", "--out", dir)
	cmd.Env = append(os.Environ(), "TMPDIR="+temporary)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	folders := func() int {
		found, _ := os.ReadDir(temporary)
		return len(found)
	}
	for deadline := time.Now().Add(time.Minute); folders() == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the lab started no cluster")
		}
	}
	if err := errors.Join(cmd.Process.Signal(syscall.SIGHUP), cmd.Wait()); cmd.ProcessState.ExitCode() != 2 || folders() > 0 {
		t.Errorf("it left %d folders: %v", folders(), err)
	}
}
