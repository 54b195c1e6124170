package node

import (
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/skewmon/skewmon/internal/base/build"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/node/tenancy"
	"github.com/skewmon/skewmon/internal/ingest"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// readouts collects the node's gauges and counters at each scrape.
type readouts struct {
	n   *Node
	sdk *ingest.Server
}

func (n *Node) metrics(sdk *ingest.Server) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(readouts{n, sdk}, n.stages, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// Describe sends nothing, because shards, peers and rules come and go.
func (readouts) Describe(chan<- *prometheus.Desc) {}

// scrape writes metrics that share some labels.
type scrape struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

// put writes a counter if the name ends in _total, and otherwise a gauge.
func put[N ~int | ~int64 | ~uint64 | ~float64](s scrape, name, help string, value N) {
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	if metric, err := prometheus.NewConstMetric(prometheus.NewDesc("skewmon_"+name, help, nil, s.labels), kind, float64(value)); err == nil {
		s.out <- metric
	}
}

func oneIf(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

func (r readouts) Collect(out chan<- prometheus.Metric) {
	v, s := r.n.view.Load(), scrape{out: out}
	put(s, "ready", "1 while the node has caught up and can save events.", oneIf(r.n.Ready() == nil))
	put(scrape{out, prometheus.Labels{"version": build.Version()}}, "build_info", "Always 1. Its label is the program's version.", 1)
	put(s, "rules_version", "Newest version of the rules, which may be pending.", v.rules.Version)
	put(s, "roster_version", "Version of the list of members.", v.rosterVersion())
	put(s, "history_bytes", "Size of all the node's history. What two shards have from before a split counts once.", tenancy.Histories(v.roster, v.tenantsBeside(-1)).Stored())
	put(s, "budget_bytes", "How much decided history all the node's shards may keep.", r.n.budget(v))
	put(s, "aside_bytes", "Size of the shard-N.aside-* folders, which only an operator deletes.", r.n.volume.Aside())
	collectSDK(s, r.sdk.Stats())
	for _, p := range v.peers {
		s, link := scrape{out, prometheus.Labels{"peer": p.address}}, p.link.State()
		put(s, "peer_up", "1 while the link to the peer is connected.", oneIf(link.Up))
		put(s, "peer_queue_bytes", "Bytes that wait to be sent to the peer.", link.Queued)
		put(s, "peer_dropped_total", "Messages to the peer that were dropped, and left to Raft to resend.", link.Dropped)
	}
	put(s, "time_ahead_seconds", "The cluster's time minus the nodes' wall clocks, or 0 within 100 ms.", r.n.clock.Ahead().Seconds())
	for _, reference := range r.n.clock.Peers() {
		s := scrape{out, prometheus.Labels{"peer": reference.Address}}
		put(s, "reference_usable", "1 while the reference node's clock can bound others.", oneIf(reference.Usable))
		put(s, "reference_width_seconds", "Width of the bounds on the reference node's clock.", reference.Width.Seconds())
		put(s, "reference_wall_offset_seconds", "The reference node's wall clock minus the cluster's.", reference.WallOffset.Seconds())
	}
	for _, h := range v.held {
		if h != nil {
			h.collect(scrape{out, prometheus.Labels{"shard": strconv.Itoa(h.shard)}})
		}
	}
}

func collectSDK(s scrape, stats ingest.Stats) {
	put(s, "sdk_connections", "Open SDK connections.", stats.Connections)
	put(s, "sdk_flush_interval_seconds", "How often SDK clients are asked to flush.", stats.FlushEvery.Seconds())
	put(s, "sdk_batches_total", "Batches read from SDK clients.", stats.Batches)
	put(s, "sdk_frames_total", "Frames read from SDK clients.", stats.Frames)
	put(s, "sdk_events_total", "Events read from SDK clients.", stats.Events)
	put(s, "sdk_replies_total", "Replies written to SDK clients.", stats.Replies)
	put(s, "sdk_refused_frames_total", "Frames from SDK clients that were refused.", stats.Refusals)
	put(s, "sdk_losses_total", "Times that an SDK client had been acknowledged for events which the cluster lacks.", stats.Losses)
	put(s, "sdk_rejected_connections_total", "SDK connections that were turned away.", stats.Rejections)
	put(s, "sdk_unmeasured_frames_total", "Frames without clock bounds.", stats.Unmeasured)
	put(s, "sdk_coarse_frames_total", "Frames with clock bounds wider than half of epsilon.", stats.Coarse)
}

func (h *held) collect(s scrape) {
	raft, usage := h.Replica.Status(), h.Machine.Usage()
	queued, rewinds := h.Queue()
	late, _ := h.late.Behind(socktime.Now())
	put(s, "shard_ready", "1 while the replica has caught up and is in touch with a quorum.", oneIf(h.Ready()))
	put(s, "shard_leader", "1 while the replica leads.", oneIf(h.Leads()))
	put(s, "shard_rules_version", "Version of the rules that the replica has applied.", h.Machine.Rules().Version)
	put(s, "shard_elections_total", "Leaders that the replica has seen.", raft.Elections)
	put(s, "shard_repairs_total", "Times that the replica repaired damaged files, or a state that differed from the others'.", raft.Repairs)
	put(s, "shard_commit_index", "Newest entry known to be committed.", raft.Commit)
	put(s, "shard_applied_index", "Newest entry applied.", raft.Applied)
	put(s, "shard_late_bytes", "Bytes of late frames that wait for their turn.", h.late.Bytes())
	put(s, "shard_late_seconds", "Age of the oldest of those frames.", late.Age.Seconds())
	put(s, "shard_outbox_bytes", "Bytes of frames that wait for an answer.", queued)
	put(s, "shard_outbox_rewinds_total", "Times that unanswered frames were proposed again.", rewinds)
	put(s, "shard_backlog_bytes", "Bytes of entries that are not yet applied.", raft.BacklogBytes)
	put(s, "shard_refused_entries_total", "Entries that the log refused for lack of room.", raft.Refused)
	put(s, "shard_judge_lag_seconds", "How long the oldest saved entry has waited for the judge.", h.JudgeLag().Seconds())
	put(s, "shard_detector_backlog", "1 while the detector has work left over.", oneIf(h.Machine.Backlog()))
	put(s, "shard_export_queue_bytes", "Bytes of frames that wait to be copied to other shards.", h.exporter.Queued())
	put(s, "shard_answers_total", "Questions about other shards' relays that the replica has had answered.", h.importer.Answered())
	put(s, "shard_log_bytes", "Size of the write-ahead log on disk.", raft.LogBytes)
	put(s, "shard_history_bytes", "Size of the history.", usage.Bytes)
	put(s, "shard_budget_bytes", "The most decided history that the shard may keep. Its node's other shards use the same budget.", usage.Budget)
	put(s, "shard_limit_bytes", "How far its history may grow before events are refused.", usage.Limit)
	put(s, "shard_history_seconds", "How far back the history reaches.", usage.Age.Seconds())
	put(s, "shard_events_total", "Events saved, with those copied from other shards.", usage.Events)
	// A replica that is replaying counts from an old checkpoint, which would look like a reset.
	// One that has yet to part from its parent has that shard's counts.
	if h.Serving() && h.Machine.Descent().Shard == h.shard {
		h.collectVerdicts(s)
		h.collectRules(s)
	}
}

// verdictSeries is the labels of one count of verdicts.
type verdictSeries struct{ rule, status, certainty, reason string }

// collectVerdicts starts every series of a rule at zero, since Prometheus sees no
// increase in a series that first appears at one.
func (h *held) collectVerdicts(s scrape) {
	counts := map[verdictSeries]uint64{}
	add := func(rule string, status verdict.Status, proven bool, reason verdict.Reason, n uint64) {
		series := verdictSeries{rule: rule, status: status.String(), reason: reason.String()}
		if status == verdict.Violated {
			series.certainty = jsonl.Certainty(proven)
		}
		counts[series] += n
	}
	add(verdict.Anything, verdict.Uncertain, false, verdict.Gap, 0)
	if set := h.Machine.Rules().Set; set != nil {
		for _, rule := range set.Rules {
			add(rule.Name, verdict.Clear, false, verdict.None, 0)
			add(rule.Name, verdict.Violated, false, verdict.None, 0)
			add(rule.Name, verdict.Violated, true, verdict.None, 0)
			for reason := verdict.Skew; reason <= verdict.Relay; reason++ {
				add(rule.Name, verdict.Uncertain, false, reason, 0)
			}
		}
	}
	for _, count := range h.Machine.Verdicts().Counts() {
		add(count.Rule, count.Status, count.Proven, count.Reason, count.N)
	}
	for series, n := range counts {
		labels := prometheus.Labels{
			"shard": s.labels["shard"], "rule": series.rule, "status": series.status, "certainty": series.certainty, "reason": series.reason,
		}
		put(scrape{s.out, labels}, "verdicts_total", "Verdicts decided.", n)
	}
}
