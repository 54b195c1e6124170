package measure

import "cmp"

// BySlowness orders runs by their convergence, with those that had none last. Of two that tie,
// the earlier trial counts as slower, so that the order of their ending cannot change which is the slowest.
func BySlowness(a, b Result) int {
	x, y := a.Convergence[Likely], b.Convergence[Likely]
	switch {
	case x.Censored == y.Censored:
		return cmp.Or(cmp.Compare(x.X, y.X), cmp.Compare(b.Trial, a.Trial), cmp.Compare(b.Mode, a.Mode))
	case x.Censored:
		return 1
	default:
		return -1
	}
}
