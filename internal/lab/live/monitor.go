package live

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// monitor follows the cluster's verdicts, as any subscriber could.
type monitor struct {
	cluster *client.Client
	stop    func()
	failed  chan error

	mu     sync.Mutex
	origin int64
	// observer is that of the current run. It goes to done once its verdicts are all in.
	observer *measure.Observer
	done     chan *measure.Observer
}

func follow(ctx context.Context, cluster *client.Client, rule string) *monitor {
	ctx, stop := context.WithCancel(ctx)
	m := &monitor{cluster: cluster, stop: stop, failed: make(chan error, 1), done: make(chan *measure.Observer, 1)}
	go func() {
		m.failed <- cluster.Verdicts(ctx, client.Query{After: api.Now, Follow: true, Rules: []string{rule}, Status: "all"}, m.take)
	}()
	return m
}

func (m *monitor) watch(s *scenario.Scenario, origin int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.origin, m.observer = origin, measure.NewObserver(s, origin)
}

func (m *monitor) take(line []byte) error {
	v, _, err := jsonl.ParseVerdict(line)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err != nil || m.observer == nil || m.observer.Done() || v.Status == verdict.Violated && v.Intervals[0].Incarnation < uint64(m.origin) {
		return err // or it belongs to the end of the previous run
	}
	if m.observer.Take(v); m.observer.Done() {
		m.done <- m.observer
	}
	return nil
}

// conclude waits for the run's last verdicts, and measures it. doubt is how far a
// host's idea of the start may be out.
func (m *monitor) conclude(ctx context.Context, record measure.Record, doubt time.Duration) (measure.Result, error) {
	select {
	case err := <-m.failed:
		return measure.Result{}, fmt.Errorf("following the verdicts: %w", err)
	case <-time.After(patience):
		m.mu.Lock()
		defer m.mu.Unlock()
		return measure.Result{}, fmt.Errorf("%v after a run, the cluster had still not judged %s", patience, m.observer.Laggard())
	case observer := <-m.done:
		known := map[string]time.Duration{}
		var asking error
		result, err := measure.Measure(observer, record, func(tower string) time.Duration {
			if _, ok := known[tower]; !ok && asking == nil {
				known[tower], asking = m.labelError(ctx, tower)
			}
			return known[tower] + doubt
		})
		return result, cmp.Or(err, asking)
	}
}

// labelError is how far the verdicts' times for a tower's states may be wrong in
// this run: the widest bounds that the cluster measured for them. Half would not
// do, as coarse bounds are not corrected by their middle, and the cluster's idea
// of wall time has an error of its own.
func (m *monitor) labelError(ctx context.Context, tower string) (widest time.Duration, err error) {
	query := url.Values{"process": {tower}, "incarnation": {strconv.FormatInt(m.origin, 10)}}
	body, err := m.cluster.Open(ctx, http.MethodGet, "/v1/events?"+query.Encode(), nil)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	var ev event.Event
	for r := jsonl.NewReader(body); ; {
		if err := r.Next(&ev); errors.Is(err, io.EOF) {
			return widest, nil
		} else if err != nil {
			return 0, err
		}
		// The very first state is from before the run, and its start does not count.
		if ev.HasState && (ev.Seq > 1 || ev.Incarnation > uint64(m.origin)) {
			widest = max(widest, time.Duration(ev.Measured.Bounds[0].Width()))
		}
	}
}
