package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// JudgeAgain takes gaps that were published in the place of running predicates' verdicts.
// The next steps publish the violations that begin in them, as RULE/via/PROCESS.
func (d *Detector) JudgeAgain(gaps []verdict.Verdict) {
	running, lates := map[identity]*predicate{}, d.runningLates()
	for p := range d.live {
		if !p.belated() && !p.parked {
			running[p.identity()] = p
		}
	}
	// A failure of History is kept, and Step reports it.
	_ = d.store.Guard(func() {
		for i := range gaps {
			gap := &gaps[i]
			p := running[identify(gap.Rule, gap.Processes)]
			if p == nil {
				p = running[identity{rule: gap.Rule}]
			}
			if p == nil || gap.From < p.since {
				continue
			}
			switch body := p.body.(type) {
			case *pair:
				l := &late{limit: [2]uint64{math.MaxUint64, math.MaxUint64}, lost: &lostTime{told: gap.From - 1}}
				l.optional = body.optional
				lates[p.identity()] = d.judgeLate(l, body.track[0], owedTime{p.rule, body.tracks(), gap.From - 1, gap.To}, lates[p.identity()])
				for s := range l.track {
					// The pair itself publishes a violation that outlasts its fold.
					l.findLasting(s, gap.To)
				}
			case *wide:
				d.searchAgain(body, gap)
			}
		}
	})
}

// leavesToPair reports whether p judges a time again, and v is the violation that its pair has published.
// That must begin no fold, since a fold is always news.
func (p *predicate) leavesToPair(v *verdict.Verdict) bool {
	l, again := p.body.(*late)
	return again && l.lost != nil && citedBy(v) == l.lasting
}

// searchAgain takes each member to have returned with the events of a gap.
func (d *Detector) searchAgain(w *wide, gap *verdict.Verdict) {
	since, term, listed := w.since, w.until, w.tracks
	for _, g := range d.openTenures {
		if g.whole == &w.predicate && w.open() {
			since, term, listed = g.since, g.until, func() []*track.Track { return nil }
		}
	}
	x := d.retrialOf(w.rule, since, term, listed)
	for _, process := range gap.Processes {
		d.addReturn(x, comeback{event.Stream{Process: process}, gap.From, gap.To})
		if !w.counts() {
			// Every witness has every member.
			return
		}
	}
}

// runningLates lists the late predicates of each pair.
func (d *Detector) runningLates() map[identity][]*predicate {
	lates := map[identity][]*predicate{}
	for p := range d.live {
		if _, again := p.body.(*late); again && !p.parked {
			id := identify(p.rule.name, p.name.Processes)
			lates[id] = append(lates[id], p)
		}
	}
	return lates
}
