package detect

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// watchers lists what depends on one process.
type watchers struct {
	// slots are those of the predicates that are not lazy.
	slots   []int32
	members []*member
	guests  []*guest
	// waiters includes the other predicates that wait for it, as a relay or because
	// they are lazy.
	waiters []*predicate
	// dozing says that no predicate is eager for the process's next heartbeat.
	dozing bool
	found  answer
}

func (d *Detector) watchersOf(t *track.Track) *watchers {
	for t.Index >= len(d.watchers) {
		d.watchers = append(d.watchers, watchers{})
	}
	return &d.watchers[t.Index]
}

// wake tells what depends on t that it has changed, if quiet by mere heartbeats.
func (d *Detector) wake(t *track.Track, quiet bool) {
	d.watchersOf(t).absorb(d)
	d.rouse(t, quiet)
}

func (w *watchers) absorb(d *Detector) {
	for _, m := range w.members {
		m.absorb()
	}
	for _, g := range w.guests {
		g.absorb(d)
	}
}

func (w *watchers) addWaiter(p *predicate) {
	if !slices.Contains(w.waiters, p) {
		w.waiters = append(w.waiters, p)
	}
}

// rouse schedules the predicates that wait for t.
func (d *Detector) rouse(t *track.Track, quiet bool) {
	w := &d.watchers[t.Index]
	w.waiters = slices.DeleteFunc(w.waiters, func(p *predicate) bool {
		relays, eager := p.relay != nil && p.relay.track == t, p.lazy && !p.dozing && p.waitsFor(t)
		if eager || relays && !t.Awaits(p.relay.stamp) {
			d.schedule(p)
		}
		return !relays && !eager
	})
	if !quiet {
		d.polling.stirred += int64(len(w.slots))
	}
	if d.polling.on || quiet && w.dozing {
		return
	}
	for _, slot := range w.slots {
		if on := d.wakeOn[slot]; on[0] == anyChange && !quiet || on[0] == int32(t.Index) || on[1] == int32(t.Index) {
			d.scheduleSlot(int(slot))
		}
	}
	if d.dozes() {
		w.dozing = true
	}
}

func (d *Detector) dozes() bool { return len(d.predicates) > dozeAbove }

// These stand in Detector.wakeOn beside the indexes of tracks.
const (
	nobody    = -1
	anyChange = -2
)

// noteWaits copies what a predicate waits for to where rouse finds it.
func (d *Detector) noteWaits(p *predicate) {
	on := [2]int32{anyChange, nobody}
	for s := 0; s < len(on) && !p.dozing; s++ {
		if on[s] = nobody; p.waits[s] != nil {
			on[s] = int32(p.waits[s].Index)
		}
	}
	d.wakeOn[p.slot] = on
}

func (d *Detector) schedule(p *predicate) { d.scheduleSlot(p.slot) }

func (d *Detector) scheduleSlot(slot int) { d.runnable[slot/64] |= 1 << (slot % 64) }

// Tick advances the time by which waits are measured.
func (d *Detector) Tick(elapsed time.Duration) {
	d.store.Tick(elapsed)
	d.fed = false
	d.endRelayWaits()
	d.poll(elapsed)
	_ = d.store.Guard(func() {
		// Each predicate gets a look about once a second.
		n := len(d.predicates)
		for range min(n, int(float64(n)*elapsed.Seconds())+1) {
			d.patrolled = (d.patrolled + 1) % n
			if p := d.predicates[d.patrolled]; p != nil {
				if p.stalled {
					// Let readers see what is decided while the predicate waits.
					d.publish(p)
				}
				if p.stalled = true; p.dozing {
					d.schedule(p)
				}
				d.watchSilence(p)
			}
		}
	})
}

// Waking a predicate for every frame is prompt, but where each process is in
// hundreds of them it costs more than a core. Above pollAbove wakings a second,
// predicates take turns instead, and each turn passes over many frames at once.
const (
	pollAbove = 1_500_000
	pollRate  = 300_000
	// pollWindow is the time over which wakings are counted.
	pollWindow = 250 * time.Millisecond
)

type polling struct {
	on bool
	// next is the slot whose turn it is.
	next int
	// stirred counts the wakings that frames have called for since the given time.
	stirred int64
	since   time.Duration
}

func (d *Detector) poll(elapsed time.Duration) {
	p := &d.polling
	if window := d.store.Now() - p.since; window >= pollWindow {
		rate := float64(p.stirred) / window.Seconds()
		p.stirred, p.since = 0, d.store.Now()
		d.setPolling(rate > pollAbove || p.on && rate > pollAbove/4)
	}
	if !p.on {
		return
	}
	for range min(len(d.predicates), int(pollRate*elapsed.Seconds())) {
		p.next = (p.next + 1) % len(d.predicates)
		if turn := d.predicates[p.next]; turn != nil {
			d.schedule(turn)
		}
	}
}

func (d *Detector) setPolling(on bool) {
	if d.polling.on && !on {
		for p := range d.live {
			d.schedule(p)
		}
	}
	d.polling.on = on
}
