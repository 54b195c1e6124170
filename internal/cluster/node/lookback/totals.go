package lookback

import (
	"cmp"
	"context"
	"slices"

	"github.com/skewmon/skewmon/internal/base/workerpool"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard/bytime"
)

// passesAtOnce bounds the memory of a node's reports. Each waits in line for every pass, so a long one holds up no other for long.
// More passes than cores would only keep the replicas waiting.
func passesAtOnce() int { return min(workerpool.Cores(), 4) }

// Totals answers only with the period, if that must be rounded.
func (h Replica) Totals(ctx context.Context, q Query) (past.Report, error) {
	var part bytime.Part
	report, err := h.totalsOf(ctx, &q, &part)
	for err == nil && report.Period == q.Period && part.Next() {
		var more past.Report
		if more, err = h.totalsOf(ctx, &q, &part); more.Period != q.Period {
			return more, err
		}
		// The first pass has the most that is undecided, and the last the most that has expired.
		report.Totals, report.Holes.Expired = append(report.Totals, more.Totals...), report.Holes.Expired.Join(more.Holes.Expired)
		if q.Top > 0 {
			report.Rank(q.Top)
		}
	}
	return report, err
}

// totalsOf makes one pass, with a view of its own, so that an expiry does not send it back to the first.
func (h Replica) totalsOf(ctx context.Context, q *Query, part *bytime.Part) (report past.Report, _ error) {
	err := h.byTime(ctx, q, q.Period, h.History.passes, func(view *bytime.View) (err error) {
		report = past.Report{Period: bytime.Round(q.Period, view.Expired)}
		if report.Period == q.Period {
			report, err = view.ReportPart(q.Period, h.Cluster.Present(), part)
			h.fillUnkept(q.Unkept, &report.Holes)
		}
		if q.Top > 0 {
			report.Rank(q.Top)
			report.Totals = slices.Clone(report.Totals)
		}
		return err
	})
	return report, err
}

// Report implements api.History. If any shard must round the period, all do.
func (hist *History) Report(ctx context.Context, filter api.Filter, p past.Period, top int) (past.Report, error) {
	for u := hist.findUnkept(ctx); ; {
		parts, err := askAll(ctx, hist, func(shard, shards int) (past.Report, error) {
			return hist.calls.Totals(ctx, shard, Query{Filter: filter, Period: p, Top: top, Shards: shards, Unkept: u.among(shards)})
		})
		whole := past.Report{Period: p, Holes: hist.future(p)}
		for _, part := range parts {
			whole.Period, whole.Totals = whole.Period.Join(part.Period), append(whole.Totals, part.Totals...)
			whole.Holes.Include(part.Holes)
		}
		if err != nil || whole.Period == p {
			pace := hist.cluster.Pace(ctx)
			whole.Merge()
			whole.Rank(top)
			return whole, cmp.Or(err, pace())
		}
		p = whole.Period
	}
}
