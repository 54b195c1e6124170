package core

import (
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	// stormRate is how many violations a second of event time may have before any fold.
	stormRate = 100_000
	buckets   = 10
	bucket    = int64(time.Second) / buckets
)

// storm counts a rule's violations in the newest second that has any. They count by their own dates, so a backlog is no storm.
type storm struct {
	// newest is the last bucket's number, and each has the place of its number's last digit.
	newest      int64
	all, likely [buckets]int32
	// raged is the newest time for which the likely ones passed the rate with no break. Pairs that lag may fold there too.
	raged event.Range
}

func (s *storm) count(found []timeline.Found) {
	for _, f := range found {
		n := f.From / bucket
		for i := max(s.newest, n-buckets); i < n; i++ {
			s.all[(i+1)%buckets], s.likely[(i+1)%buckets] = 0, 0
		}
		s.newest = max(s.newest, n)
		if n <= s.newest-buckets || n < 0 {
			continue
		}
		s.all[n%buckets] += f.Count
		if !f.Unlikely {
			s.likely[n%buckets] += f.Count
		}
	}
	if len(found) == 0 {
		return
	}
	if now := s.during(&s.likely); now.Lo > s.raged.Hi {
		s.raged = now
	} else {
		s.raged.Hi = max(s.raged.Hi, now.Hi)
	}
}

// during returns the time in which violations may fold, by some of the counts: the second that passed the rate, and the next bucket.
func (s *storm) during(counts *[buckets]int32) event.Range {
	total := 0
	for _, n := range counts {
		total += int(n)
	}
	if total <= stormRate {
		return event.Range{}
	}
	return event.Range{Lo: (s.newest + 1 - buckets) * bucket, Hi: (s.newest + 2) * bucket}
}

// forecast tells the rule's lines what may fold in the next step. The unlikely go first, and the rest only if they alone pass the rate.
func (r *rule) forecast() {
	r.Storm, r.Drizzle = event.Range{}, event.Range{}
	if r.version.set.Fold && !r.Finished {
		r.Storm, r.Drizzle = r.storm.raged, r.storm.during(&r.storm.all)
	}
}
