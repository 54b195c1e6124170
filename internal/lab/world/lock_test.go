package world

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/lab"
)

// rig is an engine with no monitor, which lets a test watch and drop messages.
type rig struct {
	*World
	intercept func(*Message) (drop bool)
	// moved is called when a tower changes state.
	moved func(tower int, to lab.State)
}

type watcher struct {
	rig   *rig
	tower int
}

func (watcher) Receive(Stamp) {}
func (watcher) Beat()         {}

func (w watcher) Set(s lab.State) Stamp {
	if w.rig.moved != nil {
		w.rig.moved(w.tower, s)
	}
	return nil
}

func (r *rig) Struck(Strike)            {}
func (r *rig) Ended(FaultEnd)           {}
func (r *rig) Attach(tower int) Monitor { return watcher{r, tower} }

func (r *rig) Carry(m *Message) {
	r.at(m.Due, func(*World) {
		if r.intercept == nil || !r.intercept(m) {
			r.deliver(m)
		}
	})
}

func newRig(t *testing.T, text string, seed uint64, mode Mode) *rig {
	t.Helper()
	s, r := labtest.Scenario(t, text), &rig{}
	r.World = New(schedule.New(s, seed, 1).At(s.OwnRate()), mode, r)
	for process := range s.Processes() + 1 {
		r.Start(0, process)
	}
	return r
}

func (r *rig) runUntil(end time.Duration) {
	for r.Due() < end {
		r.Step(r.Due())
	}
}

const busy = `
topology: {kind: hexagonal, towers: 25, hubs: 1, hub_degree: 12}
towers_per_process: 1
hop_rate: 1000
locking: {lease: 6ms, retry: 500us}
`

// TestLocksExclude takes a tower to hold its lock from the moment that a grant
// reaches it until the whole lease has run or it lets go of that ticket. Every
// step must lie in such a hold, and no neighbour's hold may overlap it.
func TestLocksExclude(t *testing.T) {
	for seed := range uint64(10) {
		r := newRig(t, busy+`network: {delay: 300us, loss: 0.1, slow_share: 0.1, slow_delay: 7ms}
faults:
  - {kind: stale-read, rate: 300, age: 5ms}
  - {kind: partition, rate: 20, share: 0.4, for: 15ms}`, seed, Locking)
		grants := make([]Message, len(r.towers))
		r.intercept = func(m *Message) bool {
			if m.Kind != Grant {
				return false
			}
			if g := &grants[m.To]; m.Ticket > g.Ticket || m.Ticket == g.Ticket && m.Asked > g.Asked {
				*g = *m
			}
			// Some holders sleep on their grant, perhaps past its lease.
			if t := r.towers[m.To]; t.Rand.IntN(20) == 0 {
				r.Pause(m.To, r.now, r.now+time.Duration(t.Rand.Int64N(int64(2*r.Locking.Lease))))
			}
			return false
		}
		holds := func(tower int) bool {
			l, g := &r.towers[tower].lock, &grants[tower]
			return l.wanted && l.ticket == g.Ticket && r.now < g.Asked+r.Locking.Lease
		}
		r.moved = func(tower int, _ lab.State) {
			if !holds(tower) || slices.ContainsFunc(r.Graph.Neighbours[tower], holds) {
				t.Fatalf("seed %d: tower %d moved at %v without sole hold of its edges", seed, tower, r.now)
			}
		}
		if r.runUntil(r.Duration); r.Tally.Hops < 100 || r.Tally.Rereads == 0 {
			t.Errorf("seed %d: too little happened: %+v", seed, r.Tally)
		}
	}
}

func TestStaleReadsCostWrongStepsOrWaits(t *testing.T) {
	for _, mode := range Modes {
		r := newRig(t, busy+"network: {delay: 1us}\nfaults: [{kind: stale-read, rate: 300, age: 5ms}]", 1, mode)
		wrong, hub := 0, 0
		r.moved = func(tower int, to lab.State) {
			if slices.ContainsFunc(r.Graph.Neighbours[tower], func(n int) bool { return r.towers[n].State == to }) {
				wrong++
			}
			if tower == 0 {
				hub++
			}
		}
		r.runUntil(r.End())
		if (mode == Locking) != (wrong == 0) || (mode == Locking) != (r.Tally.Rereads > 0) || mode == LockFree && wrong < 200 || hub < 100 {
			t.Errorf("%v took %d wrong steps, and the hub moved %d times: %+v", mode, wrong, hub, r.Tally)
		}
		if got, want := r.Tally.Delivered[scenario.StaleRead], len(r.trial.Faults); got != want {
			t.Errorf("%v: %d of %d stale reads were delivered", mode, got, want)
		}
	}
}

func TestLeasesOutliveTheirHolder(t *testing.T) {
	const victim = 7
	for name, fell := range map[string]func(*rig){
		"crashed": func(r *rig) { r.Crash(victim) },
		"paused":  func(r *rig) { r.Pause(victim, r.now, 100*time.Millisecond) },
	} {
		r := newRig(t, busy, 1, Locking)
		var granted, first, back time.Duration
		r.intercept = func(m *Message) bool {
			if m.Kind == Grant && m.To == victim && granted == 0 {
				granted = r.now
				fell(r)
			}
			return false
		}
		r.moved = func(tower int, _ lab.State) {
			if granted > 0 && first == 0 && slices.Contains(r.Graph.Neighbours[victim], tower) {
				first = r.now
			}
			if tower == victim && back == 0 {
				back = r.now
			}
		}
		r.runUntil(r.Duration)
		if wait := first - granted; wait < r.Locking.Lease*9/10 || wait > 2*r.Locking.Lease {
			t.Errorf("the neighbours of a %s holder waited %v", name, wait)
		}
		if name == "paused" && back <= 100*time.Millisecond {
			t.Errorf("the paused holder moved at %v, when it needs a new grant after 100ms", back)
		}
	}
}
