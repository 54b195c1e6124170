package alert

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestTwoURLsThatChangeTogetherLoseNoEpisode(t *testing.T) {
	for _, down := range []string{"/a", "/b"} {
		t.Run(down, func(t *testing.T) {
			t.Parallel()
			var heard [2]atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if i := slices.Index([]string{"/c", "/d"}, r.URL.Path); i >= 0 {
					heard[i].Store(true)
				} else if r.URL.Path == down {
					w.WriteHeader(http.StatusBadGateway)
				}
			}))
			t.Cleanup(server.Close)
			c := &cluster{values: map[string][][]byte{}, rules: twoEdges}
			c.change(0, pair("r", verdict.Violated, 1), pair("r", verdict.Clear, 1))
			config := Config{Webhooks: []string{server.URL + "/a", server.URL + "/b"}, Repeat: time.Hour}
			receivers, _ := config.receivers()
			stop := run(t, config, node{c, 0})
			await.Until(t, "one has had the episode, and the other is owed it", func() bool {
				a, _ := node{c, 0}.Get(receivers[0].key())
				b, _ := node{c, 0}.Get(receivers[1].key())
				both := string(a) + string(b)
				return strings.Contains(both, "Finals") && strings.Contains(both, firing)
			})
			stop()
			// Either may be the one that was down.
			config.Webhooks = []string{server.URL + "/c", server.URL + "/d"}
			run(t, config, node{c, 0})
			await.Until(t, "both hear of it", func() bool { return heard[0].Load() && heard[1].Load() })
		})
	}
}

// withDisk keeps its notes across a restart.
type withDisk struct {
	troubled
	notes *[]byte
}

func (n withDisk) ReadReports() ([]byte, error) { return *n.notes, nil }

func (n withDisk) WriteReports(notes []byte) error {
	*n.notes = notes
	return nil
}

func (node) ReadReports() ([]byte, error) { return nil, nil }
func (node) WriteReports([]byte) error    { return nil }

func TestATroubleThatARestartEndsIsResolved(t *testing.T) {
	t.Parallel()
	p := newPager(t, takeAll)
	n := withDisk{troubled{node{&cluster{leader: -1}, 0}, make(chan struct{})}, new([]byte)}
	config := Config{Webhooks: []string{p.url}, Repeat: time.Hour, TroubleFor: time.Millisecond}
	stop := run(t, config, n)
	await.Until(t, "the alert", func() bool { return len(p.statuses()) == 1 })
	stop()
	close(n.well)
	run(t, config, n)
	await.Until(t, "its end", func() bool { return len(p.statuses()) == 2 })
	if e := p.episodes(); e[1].ID != e[0].ID || e[1].Status != resolved {
		t.Errorf("the receiver got %+v", e)
	}
}
