package bench

import (
	"context"
	"time"

	dto "github.com/prometheus/client_model/go"
)

// counters are the nodes' own totals at one moment. Only the first host reads them.
type counters struct {
	at     time.Time
	stages stageTotals
	// applied holds each shard's events, by its most advanced replica.
	applied map[string]float64
	// flushInterval is the longest that a node asks for, in milliseconds.
	flushInterval float64
}

func (n *nodes) count(ctx context.Context) counters {
	c := counters{at: time.Now(), stages: stageTotals{}, applied: map[string]float64{}}
	for node := 0; n.plan.Host == 0 && node < len(n.addresses); node++ {
		families, _ := n.scrape(ctx, node) // A node that does not answer is left out.
		for _, m := range families["skewmon_stage_seconds"].GetMetric() {
			c.stages.add(m)
		}
		for _, m := range families["skewmon_sdk_flush_interval_seconds"].GetMetric() {
			c.flushInterval = max(c.flushInterval, round(1000*m.GetGauge().GetValue(), 0))
		}
		for _, m := range families["skewmon_shard_events_total"].GetMetric() {
			shard := label(m, "shard")
			c.applied[shard] = max(c.applied[shard], m.GetCounter().GetValue())
		}
	}
	return c
}

// appliedSince returns the events a second.
func (c counters) appliedSince(earlier counters) (events float64) {
	for shard, count := range c.applied {
		events += count - earlier.applied[shard]
	}
	return round(share(events, c.at.Sub(earlier.at).Seconds()), 0)
}

func label(m *dto.Metric, name string) string {
	for _, pair := range m.GetLabel() {
		if pair.GetName() == name {
			return pair.GetValue()
		}
	}
	return ""
}
