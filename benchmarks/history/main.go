// Command history loads a cluster with towers, and compares its report of that time with the true clock.
// The cluster needs the rules from `skewmon bench --write-rules`. The script `run` beside it does all that.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// A change is its true time since the start, and its channel in the lowest bits.
const channelBits = 8

func main() {
	cluster := flag.String("cluster", "", "the nodes' addresses")
	count := flag.Int("towers", 600, "the number of towers")
	duration := flag.Duration("duration", 20*time.Second, "how long they run")
	flag.Parse()
	if err := run(context.Background(), strings.Split(*cluster, ","), topology.Hexagonal(*count), *duration); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, nodes []string, graph topology.Graph, duration time.Duration) error {
	config, start := towers.Tidewell(graph), towers.Now()
	config.Addrs, config.Seed, config.Record = nodes, rand.Uint64(), true
	fleet, err := towers.Start(ctx, config)
	if err != nil {
		return err
	}
	period, changes := past.Between(towers.Now()+1e9, towers.Now()+int64(duration)-1e9), make([][]int64, len(graph.Names))
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		for _, record := range fleet.Drain() {
			for _, c := range record.Changes {
				changes[c.Tower] = append(changes[c.Tower], (c.At-start)<<channelBits|int64(c.Channel))
			}
		}
	}
	if err := fleet.Close(); err != nil {
		return err
	}
	return compare(ctx, client.New(nodes, secure.Client{}), period, func(a, b string) int64 {
		return shared(changes[slices.Index(graph.Names, a)], changes[slices.Index(graph.Names, b)], past.Between(period.From-start, period.To-start))
	})
}

// shared is how long two towers were on one channel.
func shared(a, b []int64, within past.Period) (ns int64) {
	for len(a) > 1 && len(b) > 1 {
		if a[1] > b[1] {
			a, b = b, a
		}
		if (a[0]^b[0])%(1<<channelBits) == 0 {
			ns += past.Between(max(a[0], b[0])>>channelBits, a[1]>>channelBits).Clip(within).Length()
		}
		a = a[1:]
	}
	return ns
}

func compare(ctx context.Context, cluster *client.Client, period past.Period, truthOf func(a, b string) int64) error {
	var truth, best, least, most, uncertain, worst float64
	pairs, outside, q := 0, 0, url.Values{}
	client.SetPeriod(q, period)
	err := cluster.Lines(ctx, "/v1/report", q, func(text []byte) error {
		if jsonl.IsNote(text) {
			return fmt.Errorf("the report has the note %s", text)
		}
		var line struct {
			Processes []string
			Best      float64 `json:"violated_ns"`
			Least     float64 `json:"violated_least_ns"`
			Most      float64 `json:"violated_most_ns"`
			Uncertain float64 `json:"uncertain_ns"`
		}
		if err := json.Unmarshal(text, &line); err != nil {
			return err
		}
		ns := float64(truthOf(line.Processes[0], line.Processes[1]))
		truth, best, least, most, uncertain = truth+ns, best+line.Best, least+line.Least, most+line.Most, uncertain+line.Uncertain
		pairs, worst = pairs+1, max(worst, math.Abs(line.Best-ns)/max(ns, 1))
		if ns < line.Least || ns > line.Most {
			outside++
		}
		return nil
	})
	fmt.Printf("truly violated for %.3f s; reported %+.3f%%, from %+.1f%% to %+.1f%%, with %.3f s uncertain\n", truth/1e9, 100*(best/truth-1), 100*(least/truth-1), 100*(most/truth-1), uncertain/1e9)
	fmt.Printf("of %d pairs the worst is out by %.2f%%, and %d lie outside their bounds\n", pairs, 100*worst, outside)
	return err
}
