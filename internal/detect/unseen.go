package detect

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/track"
	"github.com/skewmon/skewmon/internal/verdict"
)

// unseenGrace is how much time a wide predicate keeps summed up for an unseen member.
const unseenGrace = int64(10 * time.Second)

// unseen reports whether a process was given up on before it saved any event. Its
// predicates still wait for it, but let the other processes' history expire.
func unseen(t *track.Track) bool { return t.Silenced() && t.After(0) == 0 }

// skipExpired moves one side past what expired while the other was unseen. As far as
// the other had begun by then, that time is a gap.
func (p *pair) skipExpired(h *hand) {
	for s, t := range p.track {
		if p.next[s] >= t.Oldest() {
			continue
		}
		other := p.track[1-s]
		first := other.Ready(max(p.next[1-s], other.Oldest()))
		if !first.OK() {
			continue
		}
		p.next[s] = t.Oldest() + 1
		if from, kept := max(first.Label(), p.mute), t.At(t.Oldest()).Label(); from < kept {
			if !p.begun {
				p.begin(from)
			}
			p.coverInDoubt(h, verdict.Gap, kept+1)
			p.mute, p.redo = kept, afresh
		}
	}
}

// skipExpired makes a gap of the time that was let go while a member was unseen.
func (w *wide) skipExpired(h *hand) {
	if w.waivedTo == math.MinInt64 {
		return
	}
	for i := range w.members {
		if m := &w.members[i]; m.track.Oldest() > 0 {
			w.waivedTo = max(w.waivedTo, m.labelAt(0))
		}
	}
	w.moment = max(w.moment, w.waivedTo)
	w.coverInDoubt(h, verdict.Gap, w.moment)
}
