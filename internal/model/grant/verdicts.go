package grant

import "time"

// A verdict is never dropped to keep within a rate. It is charged once it is stored, and its team's senders wait until it is paid for.

// Bill is what the verdicts of a set of rules have stored.
type Bill struct {
	Bytes int64
	// Rule stored the most.
	Rule string
}

// PaysForVerdicts reports whether its rate counts those of a set.
func (g *Grant) PaysForVerdicts() bool { return g.Rate > 0 && g.Set != "" }

// ChargeVerdicts shares each set's bill among that set's tokens, in proportion to their rates, and returns the rules that it blamed, by the
// tokens' keys. It takes no debt beyond longest: a rule over others' processes goes on while its team waits, and would stop that for good.
func ChargeVerdicts(grants map[string]*Grant, bills map[string]Bill, longest time.Duration, now time.Time) map[string]string {
	rates, blamed := map[string]float64{}, map[string]string{}
	for _, g := range grants {
		rates[g.Set] += float64(g.Rate)
	}
	for key, g := range grants {
		if bill := bills[g.Set]; bill.Bytes > 0 && g.PaysForVerdicts() {
			g.oweUpTo(float64(bill.Bytes)*float64(g.Rate)/rates[g.Set], longest, now)
			g.Blame(bill.Rule, now)
			blamed[key] = bill.Rule
		}
	}
	return blamed
}

func (g *Grant) oweUpTo(bytes float64, longest time.Duration, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	room := longest - max(g.paidAt.Sub(now), 0)
	if owed := int64(min(bytes, room.Seconds()*float64(g.Rate))); owed > 0 {
		g.charge(owed, now)
		g.unshared += owed
	}
}

// Blame has refusals name a rule whose verdicts were just charged, until the debt so far is paid. The empty name is ignored.
func (g *Grant) Blame(rule string, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if rule != "" && g.paidAt.After(now) {
		g.blamed, g.blamedUntil = rule, g.paidAt
	}
}

// cause ends a refusal. It needs the lock.
func (g *Grant) cause(now time.Time) string {
	if !g.blamedUntil.After(now) {
		return ""
	}
	return ", counting the verdicts of its rule " + g.blamed
}
