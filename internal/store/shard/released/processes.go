package released

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func (c *checkpoint) store() {
	c.Now = time.Duration(c.int())
	var epsilon int64
	for range c.count() {
		_, epsilon = c.int(), c.int()
	}
	// Answers of other shards, and deadlines for them.
	c.skip("[" + eventID + eventID + "2] 3 [s 2 [2] [9]] 4")
	for range c.count() {
		c.Slews = append(c.Slews, c.span())
	}
	for range c.count() {
		c.tracks = append(c.tracks, c.track(epsilon))
	}
	for range c.count() {
		c.Processes = append(c.Processes, c.process())
	}
}

// process reads a reference to one.
func (c *checkpoint) process() *Process {
	if p := at(c.reader, c.tracks); p != nil {
		return p
	}
	c.Fail(errors.New("a process is missing"))
	return &Process{}
}

func (c *checkpoint) processes() (all []*Process) {
	for range c.count() {
		all = append(all, c.process())
	}
	return all
}

func (c *checkpoint) runs() (runs []Run) {
	for range c.count() {
		runs = append(runs, Run{c.uint(), c.uint(), c.uint(), c.uint()})
	}
	return runs
}

func (c *checkpoint) track(epsilon int64) *Process {
	p, ends := &Process{Name: c.text()}, c.flags()
	p.Sealed, p.GivenUp = ends.has(0), ends.has(1)
	_, _, p.Events, _ = c.int(), c.int(), c.uint(), c.int()
	p.Heard = time.Duration(c.int())
	c.skip("3 [2] 1")
	kept, spent := c.runs(), c.runs()
	p.Runs, p.Spent = slices.Concat(spent, kept), len(spent)
	_, p.Asked, _ = c.int(), c.uint(), c.int()
	c.words(2)
	// Epsilons, frames that are held, unsure times, lifts, leaps, marks, a takeover, and drags.
	c.skip("[2] [6] [5 (c)] 1 [3] [3] [4 (c)] 4 [2] 2 [2]")
	c.messages(p, epsilon)
	return p
}

// messages keeps the early ones that no timely one has answered.
func (c *checkpoint) messages(p *Process, epsilon int64) {
	d := &p.Doubt
	note := func(m event.EarlyMessage, open bool) {
		if open && m.By > epsilon {
			d.Early = append(d.Early, m)
		}
	}
	for range c.count() {
		// These receipts raised its HLC, and were not searched for their cause. A restart ends that doubt.
		lead, _, _, _, last, _ := c.int(), c.int(), c.int(), c.uint(), c.uint(), c.flags()
		if lead > epsilon && len(p.Runs) > 0 && last >= p.Runs[len(p.Runs)-1].Pos {
			d.Dragged = max(d.Dragged, lead)
		}
	}
	// An accusation, vetting, and chains that were answered.
	c.skip("(" + sighting + stamp + stamp + stamp + "3) 4 [" + dispute + "] 3")
	for range c.count() {
		note(c.dispute())
	}
	// Relays that are not heard, renewed memos, outrun stamps, sightings, steps, and messages that a lower epsilon would call early.
	c.skip("[s 8] [1 s] [" + stamp + "1] [" + sighting + "] [2] [" + dispute + "]")
	for range c.count() {
		c.skip(dispute)
		newest, _ := c.dispute()
		note(newest, c.uint() == math.MaxUint64)
		c.skip(dispute + "1 " + stamp)
	}
	c.skip("[s " + eventID + eventID + "6]")
}

// dispute reads an early message, and reports whether no later one is known to have ended its doubt.
func (c *checkpoint) dispute() (m event.EarlyMessage, open bool) {
	f := c.flags()
	if !f.has(0) {
		return m, false
	}
	m.Process, m.Incarnation, m.Seq, m.Relayed = c.text(), c.uint(), c.uint(), f.has(1)
	_, _, open = c.int(), c.int(), c.uint() == 0
	m.Time, _, m.By = c.int(), c.int(), c.int()
	c.skip("5 " + standing + standing + "2")
	return m, open
}

// conviction is what the message of a member that has left showed of another's clock.
func (c *checkpoint) conviction(p *Process, rule string) {
	by, way := c.int(), c.int()
	c.skip(standing + "2")
	witness := c.text()
	if over := c.flags().has(1); !over {
		p.Doubt.Shown = append(p.Doubt.Shown, event.Shown{Rule: rule, Witness: witness, Ahead: -way * by})
	}
}

// watchers reads what the detector keeps of a process, beside its track.
func (c *checkpoint) watchers(p *Process) {
	c.ints(4)
	p.ContestedUntil, _ = time.Duration(c.int()), c.int()
	newest := c.stint()
	for range c.count() {
		p.Stints = append(p.Stints, c.stint())
	}
	p.Stints = append(p.Stints, newest)
	c.skip("[1 s 1]")
	p.First = p.Stints[0].Since
	if faded := c.span(); faded.Lo < faded.Hi {
		p.First = min(p.First, faded.Lo)
	}
	for range c.count() {
		p.Contests = append(p.Contests, c.span())
	}
	c.ints(2)
	for range c.count() {
		c.conviction(p, c.text())
	}
}

func (c *checkpoint) stint() (s Stint) {
	_, s.Stop, s.Since, s.Until, s.Silent = c.int(), c.uint(), c.int(), Never+c.int(), c.present()
	return s
}
