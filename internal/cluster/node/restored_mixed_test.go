package node_test

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestArchivesFromEitherSideOfASplitAreRefusedUntilTheyAreTrusted(t *testing.T) {
	t.Parallel()
	older, newer := splitSince(t)
	rosterOf := func(m *member) string {
		text, _ := vfs.ReadFile(m.config.FS, path.Join(m.config.Dir, "roster"))
		return string(text)
	}
	rosters := map[*member]string{}
	for _, m := range slices.Concat(newer, older) {
		rosters[m] = rosterOf(m)
		m.start()
	}
	for _, m := range older {
		await.Until(t, "the cause", func() bool { return strings.Contains(m.log.String(), "archives of different moments") })
		m.staysOut("archives of different moments")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := older[0].sending(lines("t0", 3, 3))(ctx); err == nil {
		t.Error("the older nodes have saved an event")
	}
	stopAll(slices.Concat(older, newer))
	for m, was := range rosters {
		if was == "" || rosterOf(m) != was {
			t.Errorf("the roster of %s was %q, and is %q", m.config.Address, was, rosterOf(m))
		}
	}
	restoreTrusting(older, newer)
	await.Until(t, "the parent to part again", func() bool {
		r := older[0].roster()
		return len(r.Shards) > 1 && r.Shards[1].Lost > 0
	})
	older[0].wantsEachViolationOnce()
}

// A holder that starts late would take events before gossip reached it, and before the parent had parted again.
func TestTheNewerRosterWaitsForEveryHolderOfARestoredParent(t *testing.T) {
	t.Parallel()
	older, newer := splitSince(t)
	m := older[0]
	logged := len(older[1].log.String())
	restoreTrusting(older[1:], newer)
	await.Until(t, "the others to wait", func() bool {
		err := older[1].Ready(t.Context())
		return err != nil && strings.Contains(err.Error(), "waiting for all of its nodes")
	})
	time.Sleep(time.Second)
	if strings.Contains(older[1].log.String()[logged:], "shards=2") {
		t.Fatal("a holder has taken the roster, though another is away")
	}
	restoreTrusting(older[:1], nil)
	var senders sync.WaitGroup
	for i := range 8 {
		senders.Go(func() {
			if err := m.settle(m.sending(lines(fmt.Sprint("t", i), 3, 23))); err != nil {
				t.Error(err)
			}
		})
	}
	senders.Wait()
	bug, turnedAway := knownbug.Sometimes(t, "late-holder-outruns-roster"), false
	await.Until(t, "the parent to part again", func() bool {
		_, err := vfs.ReadFile(newer[0].config.FS, path.Join(newer[0].config.Dir, "superseded"))
		turnedAway = err == nil
		r := m.roster()
		return turnedAway || len(r.Shards) > 1 && r.Shards[1].Lost > 0
	})
	if got := strings.Count(m.holdings(8), "\n"); got != 8*23 {
		t.Errorf("%d events are kept, of %d that were acknowledged", got, 8*23)
	}
	if turnedAway {
		for _, stopped := range newer {
			stopped.mayBeRefused = true
		}
		bug.Shows("the late holder has taken events, and the newer nodes have stopped")
	}
}
