package detect

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// unseenGrace is how much time a wide predicate keeps summed up for an unseen member.
const unseenGrace = int64(10 * time.Second)

// unseen reports whether a process was given up on before it saved any event. Its
// predicates still wait for it, but let the other processes' history expire.
func unseen(t *track.Track) bool { return t.Silenced() && t.After(0) == 0 }

// keptFrom returns the label before which a process's history has expired. One that was
// read on a clock that had leapt ahead says nothing.
func keptFrom(t *track.Track) int64 {
	if t.Oldest() > 0 {
		if label := t.At(t.Oldest()).Label(); label <= t.At(t.After(0)-1).Label() {
			return label
		}
	}
	return math.MinInt64
}

// skipExpired moves one side past what expired while the other was unseen. As far as
// the other had begun by then, that time is a gap.
func (p *pair) skipExpired(h *worker) {
	p.doubtExpiredStart(h)
	for s, t := range p.track {
		if p.next[s] >= t.Oldest() {
			continue
		}
		other := p.track[1-s]
		first := other.Ready(max(p.next[1-s], other.Oldest()))
		if !first.OK() {
			continue
		}
		p.next[s], p.recalled, p.followed = t.Oldest()+1, false, false
		if from, kept := max(first.Label(), p.mute), t.At(t.Oldest()).Label(); from < kept {
			if !p.begun {
				p.begin(from)
			}
			p.coverInDoubt(h, verdict.Gap, kept+1)
			p.mute, p.redo = kept, afresh
		}
	}
}

// doubtExpiredStart makes a gap of the time that seekStart passed over, as far as both processes had begun by then.
func (p *pair) doubtExpiredStart(h *worker) {
	from, to := max(p.since, p.lastFrom), min(p.mute, p.until)
	if from >= to || slices.ContainsFunc(p.track[:], absent) {
		return
	}
	for s, t := range p.track {
		w := &h.watchers[t.Index]
		stints := w.stints()
		i := slices.IndexFunc(stints, func(each stint) bool { return each.until > p.since })
		if i < 0 {
			return
		}
		if from = max(from, stints[i].since); p.gone(h.watchers, s) {
			to = min(to, w.until)
		}
	}
	if from < to && p.mute <= max(keptFrom(p.track[0]), keptFrom(p.track[1])) {
		p.begin(from)
		p.coverInDoubt(h, verdict.Gap, to)
	}
}

// doubtExpired makes a gap of the time before a side's oldest event, if the pair has yet to decide it.
// A late member's pairs can be quiet, and then be raised, in time for which its partners' history is gone.
func (p *pair) doubtExpired(h *worker) {
	for s, t := range p.track {
		if p.next[s] != t.Oldest()+1 || p.ahead != nil {
			continue
		}
		if kept := min(keptFrom(t), p.until); kept > p.at {
			p.coverInDoubt(h, verdict.Gap, kept)
			p.mute, p.redo = kept, afresh
		}
	}
}

// skipExpired makes a gap of the time that was let go while a member was unseen.
func (w *wide) skipExpired(h *worker) {
	if w.count != nil && w.retrial != nil {
		// Such a member is doubtful, and the others may make a witness without it.
		return
	}
	for i := range w.members {
		w.waivedTo = max(w.waivedTo, keptFrom(w.members[i].track))
	}
	w.moment = max(w.moment, w.waivedTo)
	w.coverInDoubt(h, verdict.Gap, w.moment)
}
