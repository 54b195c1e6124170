// Package refclock bounds a process's clock against the steady clocks of
// reference nodes, using only the traffic that flows anyway.
//
// An event happened after the newest reply left the node, and before the frame
// that holds it arrived there. The process keeps the first fact in Floors and
// sends it as Evidence; the node adds the second in a Gauge. Both ends are then
// tightened by steady time that is known to have passed, less the drift that
// the rules allow. A clock that runs slow or stops only loosens such a bound.
//
// Beside the bounds, a Path estimates the clock from the quickest trips each way.
//
// A Clock is the node's side. It probes the reference nodes, so that the node
// can say what each of their clocks reads at least and at most. Those bounds allow
// for a pause of one node or two that is too short for their probes to show.
//
// Instants are readings of socktime.Now, and are passed in wherever the result
// depends on them.
package refclock

const (
	// defaultDrift stands in for max_drift until the rules are known.
	defaultDrift = 0.001
	// referenceDrift allows for a reference that itself runs slow.
	referenceDrift = 0.0001
)

// Drift is the most that one clock gains on a reference, as a share of the time passed.
type Drift float64

// NewDrift returns the Drift for the rules' max_drift, which is 0 if unknown.
func NewDrift(maxDrift float64) Drift {
	if !(maxDrift > 0) {
		maxDrift = defaultDrift
	}
	return Drift(min(maxDrift+referenceDrift, 1))
}

// gain is the most that a clock gains over d, in either direction of time.
func (r Drift) gain(d int64) int64 { return int64(float64(max(d, -d))*float64(r)) + 1 }

// atLeast is the least that a reference advances while a clock advances by d.
func (r Drift) atLeast(d int64) int64 { return max(max(d, 0)-r.gain(d), 0) }
