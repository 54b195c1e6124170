package alert

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
)

type stuckDisk struct{ troubled }

func (n stuckDisk) WriteReports([]byte) error {
	<-n.well
	return nil
}

func TestAStuckDiskStopsNoRepeat(t *testing.T) {
	t.Parallel()
	p, n := newPager(t, takeAll), stuckDisk{troubled{node{&cluster{leader: -1}, 0}, make(chan struct{})}}
	defer close(n.well)
	run(t, Config{Webhooks: []string{p.url}, Repeat: time.Second, TroubleFor: time.Millisecond}, n)
	await.Until(t, "a repeat", func() bool { return len(p.statuses()) > 1 })
}

func TestANewURLResolvesTheTroublesOfAllThatItReplaces(t *testing.T) {
	t.Parallel()
	p := newPager(t, takeAll)
	n := withDisk{troubled{node{&cluster{leader: -1}, 0}, make(chan struct{})}, new([]byte)}
	config := Config{Webhooks: []string{p.url + "/a", p.url + "/b"}, Repeat: time.Hour, TroubleFor: time.Millisecond}
	stop := run(t, config, n)
	await.Until(t, "the alerts", func() bool { return len(p.statuses()) == 2 })
	stop()
	close(n.well)
	config.Webhooks = []string{p.url + "/c"}
	fired := p.episodes()
	run(t, config, n)
	awaitResolved(t, p, fired[0].ID, fired[1].ID)
}

func TestNewURLsResolveWhatEitherOldOneHadOpen(t *testing.T) {
	t.Parallel()
	p, c := newPager(t, takeAll), &cluster{values: map[string][][]byte{}, rules: twoEdges}
	config := Config{Webhooks: []string{p.url + "/a", p.url + "/b"}, Repeat: time.Hour}
	old, _ := config.receivers()
	for _, r := range old {
		open := &episode{Episode: Episode{ID: r.key(), Kind: Violated, Rule: "r", Status: firing}, Announced: true}
		state, _ := json.Marshal(savedState{Version: stateVersion, Episodes: []savedEpisode{{State: open}}})
		c.values[r.key()] = [][]byte{state}
	}
	c.values[old[0].hostKey()] = [][]byte{[]byte(old[0].key() + " " + old[1].key())}
	config.Webhooks = []string{p.url + "/c", p.url + "/d"}
	run(t, config, node{c, 0})
	awaitResolved(t, p, old[0].key(), old[1].key())
}

func awaitResolved(t *testing.T, p *pager, ids ...string) {
	t.Helper()
	for _, id := range ids {
		await.Until(t, "the end of "+id, func() bool {
			return slices.ContainsFunc(p.episodes(), func(e Episode) bool { return e.ID == id && e.Status == resolved })
		})
	}
}
