package node_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// passRoster runs the newcomers until a founder has taken their roster.
func passRoster(later []*member, founder *member) {
	for _, m := range later {
		m.start()
	}
	founder.awaitLog("version=5")
	stopAll(later)
}

// A newcomer stops at the first opinion against it. It is then no witness for a later ruling on its roster.
func TestAnOpinionThatStopsANewcomerStopsTheFounderWithItsRosterToo(t *testing.T) {
	t.Parallel()
	first, later := movedSince(t, 2)
	saved, others := saveWithout(first[2], first)
	// With more silent peers than have left, no node runs its replicas, and all keep asking for opinions.
	silent := addresses(plan(t, 3, 1, ring(8)))
	for _, m := range slices.Concat(first, later) {
		m.config.Peers = slices.Concat(m.config.Peers, silent)
	}
	// The third cannot ask its fellows, just as a running node does not.
	first[2].config.DialVia = map[string]string{others[0].config.Address: silent[0], others[1].config.Address: silent[0]}
	first[2].log.text.Reset()
	wantsEnd := first[2].startDoomed()
	passRoster(later, first[2])
	for _, m := range others {
		m.start()
		m.awaitReason("which --peers lists")
	}
	turnsAway(nil, later[:1])
	wantsEnd("older backups")
	stopAll(others)
	first[2].wipe()
	for _, m := range first {
		m.config.Peers, m.config.DialVia = addresses(first), nil
	}
	startAll(first)[1].wantsHoldings(8, saved)
}

// refuseWithoutThird has two founders stop the newcomers, while the third is down with the newcomers' roster.
func refuseWithoutThird(first, later []*member) (saved string) {
	third := first[2]
	saved, others := saveWithout(third, first)
	third.log.text.Reset()
	third.start()
	third.awaitLog("waiting to hear from")
	// It stores their roster, and they are nearly always gone before it has their copy of the shard.
	passRoster(later, third)
	third.stop()
	turnsAway(others, later)
	return saved
}

func TestAFounderWithTheNewerRosterStopsThoughItWasDownWhenTheNewcomersDid(t *testing.T) {
	t.Parallel()
	first, later := movedSince(t, 2)
	saved := refuseWithoutThird(first, later)
	for _, m := range first[:2] {
		m.stop()
		m.config.FS = m.disk().Crash()
		m.start()
	}
	turnsAway(nil, first[2:])
	first[2].wipe()
	first[2].start()
	first[1].wantsHoldings(8, saved)
}

func TestARefusalDoesNotOutliveTheCopiesThatWereApart(t *testing.T) {
	t.Parallel()
	first, later := movedSince(t, 2)
	backups, refusals := map[*member]*vfs.Mem{}, 0
	for _, m := range slices.Concat(first[:2], later) {
		backups[m] = m.disk().Crash()
	}
	refuseWithoutThird(first, later)
	stopAll(first[:2])
	// The backups are unpacked over the folders, so what the newcomers said stays.
	for m, backup := range backups {
		name := m.config.Dir + "/refused-0"
		if data, err := vfs.ReadFile(m.disk(), name); err == nil {
			refusals++
			if err := vfs.WriteFile(backup, name, data); err != nil {
				t.Fatal(err)
			}
		}
		m.config.FS = backup
	}
	if refusals == 0 {
		t.Fatal("no founder has saved what the newcomers said")
	}
	first[2].log.text.Reset()
	for _, m := range first {
		m.start()
	}
	first[2].awaitLog("waiting to hear from")
	startAll(later)
	first[2].awaitReady()
}
