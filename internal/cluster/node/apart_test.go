package node_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// startDoomed starts a node, and returns a check that it stops by itself, for a reason.
func (m *member) startDoomed() (wantsEnd func(reason string)) {
	m.t.Helper()
	listener, err := listen(m.config.Address)
	if err != nil {
		m.t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(m.t.Context(), 30*time.Second)
	done := make(chan error, 1)
	go func(config node.Config) { done <- node.Run(ctx, listener, config) }(m.config)
	return func(reason string) {
		m.t.Helper()
		defer cancel()
		if err := <-done; err == nil || !strings.Contains(err.Error(), reason) {
			m.t.Fatalf("%s ended with %v", m.config.Address, err)
		}
	}
}

func TestAFirstNodeThatHasSavedEventsAloneStopsAndKeepsThem(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"backup", "backup and restarted", "the others have yet to hear that they have joined"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members, saved := outgrown(t, 2)
			m := members[0]
			reconnect := func() { m.Client = client.New([]string{m.config.Address}, secure.Client{}) }
			m.forgetPeers()
			for _, other := range members[1:] {
				if strings.HasSuffix(name, "joined") {
					other.rewindMove(nil, members[1:])
				}
			}
			reconnect()
			var wantsEnd func(string)
			restarted := strings.HasSuffix(name, "restarted")
			if restarted {
				m.start()
			} else {
				wantsEnd = m.startDoomed()
			}
			m.awaitReady()
			m.send(rerun(0))
			alone := m.holdings(3)
			m.stop()
			for _, other := range members[1:] {
				other.start()
			}
			if restarted {
				wantsEnd = m.startDoomed()
			}
			wantsEnd("has run alone")

			stopAll(members)
			m.startDoomed()("has run alone")
			m.config.TrustDisk = true
			for _, m := range members {
				m.start()
			}
			await.Until(t, "the others to wait for it", func() bool {
				return strings.Contains(members[1].log.String(), "waiting to hear from "+m.config.Address)
			})
			m.awaitReady()
			m.wantsHoldings(3, alone)

			m.wipe()
			m.config.TrustDisk, m.config.Peers = false, addresses(members)
			reconnect()
			startAll(members[:1])[0].wantsHoldings(3, saved)
		})
	}
}

// It has the highest term, and is not running when it learns of the others.
func TestABackupOfALoneNodeThatHasRunGivesWayAtItsNextStart(t *testing.T) {
	t.Parallel()
	members, saved := outgrown(t, 2)
	members[0].forgetPeers()
	for range 4 {
		startAll(members[:1])[0].stop()
	}
	members[0].config.Peers = addresses(members)
	for _, m := range startAll(members) {
		m.wantsHoldings(3, saved)
	}
}

// The older side has saved events and stopped, so it is not running when it hears of the newer roster.
func TestBackupsThatRanApartAcrossASplitLoseNothing(t *testing.T) {
	t.Parallel()
	for name, trust := range map[string]bool{"trusted": true, "not trusted": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			older, newer := splitSince(t)
			startAll(older)
			for i := range 8 {
				older[0].send(rerun(i))
			}
			saved := older[0].holdings(8)
			for _, m := range older {
				m.wantsHoldings(8, saved)
			}
			stopAll(older)
			for _, m := range slices.Concat(newer, older) {
				m.config.TrustDisk = trust
			}
			var ends []func(string)
			for _, m := range newer {
				ends = append(ends, m.startDoomed())
			}
			for _, m := range startAll(older) {
				m.wantsHoldings(8, saved)
			}
			for _, wantsEnd := range ends {
				wantsEnd("older backups")
			}
			older[0].wantsHoldings(8, saved)
		})
	}
}

func TestBackupsThatRanApartAcrossAMoveLoseNothing(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 1, ring(4)))
	late, backups := newcomers(t, first, 1)[0], map[*member]*vfs.Mem{}
	first[0].fill(4, 1, 5)
	for _, m := range first {
		backups[m] = m.disk().Crash()
	}
	first[0].change(node.Change{Add: late.config.Address, Drain: first[2].config.Address})
	members := []*member{late, first[0], first[1]}
	first[2].stop()
	// Each restart of all raises the term, which would give the newcomer's log the better claim.
	for range 3 {
		stopAll(members)
		startAll(members)
	}
	stopAll(members)
	for _, m := range first {
		m.config.FS = backups[m]
	}
	saved := startAll(first)[0].fill(4, 1, 9)
	for _, m := range first {
		m.wantsHoldings(4, saved)
	}
	stopAll(first)
	for _, m := range append(members, first[2]) {
		m.start()
	}
	await.Until(t, "the newcomer's roster", func() bool { return first[0].roster().Version > 1 })
	for _, m := range members {
		m.awaitReady()
		m.wantsHoldings(4, saved)
	}
}
