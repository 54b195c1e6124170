package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/testbed/bench"
)

// drainWithin is how long the consumer gets for the last records, as skewmon does.
const drainWithin = 10 * time.Second

type settings struct {
	Towers        int           `json:"towers" default:"600" help:"Number of towers."`
	Rate          int           `json:"rate" default:"2000" help:"Intervals a second at each tower."`
	Bytes         int           `json:"bytes" default:"9" help:"Size of an interval."`
	PerConnection int           `json:"per_connection" default:"1" help:"Towers that share a connection, and without --subjects a message."`
	Subjects      bool          `json:"subjects" help:"Each tower has its own messages and subject."`
	Cores         int           `json:"cores_per_node" default:"2" help:"Cores for each node."`
	Streams       int           `json:"streams" default:"1" help:"Streams. With several, each publisher dials its stream's leader."`
	Mode          string        `json:"mode" default:"plain" enum:"plain,fast,atomic" help:"Publish with an acknowledgement each, or in fast or atomic batches."`
	Flush         time.Duration `json:"flush_ns" default:"10ms" help:"Time between a connection's messages."`
	Aligned       bool          `json:"aligned" help:"All connections flush at the same moments."`
	Window        int           `json:"window" help:"In plain mode, the most unacknowledged messages on a connection. 0 is no limit."`
	Flow          uint16        `json:"flow" default:"10" help:"In fast mode, the messages to an acknowledgement."`
	Republish     bool          `json:"republish" help:"Have the streams republish what they have saved, in place of a consumer."`
	Env           []string      `json:"env" default:"GOGC=400,GOMAXPROCS=4" help:"The servers' environment."`
	Sync          string        `json:"sync" default:"always" help:"The servers' sync_interval."`
	Kill          bool          `json:"kill" help:"Kill the first stream's leader a fifth of the way in, and time the stall."`
	Cluster       []string      `json:"-" placeholder:"HOST:PORT" help:"Use these three servers, which 'serve' runs, and start none. --cores, --env and --sync then have no effect."`
	Duration      time.Duration `json:"-" default:"60s" help:"The measured time."`
	Warmup        time.Duration `json:"-" default:"3s" help:"Time under load before that."`
}

type result struct {
	IntervalsPerSecond float64 `json:"intervals_per_second"`
	P50                float64 `json:"p50_ms"`
	P99                float64 `json:"p99_ms"`
	Max                float64 `json:"max_ms"`
	// Undelivered records had not reached the consumer 10 s after the load ended.
	// They count as that late.
	Undelivered int64 `json:"undelivered"`
	// Stall is the longest time in which the first stream acknowledged nothing.
	Stall       float64   `json:"stall_ms"`
	PeakRSS     float64   `json:"peak_rss_mb"`
	NodeCores   []float64 `json:"node_cpu_cores"`
	Seconds     float64   `json:"seconds"`
	CoresShared bool      `json:"cores_shared"`
	// Failures say why the figures do not count.
	Failures []string `json:"failures,omitempty"`
	settings
}

// Run prints the result as a line of JSON.
func (s *settings) Run(ctx context.Context) error {
	r, err := measure(ctx, *s)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(r)
}

func measure(ctx context.Context, s settings) (*result, error) {
	if min(s.Towers, s.Rate, s.Bytes, s.PerConnection, s.Cores, s.Streams, int(s.Flow)) < 1 || s.Flush <= 0 || s.Duration <= 0 {
		return nil, errors.New("counts and times must be positive")
	}
	if s.Kill && (s.Mode != "plain" || s.Window > 0) {
		return nil, errors.New("--kill needs plain mode with no window, whose publishers never wait for a lost acknowledgement")
	}
	own := nodeCount
	if len(s.Cluster) > 0 {
		if len(s.Cluster) != nodeCount || s.Kill {
			return nil, errors.New("--cluster needs three addresses, and cannot --kill")
		}
		own, s.Cores, s.Env, s.Sync = 0, 0, nil, ""
	}
	cores, err := bench.DivideCores(own, s.Cores)
	if err != nil {
		return nil, err
	}
	c, err := startCluster(ctx, s, cores.Nodes)
	defer c.close()
	if err != nil {
		return nil, err
	}
	l, err := newLoad(ctx, s, c)
	if err != nil {
		return nil, err
	}
	r := &result{settings: s, Seconds: s.Duration.Seconds(), CoresShared: cores.Shared}
	return r, l.run(ctx, c, r)
}

func (l *load) run(ctx context.Context, c *cluster, r *result) error {
	var publishing sync.WaitGroup
	failures := make([]error, len(l.publishers))
	l.begin(time.Now())
	for i, p := range l.publishers {
		publishing.Go(func() { failures[i] = p.run(ctx) })
	}
	ctxtime.Sleep(ctx, l.Warmup)
	meter := bench.MeterProcesses(ctx, c.processes)
	if l.Kill {
		time.Sleep(l.Duration / 5)
		c.processes[c.leaders[0]].Kill()
	}
	publishing.Wait()
	r.NodeCores, r.PeakRSS = meter.Stop(ctx)
	if err := cmp.Or(failures...); err != nil {
		// Overloaded servers abandon batches.
		r.Failures = []string{"publishing: " + err.Error()}
	}
	// A killed node takes its consumer with it, so there is nothing to wait for.
	for deadline := time.Now().Add(drainWithin); !l.Kill && r.Failures == nil && l.undelivered() > 0 && time.Now().Before(deadline); {
		time.Sleep(l.Flush)
	}
	l.report(r)
	return ctx.Err()
}
