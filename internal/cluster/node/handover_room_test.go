package node_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// The handover is due, and waits for the first upgraded node, which cannot write its log.
func TestARehearsalFillsNoDiskWhileItsHandoverWaits(t *testing.T) {
	s := newDiskStory(t, smallVolumeBytes/3)
	s.start()
	s.load(40)
	stuck, second := s.members[1], s.members[2]
	stuck.replaceJudge(shard.NextJudge)
	stuck.disk().SetFault(func(op, name string) error {
		if op == "write" && strings.Contains(name, "/log/") {
			return syscall.ENOSPC
		}
		return nil
	})
	stuck.awaitReason("cannot write the log")
	second.stop()
	second.config.Judge = shard.NextJudge
	second.start()
	for range 60 {
		s.load(5)
		await.Until(t, "the second node to make room", func() bool { return second.disk().Used() < smallVolumeBytes/4*3 })
	}
	wantNoneFilled(t, []*member{second})
	stuck.disk().SetFault(nil)
	stuck.awaitLog("handed over")
}
