//go:build unix

// Blackbox checks a skewmon binary from outside, as a second opinion beside
// `skewmon verify`. It uses only the public SDK, HTTP and the command line.
//
// It starts three nodes, breaks them in turn under uneven traffic, records what
// every client sent and was told, and checks that record against the promises.
// Meanwhile it asks about the past, takes a backup and, with -from or -to, upgrades the nodes.
//
//	go build ./cmd/skewmon && go run ./test/blackbox -binary ./skewmon -seed 1
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"
)

var (
	binary   = flag.String("binary", "skewmon", "the program to check")
	from     = flag.String("from", "", "an earlier release to begin on, for one round of faults; see the script from-release")
	to       = flag.String("to", "", "a program with another judge, to upgrade to node by node after one round of faults")
	port     = flag.Int("port", 0, "the first of seven ports for the nodes, or 0 for any that are free")
	seed     = flag.Uint64("seed", 1, "draws the faults and the traffic")
	duration = flag.Duration("duration", time.Minute, "how long new faults are begun for")
	shards   = flag.Int("shards", 1, "the cluster's shards")
	rate     = flag.Float64("rate", 1500, "changes a second at the busiest tower, outside bursts")
	silence  = flag.Duration("silence", time.Hour, "max_silence; if it is under 10 s, towers that end sometimes stay away for longer")
	unlike   = flag.Bool("unlike", false, "give the nodes 1, 2 and 4 cores, which must change no verdict; one core needs a -rate of about 500")
)

// impatient reports whether the cluster will give up on towers.
func impatient() bool { return *silence < 10*time.Second }

var began = time.Now()

// now is true time: the machine's monotonic clock, in Unix nanoseconds.
func now() int64 { return began.UnixNano() + int64(time.Since(began)) }

func random(stream int) *rand.Rand { return rand.New(rand.NewPCG(*seed, uint64(stream))) }

// await reports whether a channel was closed while the context lasted.
func await(ctx context.Context, closed <-chan struct{}) bool {
	select {
	case <-closed:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// tally counts what was seen and what was broken.
var tally = struct {
	sync.Mutex
	counts map[string]int
	broken bool
}{counts: map[string]int{}}

func count(what string, n int) int {
	tally.Lock()
	defer tally.Unlock()
	tally.counts[what] += n
	return tally.counts[what]
}

// fail records a broken promise, and prints the first few of each kind.
func fail(promise string, details ...any) {
	if count("BROKEN: "+promise, 1) <= 3 {
		log.Printf("BROKEN: %s: %.1500s", promise, fmt.Sprintln(details...))
	}
	tally.Lock()
	defer tally.Unlock()
	tally.broken = true
}

func main() {
	flag.Parse()
	dir, err := os.MkdirTemp("", "blackbox")
	if err != nil {
		log.Fatal(err)
	}
	if err := run(dir); err != nil {
		fail("the run did not finish", err)
	}
	for _, what := range slices.Sorted(maps.Keys(tally.counts)) {
		fmt.Printf("%9d  %s\n", tally.counts[what], what)
	}
	if tally.broken {
		log.Fatalf("seed %d broke a promise; its files are in %s", *seed, dir)
	}
	os.RemoveAll(dir)
	log.Printf("seed %d: every promise held", *seed)
}

func run(dir string) error {
	f := newFleet()
	c, err := newCluster(dir, cmp.Or(*from, *binary), 3, f.rulesFile(0, *from == ""))
	if err != nil {
		return err
	}
	defer c.close()
	if err := c.start(0, 1, 2); err != nil {
		return err
	}
	if *from == "" {
		close(c.modern)
	}
	reading, stopReading := context.WithCancel(context.Background())
	defer stopReading()
	sending, stopSending := context.WithCancel(reading)
	defer stopSending()

	var senders, readers sync.WaitGroup
	var followed []timedLine
	readers.Go(func() { followed = follow(reading, c) })
	for _, t := range f.towers {
		senders.Go(func() { t.run(sending, c) })
	}
	for node := range c.addrs {
		senders.Go(func() { probe(sending, c.addrs[node], f.byName["h-0"]) })
	}
	senders.Go(func() { f.keepChanging(sending, c) })
	readers.Go(func() { f.keepAsking(sending, c) })
	readers.Go(func() { f.backUp(sending, c) })
	if err := c.torment(f.rulesFile(0, true)); err != nil {
		return err
	}
	past := span{began.UnixNano(), now() - int64(time.Second)}
	stopSending()
	senders.Wait()
	time.Sleep(10 * time.Second) // all that P3 allows
	stopReading()
	readers.Wait()
	log.Println("asking about the past")
	if err := f.askAfterwards(c, past); err != nil {
		return err
	}
	log.Println("checking")
	return check(c, f, followed, past)
}
