package refclock

import "math"

// SimulatedView is for simulations. It is the view of a node whose clock reads the instants that it is given,
// and is the cluster's time. Unless it is lone, it has a second reference that it knows exactly.
func SimulatedView(epsilon int64, lone bool) *View {
	v := &View{
		source: &Source{}, drift: NewDrift(0), epsilon: epsilon, refs: []reference{{ref: 1, own: true}},
		heardMost: true, informed: true, confirmedAt: math.MaxInt64,
	}
	if !lone {
		v.refs = append(v.refs, reference{ref: 2, own: true})
	}
	return v
}
