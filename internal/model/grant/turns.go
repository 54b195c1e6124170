package grant

import (
	"maps"
	"time"
)

// Whoever asks most often would get all of a rate. So a process that has been kept waiting by later comers may add to the debt.

const (
	// One that has not asked for absentAfter has lost its place. Clients resend at least once a second.
	absentAfter = 5 * time.Second
	// A turn lasts long enough for the frames of one batch.
	turnLasts = 20 * time.Millisecond
)

// waiter is a process that has been refused.
type waiter struct {
	// due is when the debt that it first met was paid. served is zero until its turn has begun.
	due, asked, served time.Time
}

func (w *waiter) over(now time.Time) bool {
	return now.Sub(w.asked) > absentAfter || !w.served.IsZero() && now.Sub(w.served) > turnLasts
}

// turns holds the waiters by their names.
type turns struct {
	waiters map[string]waiter
	sweptAt time.Time
}

// admits reports whether a process may send, while all that has been sent is paid for at some time.
func (t *turns) admits(process string, paidAt, now time.Time) bool {
	if now.Sub(t.sweptAt) > absentAfter {
		maps.DeleteFunc(t.waiters, func(_ string, w waiter) bool { return w.over(now) })
		t.sweptAt = now
	}
	if !paidAt.After(now) {
		delete(t.waiters, process)
		return true
	}
	if process == "" {
		return false
	}
	w, waits := t.waiters[process]
	if !waits || w.over(now) {
		w = waiter{due: paidAt}
	}
	// The debt stays under half of the longest wait, however many names there are.
	admitted := paidAt.Sub(now) <= now.Sub(w.due)/2
	if w.asked = now; admitted && w.served.IsZero() {
		w.served = now
	}
	if t.waiters == nil {
		t.waiters = map[string]waiter{}
	}
	t.waiters[process] = w
	return admitted
}

// Spacing is the least flush interval to ask of the token's clients, or 0. An idle process sends a heartbeat at each flush,
// so it doubles as the savings run low, until those fit the rate. It is longest while they still suffice for a flush or two.
func (g *Grant) Spacing(now func() time.Time) time.Duration {
	if g == nil || g.Rate == 0 {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	const longest, reserve, step, mostHalvings = time.Second, burst * 3 / 10, burst / 16, 7
	if halvings := max(now().Sub(g.paidAt)-reserve, 0) / step; halvings <= mostHalvings {
		return longest >> halvings
	}
	return 0
}
