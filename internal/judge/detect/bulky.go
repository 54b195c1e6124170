package detect

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Each set of members is a predicate, so a violation that outlasts a change of them is reported again. A crowd that
// joins would cite the square of its states. So a bulky witness is repeated only about once a second, and for the
// set that lasts. The brief sets between share one span.

// A witness is bulky if its intervals take bulkyBytes, at intervalBytes each beside their names and states.
const bulkyBytes, intervalBytes = 32 << 10, 32

// spared is the condition of that span.
var spared = condition{status: verdict.Uncertain, reason: verdict.Gap, message: "members kept joining or leaving during a violation, which is not cited again for each set of them"}

// bulky is the newest witness of a search over a pattern, if that is bulky and recent.
type bulky struct {
	// It began at label from, and was published at a time of the log.
	from      int64
	published time.Duration
	proven    bool
	// A violation that begins by label sparesTo is not published, and sparing says that the last was not.
	sparesTo int64
	sparing  bool
}

func bulkyOf(v *verdict.Verdict, now time.Duration) *bulky {
	size := 0
	for i := range v.Intervals {
		in := &v.Intervals[i]
		size += intervalBytes + len(in.Process) + len(in.State.Shape) + len(in.State.Values)
	}
	if size < bulkyBytes || v.Status != verdict.Violated {
		return nil
	}
	return &bulky{from: v.From, published: now, proven: v.Proven, sparesTo: math.MinInt64}
}

// spares takes a witness that is about to be published, and reports whether it is not to be.
func (b *bulky) spares(c *condition, from int64) bool {
	b.sparing = from <= b.sparesTo && c.status == verdict.Violated && (b.proven || !c.proven)
	return b.sparing
}

// keepBulky forgets the witness at a change of members, unless the violation has gone on since.
func (w *wide) keepBulky() {
	b := w.bulky
	if b == nil || w.at >= b.from+longestSpan || w.at > b.from+1 && w.span.status != verdict.Violated && w.span != spared && w.current.status != verdict.Violated {
		w.bulky = nil
	}
}

// awaitBulky finds whether a new set of members is brief. It lowers label known while it is too soon to tell.
func (w *wide) awaitBulky(h *worker, known int64) int64 {
	b := w.bulky
	if b == nil || w.advanced || !w.begun {
		return known
	}
	switch change := w.nextChange(); {
	case change < min(w.until, b.from+longestSpan) && change <= known:
		b.sparesTo = max(w.at, w.moment)
	case h.now < b.published+time.Duration(longestSpan) && !h.finished && known < b.from+longestSpan:
		known, w.dozing = min(known, w.moment), true
	}
	return known
}

func (b *bulky) visit(c *serial.Codec) {
	serial.Ints(c, &b.from, &b.sparesTo)
	serial.Ints(c, &b.published)
	c.Bools(&b.proven, &b.sparing)
}
