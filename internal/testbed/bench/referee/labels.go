package referee

import "time"

// labelPatience is how long a span waits to be placed. That is well before its violations would count as missed.
const labelPatience = int64(3 * time.Second)

// labels follows how far the cluster's wall time, which labels verdicts, is ahead of the true
// clock. On other machines that may be far more than slack, and spans would then seem misplaced.
type labels struct {
	ahead int64
	seen  int64
	// early holds what is to be done with the spans that came before any violation, once one has placed them.
	early      []func()
	earlySince int64
}

// labelMemory is about how many violations the mean is taken over.
const labelMemory = 256

// note takes a violation's label, and the true time at which it began.
func (l *labels) note(from instant, began int64) {
	l.seen = min(l.seen+1, labelMemory)
	l.ahead += (int64(from) - began - l.ahead) / l.seen
	l.placeEarly()
}

func (l *labels) placeEarly() {
	for _, place := range l.early {
		place()
	}
	l.early = nil
}

// place calls use with a span's ends, once they are known or can wait no longer.
func (r *Referee) place(l *line, use func(from, to int64)) {
	if !r.config.Remote || r.labels.seen > 0 {
		use(r.labels.span(&l.verdict))
		return
	}
	ends := verdict{From: l.From, To: l.To}
	if len(r.labels.early) == 0 {
		r.labels.earlySince = l.arrived
	}
	r.labels.early = append(r.labels.early, func() { use(r.labels.span(&ends)) })
}

// span gives a verdict's ends on the true clock. They are equal if it has no To.
func (l *labels) span(v *verdict) (from, to int64) {
	return int64(v.From) - l.ahead, int64(max(v.From, v.To)) - l.ahead
}
