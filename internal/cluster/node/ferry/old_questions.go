package ferry

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Most relays are needed a few times a second, and then for a few events. Copying one brings
// hundreds. So an importer with Asks first asks the relays' homes to continue the walk, and commits only
// the answer. A relay is copied if it is needed often, or if no answer comes.

const (
	// answerWait is how long an answer may take, and askedFor how long a question is remembered.
	answerWait, askedFor = 500 * time.Millisecond, 10 * time.Second
	// unsavedPause is how long to wait for events that have yet to reach their home.
	unsavedPause = 2 * time.Millisecond
	// A relay that oftenNeeded questions lack within shortLease is copied.
	oftenNeeded = 16
	// A pair waits for one answer at a time, so one that needs many falls behind. From lateAfter on, its relays are copied.
	lateAfter = 100 * time.Millisecond
)

// questions are those that the shard's pairs have lately waited on.
type questions struct {
	mu sync.Mutex
	// until is when each is given up on.
	until map[track.Question]time.Time
	// needs counts the questions that lacked each relay since it was last cleared.
	needs   map[string]int
	cleared time.Time
	// leased holds the relays that are being copied.
	leased map[string]bool
}

func newQuestions() *questions {
	return &questions{until: map[track.Question]time.Time{}, needs: map[string]int{}, leased: map[string]bool{}}
}

// sort takes what a pair lacks, and the foreign relays among that. It returns the
// questions that are to be asked now, and the relays that are to be copied.
func (s *questions) sort(lack detect.Lack, lacked []event.Stamp, now time.Time) (ask []track.Question, copied []event.Stamp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.cleared) > shortLease {
		clear(s.needs)
		maps.DeleteFunc(s.until, func(_ track.Question, until time.Time) bool { return now.Sub(until) > askedFor })
		s.cleared = now
	}
	if len(lack.Questions) == 0 || lack.Late >= lateAfter || !slices.ContainsFunc(lacked, func(r event.Stamp) bool { return !s.leased[r.Process] }) {
		return nil, lacked
	}
	for _, q := range lack.Questions {
		if until, asked := s.until[q]; !asked {
			s.until[q], ask = now.Add(answerWait), append(ask, q)
		} else if now.After(until) {
			return ask, lacked
		}
	}
	counted := map[string]bool{}
	for i := 0; i < len(lacked) && len(ask) > 0; i++ {
		if relay := lacked[i].Process; !counted[relay] {
			counted[relay] = true
			if s.needs[relay]++; s.needs[relay] >= oftenNeeded {
				copied = append(copied, lacked[i])
			}
		}
	}
	return ask, copied
}

func (s *questions) giveUp(q track.Question) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until[q] = time.Now()
}

// note follows a request's changes to the leases.
func (s *questions) note(q *Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for process, place := range q.Behind {
		s.leased[process] = place.Relay
	}
	for _, process := range q.Stop {
		delete(s.leased, process)
	}
}

// search is the state of one question.
type search struct {
	track.Question
	seen track.Stamps
	// next holds the stamps that are yet to be followed, by their home shard.
	next      map[int][]event.Stamp
	via       uint64
	abandoned bool
}

func (s *search) over() bool { return s.via != 0 || s.abandoned || len(s.next) == 0 }

// take notes where a leg in a shard led. It reports whether that shard lacks events of its own.
func (s *search) take(trail track.Trail, shard int, plan *placement.Plan) (early bool) {
	s.via, s.abandoned = max(s.via, trail.Via), s.abandoned || trail.Abandoned
	for _, stamp := range trail.Beyond {
		home := plan.Home(stamp.Process)
		if _, news := s.seen.Add(stamp); news || home == shard {
			s.next[home], early = append(s.next[home], stamp), early || home == shard
		}
	}
	return early
}

// answer searches for the answers, and commits each as soon as it is found.
func (im *Importer) answer(ctx context.Context, plan *placement.Plan, asked *questions, batch []track.Question) {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	var commits sync.WaitGroup
	defer commits.Wait()
	open := make([]*search, len(batch))
	for i, q := range batch {
		open[i] = &search{Question: q, next: map[int][]event.Stamp{im.Shard: {{Stream: q.To.Stream, Seq: q.To.Seq}}}}
	}
	for len(open) > 0 && ctx.Err() == nil {
		early := im.takeLegs(ctx, plan, open)
		var found []entry.Answer
		open = slices.DeleteFunc(open, func(s *search) bool {
			if s.abandoned {
				asked.giveUp(s.Question)
			} else if s.over() {
				found = append(found, entry.Answer{From: s.From.Stream, FromSeq: s.From.Seq, To: s.To.Stream, ToSeq: s.To.Seq, Via: s.via})
			}
			return s.over()
		})
		if len(found) > 0 {
			commits.Go(func() { im.commitAnswers(ctx, found) })
		}
		if early && len(open) > 0 {
			ctxtime.Sleep(ctx, unsavedPause)
		}
	}
}

// takeLegs follows the searches' next stamps, with one call to each shard.
func (im *Importer) takeLegs(ctx context.Context, plan *placement.Plan, open []*search) (early bool) {
	legs, searches := map[int][]track.Leg{}, map[int][]*search{}
	for _, s := range open {
		for home, stamps := range s.next {
			legs[home], searches[home] = append(legs[home], track.Leg{Question: s.Question, Stamps: stamps}), append(searches[home], s)
		}
		clear(s.next)
	}
	var mu sync.Mutex
	sideBySide(slices.Collect(maps.Keys(legs)), func(home int) {
		trails, err := im.Trace(ctx, home, legs[home])
		mu.Lock()
		defer mu.Unlock()
		for i, s := range searches[home] {
			if err != nil {
				s.abandoned = true
			} else if s.take(trails[i], home, plan) {
				early = true
			}
		}
	})
	return early
}

func (im *Importer) commitAnswers(ctx context.Context, answers []entry.Answer) {
	// If this fails, the relays are copied.
	_ = im.Group.Commit(ctx, im.Group.Build(func(b *entry.Builder) {
		for _, a := range answers {
			b.Answer(a)
		}
	}), func(*shard.Outcome) {})
}

// sortLacks is wanted, but returns questions in place of the relays that need not be copied. While a
// predicate waits long, a new relay's copy would start where that stands, and cost more the longer the wait.
func (im *Importer) sortLacks(layout *placement.Layout, asked *questions) (byHome map[int]places, batch []track.Question) {
	byHome = map[int]places{}
	lacks := im.Group.Machine.Lacks()
	asks := im.Asks || len(lacks) > 0 && im.stuckFor() >= pinnedAfter
	for _, lack := range lacks {
		copied := im.relaysAmong(layout, lack.Stamps)
		if asks {
			var ask []track.Question
			ask, copied = asked.sort(lack, copied, time.Now())
			batch = append(batch, ask...)
		}
		want(byHome, layout, copied)
	}
	return byHome, batch
}

// OldJudge is what an importer needs only on that.
type OldJudge struct {
	// Confer calls a replica of a home shard.
	Confer func(ctx context.Context, home int, r Rumours) (Findings, error)
	// Trace calls a replica of any shard, and has a trail for each leg.
	Trace func(ctx context.Context, shard int, legs []track.Leg) ([]track.Trail, error)
	// Asks puts questions in place of most copies of relays, and not only during a long wait. Where messages are sparse, that saves 1.1
	// events for each one sent, not 1.8. It is off by default because where they are dense, pairs
	// fall behind their answers and do not catch up. See journal/questions.md.
	Asks bool
}

// pinnedAfter is how long the undecided time may stand still before a relay is dear to copy from there.
const pinnedAfter = 5 * time.Second

// askOrWant is wanted for the old judge. The questions that it asks end with ctx.
func (im *Importer) askOrWant(ctx context.Context, layout *placement.Layout, asked *questions, sessions *sync.WaitGroup) map[int]places {
	needs, batch := im.sortLacks(layout, asked)
	if len(batch) > 0 {
		sessions.Go(func() { im.answer(ctx, layout.Plan, asked, batch) })
	}
	return needs
}
