//go:build ignore

// Command ingestion measures what SDK connections cost a node, and how tight
// their clock bounds are, with no log and no detector. It needs Linux's taskset.
//
//	go run experiments/ingestion/main.go -processes 600
//
// Every clock is the machine's own, so every bound must hold zero.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/ingest"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/sdk"
)

var (
	processes = flag.Int("processes", 600, "number of processes")
	sharing   = flag.Int("sharing", 1, "processes on each connection")
	rate      = flag.Int("rate", 2000, "changes a second at each process")
	heartbeat = flag.Duration("heartbeat", 0, "heartbeat interval")
	duration  = flag.Duration("duration", 8*time.Second, "measured time")
	firstCore = flag.Int("core", 10, "the first of the nodes' six cores")
	port      = flag.Int("port", 9310, "the first of the nodes' six ports")
	busy      = flag.Bool("busy", false, "keep one of each node's cores busy, as the detector does")
	profile   = flag.String("profile", "", "file for the first node's CPU profile")
	node      = flag.Int("node", -1, "run as this node")
)

const warmup = 3 * time.Second

func addresses(from int) (list []string) {
	for i := range 3 {
		list = append(list, fmt.Sprint("127.0.0.1:", from+i))
	}
	return list
}

func check[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	if flag.Parse(); *node >= 0 {
		serve()
		return
	}
	for i := range 3 {
		cores := fmt.Sprintf("%d,%d", *firstCore+2*i, *firstCore+2*i+1)
		cmd := exec.Command("taskset", append([]string{"-c", cores, os.Args[0], fmt.Sprint("-node=", i)}, os.Args[1:]...)...)
		cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
		check(0, cmd.Start())
		defer cmd.Wait()
	}
	time.Sleep(300 * time.Millisecond)
	var all []*sdk.Process
	for len(all) < *processes {
		client := check(sdk.Dial(addresses(*port), sdk.WithHeartbeat(*heartbeat)))
		for range *sharing {
			all = append(all, check(client.Process(fmt.Sprint("tower-", len(all)))))
		}
	}
	for w := range 4 {
		go drive(all[w*len(all)/4 : (w+1)*len(all)/4])
	}
	time.Sleep(warmup)
	before := cpu()
	time.Sleep(*duration - time.Second)
	fmt.Printf("clients: %.2f cores\n", (cpu()-before).Seconds()/(*duration-time.Second).Seconds())
}

func drive(some []*sdk.Process) {
	for began, n := time.Now(), 0; ; time.Sleep(200 * time.Microsecond) {
		for due := len(some) + int(time.Since(began).Seconds()*float64(*rate*len(some))); n < due; n++ {
			_ = some[n%len(some)].Set(sdk.Int("channel", int64(n&63)))
		}
	}
}

func cpu() time.Duration {
	var u syscall.Rusage
	check(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// sink acknowledges what it holds every two milliseconds.
type sink struct {
	mu   sync.Mutex
	held []held
	// Bounds against the node's own clock, and against the others'.
	own, remote        *hdrhistogram.Histogram
	middles            *hdrhistogram.Histogram
	excluded, measured int
}

type held struct {
	ingest.Receipt
	last uint64
}

func (s *sink) Status() ingest.Status {
	return ingest.Status{Ready: true, Epsilon: 5 * time.Millisecond}
}

func (s *sink) Submit(f *event.Frame, _ time.Duration, r ingest.Receipt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = append(s.held, held{r, f.Seq + uint64(f.Count) - 1})
	for i, b := range f.Measured.Bounds[:f.Measured.N] {
		if i == *node {
			_ = s.own.RecordValue(b.Width() / 1000)
		} else {
			_ = s.remote.RecordValue(b.Width() / 1000)
		}
		_ = s.middles.RecordValue(max(b.Mid(), -b.Mid()) / 1000)
		if s.measured++; b.Lo > 0 || b.Hi < 0 {
			s.excluded++
		}
	}
}

func (s *sink) acknowledge() {
	var batch []held
	for range time.Tick(2 * time.Millisecond) {
		s.mu.Lock()
		batch, s.held = s.held, batch[:0]
		s.mu.Unlock()
		for _, h := range batch {
			h.Done(h.last, wire.Outcome{})
		}
	}
}

func listen(addr string, serve func(net.Conn)) {
	for listener := check(net.Listen("tcp", addr)); ; {
		go serve(check(listener.Accept()))
	}
}

func serve() {
	probes := addresses(*port + 3)
	clock := refclock.New(refclock.Config{Self: probes[*node], Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	clock.SetReferences(probes)
	s := &sink{own: hdrhistogram.New(1, 1e8, 2), remote: hdrhistogram.New(1, 1e8, 2), middles: hdrhistogram.New(1, 1e8, 2)}
	server := ingest.New(ingest.Config{Sink: s, Clock: clock})
	go clock.Run(context.Background())
	go server.Run(context.Background())
	go s.acknowledge()
	go listen(probes[*node], clock.ServeProbes)
	go listen(addresses(*port)[*node], func(conn net.Conn) { server.ServeConn(socktime.Wrap(conn)) })
	if *busy {
		go func() {
			for spin := new(atomic.Int64); ; {
				spin.Add(1)
			}
		}()
	}

	time.Sleep(warmup)
	s.mu.Lock()
	s.own.Reset()
	s.remote.Reset()
	s.middles.Reset()
	s.mu.Unlock()
	if *profile != "" && *node == 0 {
		check(0, pprof.StartCPUProfile(check(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	before, first := cpu(), server.Stats()
	time.Sleep(*duration)
	cores, last, seconds := (cpu()-before).Seconds()/duration.Seconds(), server.Stats(), uint64(duration.Seconds())
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Printf("node %d: %.2f cores, flush %v, %d frames/s, %d replies/s; width %s own, %s remote; middle off by %s; %d of %d exclude zero\n",
		*node, cores, last.FlushEvery, (last.Frames-first.Frames)/seconds, (last.Replies-first.Replies)/seconds,
		percentiles(s.own), percentiles(s.remote), percentiles(s.middles), s.excluded, s.measured)
}

func percentiles(h *hdrhistogram.Histogram) string {
	var list []string
	for _, p := range []float64{50, 99, 99.9} {
		list = append(list, fmt.Sprint(h.ValueAtPercentile(p)))
	}
	return strings.Join(list, "/") + " us"
}
