package world

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/lab"
)

// tower is one incarnation of one tower.
type tower struct {
	lab.Tower
	w       *World
	monitor Monitor
	// random is where Rand comes from.
	random dice
	// news is its own state, as it sends it. Messages share it, so it is replaced
	// and never changed.
	news []News
	// versions are those of the states in View.
	versions []int64
	// past lists the recent changes to View, oldest first, for stale reads to undo.
	past []change
	// stale lists the ages of the stale reads that its next read will suffer.
	stale       []time.Duration
	pausedUntil time.Duration
	// waking says that it will soon act, and hopping that it owes a hop.
	waking, hopping bool
	lock            lockClient
}

type change struct {
	at        time.Duration
	neighbour int
	was       lab.State
}

func (w *World) startTower(id int, state lab.State, seed uint64) *tower {
	t := &tower{w: w, monitor: w.engine.Attach(id), random: newDice(^seed, uint64(id)), news: []News{{}}, pausedUntil: w.now}
	t.Tower = lab.Tower{ID: id, Neighbours: w.Graph.Neighbours[id], Rand: t.random.Rand}
	t.versions = make([]int64, len(t.Neighbours))
	for _, n := range t.Neighbours {
		t.View = append(t.View, w.trial.Initial[n])
	}
	w.towers[id] = t
	t.set(state)
	w.Log.moved(t, Restarted, nil)
	t.at(max(w.now, 0), func(t *tower) {
		t.after(time.Duration(t.Rand.Int64N(int64(w.Refresh))), (*tower).refresh)
		t.planHop()
		t.wake()
	})
	return t
}

// run does something now, or when the tower's pause is over, or never if the
// tower has crashed.
func (t *tower) run(act func(*tower)) {
	switch {
	case t.w.towers[t.ID] != t:
	case t.w.now < t.pausedUntil:
		t.at(t.pausedUntil, act)
	default:
		act(t)
	}
}

func (t *tower) after(d time.Duration, act func(*tower)) { t.at(t.w.now+d, act) }

// rise returns a number above last, and above any that an earlier incarnation had.
func (t *tower) rise(last int64) int64 { return max(last+1, int64(t.w.now)) }

func (t *tower) set(s lab.State) {
	t.State = s
	t.news = []News{{t.ID, t.rise(t.news[0].Version), s, t.monitor.Set(s)}}
	t.w.versions[t.ID] = t.news[0].Version
}

func (t *tower) change(s lab.State) {
	t.set(s)
	t.broadcast(Update)
}

func (t *tower) broadcast(kind MessageKind) {
	for _, n := range t.Neighbours {
		t.w.send(Message{Kind: kind, From: t.ID, To: n, News: t.news}, t.Rand)
	}
}

// refresh makes up for lost messages.
func (t *tower) refresh() {
	t.monitor.Beat()
	t.broadcast(Refresh)
	t.after(t.w.Refresh, (*tower).refresh)
}

func (t *tower) receive(m *Message) {
	learned := false
	for k, news := range m.News {
		i, ok := slices.BinarySearch(t.Neighbours, news.Tower)
		if ok && news.Version > t.versions[i] {
			t.remember(i)
			t.w.Log.prompted(t, &m.News[k])
			t.View[i], t.versions[i], learned = news.State, news.Version, true
			t.monitor.Receive(news.Stamp)
		}
	}
	switch m.Kind {
	case Hello:
		t.w.send(Message{Kind: Update, From: t.ID, To: m.From, News: t.news}, t.Rand)
	case Grant:
		t.granted(m)
	case Released:
		t.lock.confirmed = max(t.lock.confirmed, m.Ticket)
	}
	if learned {
		t.wake()
	}
}

func (t *tower) remember(neighbour int) {
	for len(t.past) > 0 && t.past[0].at <= t.w.now-t.w.memory {
		t.past = t.past[1:]
	}
	if t.w.memory > 0 {
		t.past = append(t.past, change{t.w.now, neighbour, t.View[neighbour]})
	}
}

func (t *tower) suffer(f *schedule.Fault) {
	switch f.Kind {
	case scenario.StaleRead:
		t.stale = append(t.stale, f.By)
		t.w.Log.prompted(t, nil)
		t.w.Log.hindered(t.ID, Hindrance{ByFault, f.Kind, t.w.now, t.w.now, t.ID})
	case scenario.Perturb:
		t.w.Tally.Delivered[f.Kind]++
		before := t.State
		if next := schedule.Arbitrary(t.w.Scenario, t.ID, f.Seed); next != before {
			t.change(next)
			t.w.Log.moved(t, Perturbed, nil)
		}
		t.ended(f.Kind, t.State != before)
	default:
		// The engine's clock steps by itself. An event at each end shows when. Only
		// the monitor reads that clock, so the program is none the worse.
		t.w.Tally.Delivered[f.Kind]++
		t.monitor.Beat()
		t.at(f.End, func(t *tower) {
			t.monitor.Beat()
			t.ended(f.Kind, false)
		})
	}
	t.wake()
}

// ended reports the end of a fault on this tower, which did harm only if it changed its state.
func (t *tower) ended(kind scenario.Kind, changed bool) {
	if changed {
		t.w.engine.Struck(Strike{At: t.w.now})
	}
	t.w.engine.Ended(FaultEnd{Kind: kind, Harmless: !changed})
}

// look returns the tower as its program would now see it: with the view that it
// had some time ago, if a stale read is upon it.
func (t *tower) look() *lab.Tower {
	if len(t.stale) == 0 {
		return &t.Tower
	}
	seen, then := t.Tower, t.w.now-slices.Max(t.stale)
	seen.View = slices.Clone(t.View)
	for _, c := range slices.Backward(t.past) {
		if c.at > then {
			seen.View[c.neighbour] = c.was
		}
	}
	return &seen
}

// spendStale ends the stale reads, once a read has suffered them. misled says
// that the tower changed its state on a view that they had made older.
func (t *tower) spendStale(misled bool) {
	for range t.stale {
		t.w.Tally.Delivered[scenario.StaleRead]++
		t.ended(scenario.StaleRead, misled)
	}
	t.stale = t.stale[:0]
}

// wake has the tower act after its reaction time, if it has cause to.
func (t *tower) wake() {
	if !t.waking && !t.lock.wanted && (len(t.stale) > 0 || t.w.Program.Enabled(&t.Tower)) {
		t.waking = true
		t.after(exponential(t.Rand, t.w.Reaction), func(t *tower) {
			t.waking = false
			t.act()
		})
	}
}

func (t *tower) planHop() {
	if t.w.HopRate > 0 {
		t.after(time.Duration(min(t.Rand.ExpFloat64()/t.w.HopRate, 1e6)*1e9), func(t *tower) {
			t.hopping = true
			t.act()
			t.planHop()
		})
	}
}

func (t *tower) act() {
	switch seen := t.look(); {
	case t.lock.wanted:
	case t.w.mode == LockFree:
		before := t.State
		t.step(seen)
		t.spendStale(t.State != before && !slices.Equal(seen.View, t.View))
	case t.hopping || t.w.Program.Enabled(seen):
		t.acquire()
	default:
		t.spendStale(false)
	}
	t.wake()
}

// step runs the program on what the tower has seen.
func (t *tower) step(seen *lab.Tower) {
	next, counter, kind := t.State, &t.w.Tally.Steps, Stepped
	if t.hopping {
		next, counter, kind, t.hopping = t.w.Program.Hop(seen), &t.w.Tally.Hops, Hopped, false
	} else if t.w.Program.Enabled(seen) {
		next = t.w.Program.Step(seen)
	}
	if next != t.State {
		t.w.count(counter)
		t.change(next)
		t.w.Log.moved(t, kind, seen.View)
	}
}
