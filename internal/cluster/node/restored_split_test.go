package node_test

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
)

// restoreTrusting starts all without waiting, the newest first.
func restoreTrusting(older, newer []*member) {
	for _, m := range slices.Concat(newer, older) {
		m.config.TrustDisk = true // A shard may have only one copy.
		m.start()
	}
}

// restoreToNewerRoster returns as soon as the older nodes have heard of the split. Events that they saved before would turn the newer away.
func restoreToNewerRoster(t *testing.T, older, newer []*member) {
	t.Helper()
	logged := map[*member]int{}
	for _, m := range older {
		logged[m] = len(m.log.String())
	}
	restoreTrusting(older, newer)
	for _, m := range older {
		await.Until(t, "the newer roster", func() bool { return strings.Contains(m.log.String()[logged[m]:], "shards=2") })
	}
}

// Senders resend at once, while slow disks keep the parent from parting from its child again.
func TestARestoredParentJudgesNothingOfItsChildsPastTheGate(t *testing.T) {
	t.Parallel()
	older, newer := splitSince(t)
	for _, m := range older {
		m.config.FS = &slowDisk{FS: m.config.FS}
		m.onSync(func() { time.Sleep(30 * time.Millisecond) })
	}
	restoreToNewerRoster(t, older, newer)
	var senders sync.WaitGroup
	for i := range 8 {
		senders.Go(func() {
			for seq := 3; seq <= 23; seq += 2 {
				if err := older[0].settle(older[0].sending(lines(fmt.Sprint("t", i), seq, seq+1))); err != nil {
					t.Error(err)
				}
			}
		})
	}
	senders.Wait()
	inParent, inChild := map[string]uint64{}, map[string]bool{}
	await.Until(t, "verdicts of both", func() bool {
		all, cursors := older[0].verdicts(client.Query{})
		for i, v := range all {
			if pair := strings.Join(v.Processes, " "); strings.Contains(cursors[i], "_") {
				inChild[pair] = true
			} else {
				place, _, _ := strings.Cut(strings.Split(cursors[i], ".")[1], "~")
				inParent[pair], _ = strconv.ParseUint(place, 36, 64)
			}
		}
		return len(inChild) > 0 && len(inParent) == 8
	})
	gate := older[0].roster().Shards[1].Gate()
	for pair := range inChild {
		if inParent[pair] > gate {
			t.Errorf("the parent's verdict %d is on %s, and readers wait only for %d", inParent[pair], pair, gate)
		}
	}
}

// A node has decided on the newer roster, and routes by the old one until its slow disk has stored that.
func TestARestoredParentSavesNothingOfItsChildsWhileItTakesTheRoster(t *testing.T) {
	t.Parallel()
	older, newer := splitSince(t)
	m := older[0]
	restoreTrusting(older[1:], nil)
	m.config.FS = &slowDisk{FS: m.config.FS}
	logged, storing := len(m.log.String()), make(chan struct{})
	var first atomic.Bool
	m.onSync(func() {
		if strings.Contains(m.log.String()[logged:], "shards=2") && first.CompareAndSwap(false, true) {
			close(storing)
			time.Sleep(time.Second)
		}
	})
	restoreTrusting(older[:1], nil)
	m.awaitReady()
	restoreTrusting(nil, newer)
	select {
	case <-storing:
	case <-time.After(time.Minute):
		t.Fatal("the node has not taken the newer roster")
	}
	var senders sync.WaitGroup
	for i := range 8 {
		senders.Go(func() {
			if err := m.settle(m.sending(lines(fmt.Sprint("t", i), 3, 23))); err != nil {
				t.Error(err)
			}
		})
	}
	senders.Wait()
	await.Until(t, "the parent to part again", func() bool {
		r := m.roster()
		return len(r.Shards) > 1 && r.Shards[1].Lost > 0
	})
	if got := strings.Count(m.holdings(8), "\n"); got != 8*23 {
		t.Errorf("%d events are kept, of %d that were acknowledged", got, 8*23)
	}
}

// Senders write to the older nodes all the while that the newer start. Whichever side wins, it must have what was acknowledged.
func TestEventsThatAreSentAsNewerArchivesStartAreKept(t *testing.T) {
	t.Parallel()
	older, newer := splitSince(t)
	for _, m := range older {
		m.config.FS = &slowDisk{FS: m.config.FS}
	}
	restoreTrusting(older, nil)
	for _, m := range older {
		m.awaitReady()
	}
	// The events are in the log, and not yet committed, while the copies are judged.
	var stalled sync.WaitGroup
	stalled.Add(1)
	for _, m := range older {
		m.onSync(stalled.Wait)
	}
	var senders sync.WaitGroup
	m := older[0]
	for i := range 8 {
		senders.Go(func() {
			if err := m.settle(m.sending(lines(fmt.Sprint("t", i), 3, 23))); err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(50 * time.Millisecond)
	for _, m := range newer {
		m.config.TrustDisk, m.mayBeRefused = true, true
		m.start()
	}
	time.Sleep(300 * time.Millisecond)
	stalled.Done()
	senders.Wait()
	await.Until(t, "one side to give way", func() bool {
		r := m.roster()
		return len(r.Shards) > 1 && r.Shards[1].Lost > 0 || slices.Contains(newer[0].disk().Names(), path.Join(newer[0].config.Dir, "superseded"))
	})
	if got := strings.Count(m.holdings(8), "\n"); got != 8*23 {
		t.Errorf("%d events are kept, of %d that were acknowledged", got, 8*23)
	}
}
