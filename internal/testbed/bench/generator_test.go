package bench

import (
	"context"
	"flag"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/hugepage"
	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/ingest"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/testbed/bench/network"
	"github.com/skewmon/skewmon/internal/testbed/bench/referee"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

var peakTowers = flag.Int("towers", 7500, "towers for BenchmarkGenerator")

// discard acknowledges every frame, and keeps none.
type discard struct{}

func (discard) Submit(f *event.Frame, _ time.Duration, r ingest.Receipt) {
	r.Done(f.Seq+uint64(f.Count)-1, wire.Outcome{Code: wire.Saved})
}

func (discard) Status() ingest.Status { return ingest.Status{Ready: true, Epsilon: towers.Epsilon} }

// Wish asks for the flush interval that nodes choose near their peak. An idle sink's would make six times the frames.
func (discard) Wish(time.Duration) time.Duration { return 30 * time.Millisecond }

func startDiscarding(b *testing.B) (address string) {
	listener, err := net.Listen("tcp", local.Loopback(0))
	if err != nil {
		b.Fatal(err)
	}
	server := ingest.New(ingest.Config{Sink: discard{}, Clock: refclock.New(refclock.Config{})})
	go server.Run(b.Context())
	go transport.Serve(b.Context(), listener, func(c net.Conn) bool {
		server.ServeConn(socktime.Wrap(c))
		return false
	})
	return listener.Addr().String()
}

// BenchmarkGenerator shows what load the towers and the referee can offer when no monitor holds them back.
func BenchmarkGenerator(b *testing.B) {
	hugepage.Prefer(1<<31 - 1)
	p, err := newPlan(Options{Profile: "peak", Rule: "channel", Seed: 1, Towers: *peakTowers, Log: io.Discard})
	if err != nil {
		b.Fatal(err)
	}
	p.network = network.New(network.Config{})
	// No verdict will come, so none is awaited for long.
	judging, config := p.refereeConfig(), p.load
	judging.Patience = 100 * time.Millisecond
	r := &run{plan: p, referee: referee.New(judging), lags: referee.NewDelays()}
	config.Addrs = []string{startDiscarding(b)}
	config.Workers, config.Spin = p.workers()
	if r.fleet, err = towers.Start(b.Context(), config); err != nil {
		b.Fatal(err)
	}
	defer r.fleet.Close()
	ctx, fail := context.WithCancelCause(b.Context())
	r.fail = fail
	r.background.Go(func() { r.rounds(ctx) })
	defer r.background.Wait()
	defer fail(nil)

	time.Sleep(8 * time.Second)
	r.judged(func(*referee.Referee) { r.measuring = true })
	own, before := startMeter(ctx, time.Hour, []probe{processProbe(os.Getpid)}), r.fleet.Stats()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	cores, _ := own.Stop(ctx)
	b.ReportMetric(float64(r.fleet.Stats().Changes-before.Changes)/b.Elapsed().Seconds(), "changes/s")
	b.ReportMetric(cores[0], "cores")
	r.judged(func(*referee.Referee) { b.ReportMetric(r.lags.Millis(99), "lag-p99-ms") })
}
