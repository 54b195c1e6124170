package node_test

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func (s *diskStory) takeAThirdOfEachVolume() {
	s.Helper()
	for _, m := range s.members {
		if f, err := m.disk().Create("/third"); err != nil || f.Allocate(smallVolumeBytes/3) != nil {
			s.Fatal("cannot take a third of the volume")
		}
	}
}

func TestPassingFilesDeleteNothingAtAFirstStartWithHistory(t *testing.T) {
	bug, s := knownbug.Sometimes(t, "first-start-deletes-history"), newDiskStory(t, 10<<30)
	s.start()
	s.load(50)
	for _, m := range s.members {
		m.stop()
		// Neither a restored folder nor an earlier release's has this file.
		if err := m.disk().Remove(path.Join(m.config.Dir, "volume")); err != nil {
			t.Fatal(err)
		}
	}
	s.takeAThirdOfEachVolume()
	s.start()
	for range 30 {
		time.Sleep(100 * time.Millisecond)
		if kept := int(s.members[0].metric("skewmon_shard_history_bytes")); kept < s.taken[s.seq()] {
			bug.Shows("%d of %d KiB are kept", kept>>10, s.taken[s.seq()]>>10)
		}
	}
}

func TestTheBudgetFitsTheVolumesThatFoldersMoveTo(t *testing.T) {
	bug, s := knownbug.Open(t, "moved-folders-stop-saving"), newDiskStory(t, 10<<30)
	for _, m := range s.members {
		m.disk().SetCapacity(2 * smallVolumeBytes)
	}
	for _, m := range startAll(s.members) {
		await.Until(t, "the volume's size to be saved", func() bool {
			return slices.Contains(m.disk().Names(), path.Join(m.config.Dir, "volume"))
		})
	}
	for _, m := range s.members {
		m.stop()
		m.disk().SetCapacity(smallVolumeBytes)
	}
	s.takeAThirdOfEachVolume()
	s.start()
	const room = smallVolumeBytes / 3 * 2
	if budget := s.members[0].metric("skewmon_shard_budget_bytes"); budget > room {
		bug.Shows("the budget is %.0f bytes, with room for %d", budget, room)
	}
}
