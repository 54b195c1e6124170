package referee

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	// sampledPairs is about how many pairs' clear spans are read. All of them would be a load of their own.
	sampledPairs = 64
	// coarsest is how far bounds that do not confirm epsilon may move a label.
	coarsest = int64(250 * time.Millisecond)
)

// period is a true time for which a condition held without a break. It ends at forever while it lasts.
type period struct{ begin, end int64 }

// periods are those of one predicate that its verdicts have not passed, oldest first.
type periods []period

// note takes whether the condition holds from a true time on. A nil list keeps nothing.
func (ps *periods) note(at int64, holds bool) {
	if ps == nil {
		return
	}
	last := len(*ps) - 1
	if open := last >= 0 && (*ps)[last].end == forever; holds && !open {
		*ps = append(*ps, period{at, forever})
	} else if open && !holds {
		(*ps)[last].end = at
	}
}

// SubscribeToSpans draws a few towers, and adds a stream of all the pair rule's verdicts on them.
// It must come before the first Advance.
func (r *Referee) SubscribeToSpans(seed uint64) (s *Subscriber, names []string) {
	sampled := 0
	for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(r.config.End - r.config.First) {
		if sampled >= min(sampledPairs, len(r.pairs)) {
			break
		}
		tower := int32(r.config.First + i)
		names = append(names, r.config.Names[tower])
		for j := range r.pairs {
			if p := &r.pairs[j]; p.violated == nil && slices.Contains(p.towers[:], tower) {
				p.violated = new(periods)
				sampled++
			}
		}
	}
	s = r.Subscribe()
	s.spans = true
	return s, names
}

// checkClear takes each verdict of a predicate, and requires that a clear one reaches into no true violation.
// An alarm for that violation is no excuse.
func (r *Referee) checkClear(p *predicate, l *line) {
	if p.violated == nil || strings.Contains(l.Rule, "/via/") {
		return
	}
	margin, text := slack, ""
	if l.Basis != "measured" {
		margin += coarsest
	}
	if l.Status == "clear" {
		text = strings.Clone(l.text)
	}
	r.place(l, func(from, to int64) {
		for len(*p.violated) > 0 && (*p.violated)[0].end < from {
			*p.violated = (*p.violated)[1:]
		}
		hidden := func(v period) bool {
			end := min(v.end, r.through)
			return end-v.begin > int64(r.config.For)+tie && max(v.begin, from+margin) < min(end, to-margin)
		}
		if text != "" && slices.ContainsFunc(*p.violated, hidden) {
			r.score.Wrong++
			r.score.fault("wrong: it is clear while the rule was violated: %.1500s", text)
		}
	})
}
