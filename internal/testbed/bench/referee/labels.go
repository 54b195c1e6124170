package referee

// labels follows how far the cluster's wall time, which labels verdicts, is ahead of the true
// clock. On other machines that may be far more than slack, and spans would then seem misplaced.
type labels struct {
	ahead int64
	seen  int64
}

// labelMemory is about how many violations the mean is taken over.
const labelMemory = 256

// note takes a violation's label, and the true time at which it began.
func (l *labels) note(from instant, began int64) {
	l.seen = min(l.seen+1, labelMemory)
	l.ahead += (int64(from) - began - l.ahead) / l.seen
}

// span gives a verdict's ends on the true clock. They are equal if it has no To.
func (l *labels) span(v *verdict) (from, to int64) {
	return int64(v.From) - l.ahead, int64(max(v.From, v.To)) - l.ahead
}
