package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// The writes of a sync that fails stay readable, and no later sync saves them.
func TestACheckpointWhoseSyncFailedIsWrittenAgain(t *testing.T) {
	for _, failure := range []error{syscall.EIO, syscall.ENOSPC} {
		t.Run(failure.Error(), func(t *testing.T) {
			script(t, func(p play) {
				failed := false
				p.b.Disk.SetFault(func(op, name string) error {
					if !failed && op == "sync" && strings.Contains(name, "/machine/") {
						failed = true
						return failure
					}
					return nil
				})
				p.Await("the failure", 15*time.Second, func() bool { return failed })
				reached := p.a.Status().Applied
				p.Await("a later checkpoint", 15*time.Second, func() bool { return p.b.Status().Checkpoint >= reached })
				p.b.CutPower()
				p.b.Start()
				p.Await("its return", 5*time.Second, p.AllReady)
				if err := p.workload.Audit(p.b); err != nil || p.b.Status().Repairs > 0 {
					p.Failf("the checkpoint lists bytes that were on no disk: %v", err)
				}
			})
		})
	}
}

func TestMembersThatEachFailedToOpenAFileOnceStillLend(t *testing.T) {
	script(t, func(p play) {
		p.rest()
		for _, n := range []*Node{p.a, p.b} {
			failed := false
			n.Disk.SetFault(func(op, name string) error {
				if !failed && op == "open" && strings.Contains(name, "/machine/") {
					failed = true
					return syscall.EIO
				}
				return nil
			})
		}
		p.c.Wipe()
		p.c.Start()
		p.Await("the refill", 10*time.Second, p.AllReady)
		p.resume()
	})
}
