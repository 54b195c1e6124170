package reading

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/parallel"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// searchFor is how long a shard looks back for verdicts.
const searchFor = 300 * time.Millisecond

// SearchQuery asks for the newest of a shard's verdicts that follow After.
type SearchQuery struct {
	Filter portableFilter
	Among  []string
	After  int64
	Limit  int
}

// SearchReply has them newest first. Cut says that the search was given up.
type SearchReply struct {
	Found []verdictlog.Found
	Last  int64
	Eras  shard.Eras
	Cut   bool
}

// amongFilter also needs each of some processes to be in the predicate.
type amongFilter struct {
	portableFilter
	among []string
}

func (f amongFilter) Predicate(p *verdict.Predicate) bool {
	absent := func(name string) bool { return !slices.Contains(p.Processes, name) }
	return f.portableFilter.Predicate(p) && !slices.ContainsFunc(f.among, absent)
}

// Search looks backwards through one of the node's replicas.
func (d *Desk) Search(ctx context.Context, h Replica, q SearchQuery) (reply SearchReply, err error) {
	log, filter := h.Machine.Verdicts(), amongFilter{q.Filter, q.Among}
	if h.Health.Misgated() {
		return reply, d.notServing
	}
	upTo := h.Saved()
	if reply.Last = max(int64(upTo), q.After); q.After <= int64(upTo) {
		reply.Eras = h.Machine.Eras()
	}
	if q.After == atOldest && len(q.Among) > 0 {
		// A violation that still holds may lie hours back, with nothing of its predicate since.
		upTo = min(upTo, h.Machine.LastVerdict(filter))
	}
	ctx, cancel := context.WithTimeout(ctx, searchFor)
	defer cancel()
	reply.Found, reply.Cut, err = log.Newest(ctx, filter, max(d.gate(h), uint64(resolve(log, q.After))), upTo, q.Limit)
	v := d.cluster.View()
	if v.blind() {
		return SearchReply{}, d.notServing
	}
	reply.Found = slices.DeleteFunc(reply.Found, func(f verdictlog.Found) bool { return !v.shows(h.Shard, f.Ordinal, f.Verdict.Predicate) })
	return reply, err
}

// Newest searches the verdicts backwards. It passes over a shard that does not
// answer, whose place in the cursor then stays as it was.
func (d *Desk) Newest(ctx context.Context, search api.Search) (found api.Found, _ error) {
	v, err := d.cluster.Routable(ctx)
	if err != nil {
		return found, err
	}
	after, err := d.ParseCursor(ctx, search.After)
	if err != nil {
		return found, err
	}
	replies := parallel.Map(len(after), func(shard int) SearchReply {
		reply, err := d.cluster.Search(ctx, shard, SearchQuery{portable(search.Filter), search.Among, after[shard], search.Limit})
		if err != nil {
			return SearchReply{Last: after[shard], Cut: after[shard] == atOldest}
		}
		return reply
	})
	at := subscription{tag: v.tag()}
	for _, reply := range replies {
		at.feeds = append(at.feeds, feed{after: reply.Last, eras: reply.Eras})
	}
	found.Cursor = at.Cursor()
	for shard, reply := range replies {
		found.Cut = found.Cut || reply.Cut
		for _, f := range reply.Found {
			found.Verdicts = append(found.Verdicts, api.FoundVerdict{Verdict: f.Verdict, Cursor: string(at.frameOf(shard).around(nil, int64(f.Ordinal), reply.Eras))})
		}
	}
	slices.SortStableFunc(found.Verdicts, func(a, b api.FoundVerdict) int { return cmp.Compare(b.From, a.From) })
	found.Verdicts = found.Verdicts[:min(len(found.Verdicts), search.Limit)]
	return found, nil
}
