package alert

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// ruled is a node with rules of its own.
type ruled struct {
	node
	set *rules.Set
}

func (r ruled) Rules() (*rules.Set, api.RulesVersion)        { return r.set, api.RulesVersion{} }
func (r ruled) RulesInForce() (*rules.Set, api.RulesVersion) { return r.Rules() }

func TestAnAlertResolvesUnderTheLabelsThatItFiredWith(t *testing.T) {
	var mu sync.Mutex
	var heard []postableAlert
	var count atomic.Int64
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []postableAlert
		if json.NewDecoder(r.Body).Decode(&alerts) == nil {
			mu.Lock()
			defer mu.Unlock()
			heard = append(heard, alerts...)
			count.Add(1)
		}
	}))
	defer alertmanager.Close()
	c := &cluster{values: map[string][][]byte{}}
	ctx, stop := context.WithCancel(t.Context())
	var nodes sync.WaitGroup
	defer nodes.Wait()
	defer stop()
	// The rule changes as the second node takes over.
	for id, team := range []string{"radio", "core"} {
		a, err := New(Config{Alertmanagers: []string{alertmanager.URL}, Repeat: time.Hour}, prometheus.NewRegistry(), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		r := rules.Rule{Name: "r", Labels: map[string]string{"team": team}, Annotations: map[string]string{"summary": "call " + team}}
		nodes.Go(func() {
			a.Run(ctx, ruled{node{c, id}, &rules.Set{Edges: [][2]string{{"t1", "t2"}}, Rules: []rules.Rule{r}}})
		})
	}
	c.change(0, proven(pair("r", verdict.Violated, 1)))
	await.Until(t, "the alert fires", func() bool { return count.Load() > 0 })
	c.change(1, pair("r", verdict.Clear, 1))
	var first, last postableAlert
	await.Until(t, "it resolves", func() bool {
		mu.Lock()
		defer mu.Unlock()
		i := slices.IndexFunc(heard, func(a postableAlert) bool { return a.EndsAt.Equal(a.StartsAt) })
		first, last = heard[0], heard[max(i, 0)]
		return i >= 0
	})
	if first.Labels["team"] != "radio" || first.Labels["rule"] != "r" || first.Annotations["summary"] != "call radio" || !maps.Equal(first.Labels, last.Labels) {
		t.Errorf("it fired as %+v, and resolved as %+v", first, last)
	}
}
