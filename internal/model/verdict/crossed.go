package verdict

// Crossed is the Message of a Skew span that blames no clock: they differ by less than epsilon.
const Crossed = "the condition may have held through changes that came in another order than their times, so no one violation covers this time"

// formerlyCrossed is that of the first five releases, whose verdicts are still read.
const formerlyCrossed = "the condition held through changes that came in another order than their times, so no one violation covers this time"

// Crosses reports whether it is such a span.
func (v *Verdict) Crosses() bool { return v.Message == Crossed || v.Message == formerlyCrossed }
