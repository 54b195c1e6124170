package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// backUp gives a ring of 8 some events. The result puts the stopped members back to then.
func backUp(members []*member) (putBack func()) {
	saved, backups := members[0].fill(8, 1, 2), map[*member]*vfs.Mem{}
	for _, m := range members {
		m.wantsHoldings(8, saved)
		backups[m] = m.disk().Crash()
	}
	return func() {
		for m, backup := range backups {
			m.config.FS = backup
		}
	}
}

// movedSince returns a stopped cluster whose founders are back at backups from before some of them were replaced.
func movedSince(t *testing.T, replaced int) (first, later []*member) {
	t.Helper()
	first = startAll(plan(t, 3, 1, ring(8)))
	putBack := backUp(first)
	later = newcomers(t, first, replaced)
	for i, m := range later {
		m.change(node.Change{Add: m.config.Address, Drain: first[i].config.Address})
		first[i].stop()
	}
	// Each restart of all raises the term, which would give a newcomer's log the better claim.
	for range 3 {
		stopAll(slices.Concat(first, later))
		startAll(slices.Concat(later, first[replaced:]))
	}
	stopAll(slices.Concat(first, later))
	putBack()
	return first, later
}

// turnsAway starts both sides, and requires the newer to stop.
func turnsAway(older, newer []*member) {
	var ends []func(string)
	for _, m := range newer {
		ends = append(ends, m.startDoomed())
	}
	for _, m := range older {
		m.start()
	}
	for _, wantsEnd := range ends {
		wantsEnd("older backups")
	}
}

// The founders are restored from before a shard moved wholly to newcomers, and save events before those start.
func TestBackupsThatRanApartAcrossTheMoveOfAWholeShardLoseNothing(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 2, ring(8)))
	putBack := backUp(first)
	later := newcomers(t, first, 3)
	first[0].beginAdding(later)
	await.Until(t, "the move", func() bool { r := first[0].roster(); return len(r.Members) == 6 && r.Moving() == 0 })
	for _, m := range later {
		await.Until(t, "its roster", func() bool { r := m.roster(); return len(r.Members) == 6 && r.Moving() == 0 })
	}
	stopAll(slices.Concat(first, later))
	putBack()
	saved := startAll(first)[0].fill(8, 3, 6)
	turnsAway(nil, later)
	first[0].wantsHoldings(8, saved)
}

func TestBackupsThatRanApartAcrossTheMoveOfMostReplicasLoseNothing(t *testing.T) {
	t.Parallel()
	first, later := movedSince(t, 2)
	saved := startAll(first)[0].fill(8, 3, 6)
	stopAll(first)
	turnsAway(first, later)
	first[0].wantsHoldings(8, saved)
}

func TestFoundersThatStartFirstGoOnThoughMostWereReplaced(t *testing.T) {
	t.Parallel()
	first, later := movedSince(t, 2)
	startAll(first)
	turnsAway(nil, later)
	first[0].fill(8, 3, 4)
}

// saveWithout has two of three founders save events. The third is then the first to meet the newer nodes.
func saveWithout(absent *member, first []*member) (saved string, others []*member) {
	startAll(first)
	absent.stop()
	others = slices.DeleteFunc(slices.Clone(first), func(m *member) bool { return m == absent })
	for i := range 8 {
		others[0].send(rerun(i))
	}
	saved = others[0].holdings(8)
	stopAll(others)
	return saved, others
}

func TestBackupsThatRanApartWhileAFounderWasDownLoseNothing(t *testing.T) {
	t.Parallel()
	t.Run("across a move", func(t *testing.T) {
		t.Parallel()
		first, later := movedSince(t, 1)
		saved, others := saveWithout(first[2], first)
		for _, m := range slices.Concat(later, first[2:], others) {
			m.start()
		}
		await.Until(t, "the newcomer's roster", func() bool { return first[1].roster().Version > 1 })
		for _, m := range slices.Concat(later, first[1:]) {
			m.awaitReady()
			m.wantsHoldings(8, saved)
		}
	})
	t.Run("across a split", func(t *testing.T) {
		t.Parallel()
		older, newer := splitSince(t)
		saved, _ := saveWithout(older[2], older)
		turnsAway(older, newer)
		older[2].awaitReady()
		older[2].wantsHoldings(8, saved)
	})
}

// No node is new, since the shard has moved to members that held none of it.
func TestBackupsThatRanApartAcrossADrainLoseNothing(t *testing.T) {
	t.Parallel()
	for name, drained := range map[string]int{"of one": 1, "of two": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := startAll(plan(t, 3+drained, 1, ring(8)))
			first := holders(members, 0)
			spares := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return slices.Contains(first, m) })
			putBack := backUp(first)
			for _, m := range first[:drained] {
				spares[0].change(node.Change{Drain: m.config.Address})
				m.stop()
			}
			staying := slices.Concat(spares, first[drained:])
			for range 3 {
				stopAll(staying)
				startAll(staying)
			}
			stopAll(staying)
			putBack()
			runsApartAndLosesNothing(first, spares, drained)
		})
	}
}

func TestAChangeOfRulesOrARetirementIsNotUndoneByNewerBackups(t *testing.T) {
	t.Parallel()
	for name, order := range map[string]func(*member){
		"rules":      func(m *member) { m.changeRules(ring(9), 0) },
		"retirement": func(m *member) { m.must(m.request("POST", node.RetirePath, `{"process":"t0"}`)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			older, newer := splitSince(t)
			order(startAll(older)[0])
			stopAll(older)
			turnsAway(older, newer)
		})
	}
}

// Each meets the newer nodes while its fellows are down, some of which the newer roster no longer has.
func TestBackupsThatRanApartLoseNothingIfTheyStartInTurn(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ replaced, absent int }{{1, 2}, {2, 0}, {2, 2}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			first, later := movedSince(t, c.replaced)
			saved, _ := saveWithout(first[c.absent], first)
			for _, m := range first {
				m.log.text.Reset()
			}
			var ends []func(string)
			for _, m := range later {
				if c.replaced == 1 {
					m.start()
				} else {
					ends = append(ends, m.startDoomed())
				}
			}
			// With nothing saved and no fellow left, the third takes the newer roster.
			lapses := c.replaced == 2 && c.absent == 2
			if lapses {
				ends = append(ends, first[2].startDoomed())
				first[2].awaitLog("version=5")
			} else {
				first[2].start()
				first[2].awaitLog("waiting to hear from")
			}
			first[1].start()
			first[1].awaitLog("waiting to hear from")
			first[0].start()
			for _, wantsEnd := range ends {
				wantsEnd("older backups")
			}
			if lapses {
				first[2].wipe()
				first[2].start()
			}
			first[1].wantsHoldings(8, saved)
		})
	}
}

// One newcomer's roster is from between two moves. Each is a small one, and yet together they take the shard from its holders.
func TestBackupsOfAnotherShardThatRanApartTakeNoMoveBeforeItsHolders(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 6, 2, ring(8)))
	near, far, putBack, later := holders(first, 0), holders(first, 1), backUp(first), newcomers(t, first, 2)
	later[0].change(node.Change{Add: later[0].config.Address, Drain: far[0].config.Address})
	between := later[0].disk().Crash()
	later[1].change(node.Change{Add: later[1].config.Address, Drain: far[1].config.Address})
	stopAll(slices.Concat(first, later))
	putBack()
	later[0].config.FS = between
	saved := startAll(first)[0].fill(8, 3, 4)
	for _, m := range first {
		m.wantsHoldings(8, saved)
	}
	stopAll(first)
	for _, m := range slices.Concat(far[:2], later[:1]) {
		m.start()
	}
	startAll(near)
	time.Sleep(time.Second) // They hear of the first move, and rule on it.
	later[0].stop()
	turnsAway(nil, later[1:])
	for _, m := range near {
		if version := m.roster().Version; version != 1 {
			t.Errorf("%s has roster %d, from which the refused one is a small step", m.config.Address, version)
		}
	}
	// The holders may now take the first move, and the others after them.
	startAll(far[2:])
	near[0].wantsHoldings(8, saved)
}

// runsApartAndLosesNothing saves events on the first members alone, and requires them after those meet the spares.
func runsApartAndLosesNothing(first, spares []*member, drained int) {
	saved := startAll(first)[0].fill(8, 3, 6)
	stopAll(first)
	if drained == 2 {
		turnsAway(first, spares)
	} else {
		for _, m := range slices.Concat(spares, first) {
			m.start()
		}
		spares[0].awaitReady()
	}
	first[2].wantsHoldings(8, saved)
}
