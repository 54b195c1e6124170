package detect

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// Work is counted in fixed units, never in time, so that every replica does the same work
// at the same place in the log. Each rule has its own account. Work that the account cannot
// pay for waits in the rule's queue, so a costly rule makes only itself late.
const (
	// workUnit is about what one unit takes.
	workUnit = 100 * time.Nanosecond
	// Each saved event pays eventWork to the rules that read it, and a frame pays as
	// frameEvents more. A node that is short of cores thus slows its senders, rather
	// than save what it cannot judge.
	eventWork, frameEvents = 8, 16
	// spareWork is paid at a Step that follows no frames. It is also the most that a rule saves.
	spareWork = 32 << 10
	// More than mostSpared rules that are behind share the spareWork of so many, so that a Step stays short.
	mostSpared = 4
	// A turn may use from leastTurn to longestTurn, by how many share the rule's credit.
	leastTurn, longestTurn = 4, 16 << 10
	// overdraft multiplies the even share of a predicate that frames woke, since most need far less.
	overdraft = 4
	// Time is cut into buckets of 1<<bucketBits ns. Predicates that are behind take one
	// bucket at a time, oldest first, so that they share the chunks that are read back.
	bucketBits = 26
	// A bucket does not wait for one that is over farBuckets earlier, since that may take minutes.
	farBuckets = 128
)

func bucketOf(label int64) int64 { return label >> bucketBits }

func workFor(nanoseconds int) int { return 1 + nanoseconds/int(workUnit) }

// account is a rule's credit, and its predicates that wait for more.
type account struct {
	credit int
	// queue is in order of time, and has not been empty since behindSince.
	queue       []bucket
	behindSince time.Duration
	// turns counts its predicates in the wave that is being gathered.
	turns int
}

// bucket lists the slots of queued predicates that have reached the same bucket of time.
type bucket struct {
	number int64
	slots  []int32
}

// affords reports whether the rule can pay for one more turn in the wave, of at least the given work.
func (r *rule) affords(work int) bool { return r.turns*max(work, r.leastWork) < r.credit }

// share is the work after which a turn in the wave ends.
func (a *account) share(woken bool) int {
	share := a.credit / a.turns
	if woken {
		share *= overdraft
	}
	return min(max(share, leastTurn), longestTurn)
}

// openAccount makes a rule active, unless it is.
func (d *Detector) openAccount(r *rule) {
	if !r.listed {
		r.listed, r.credit, r.behindSince = true, spareWork, d.store.Now()
		d.active = append(d.active, r)
	}
}

// pay credits a saved frame to the rules that read its process.
func (d *Detector) pay(o *track.Offer) {
	d.fed = true
	for _, reader := range d.watchersOf(o.Track).readers {
		reader.rule.credit += eventWork * (o.Frame.Count + frameEvents)
	}
}

// paySpare credits the rules for so many steps that follow no frames.
func (d *Detector) paySpare(steps int) {
	behind := 0
	for _, r := range d.active {
		if d.behind(r) {
			behind++
		}
	}
	work := steps * spareWork
	for _, r := range d.active {
		if d.behind(r) {
			r.credit += (work*min(behind, mostSpared) + behind - 1) / behind
		} else {
			r.credit += min(work, spareWork)
		}
	}
}

// enqueue makes a predicate wait for its rule's credit, and for nothing else.
func (d *Detector) enqueue(p *predicate) {
	p.queued, p.dozing = true, false
	a, number := &p.rule.account, bucketOf(p.body.unjudged())
	if p.held != nil {
		// It is where it sweeps that it reads.
		number = bucketOf(p.at)
	}
	p.stopWaiting()
	d.noteWaits(p)
	i, found := slices.BinarySearchFunc(a.queue, number, func(b bucket, n int64) int { return cmp.Compare(b.number, n) })
	if !found {
		a.queue = slices.Insert(a.queue, i, bucket{number: number})
	}
	a.queue[i].slots = append(a.queue[i].slots, int32(p.slot))
}

// dequeue adds to the wave as many of the rule's oldest predicates as it can pay for.
func (d *Detector) dequeue(r *rule) {
	// The groups that are far apart get equal parts, or the oldest would starve the others.
	var fronts []int
	for i, b := range r.queue {
		if i == 0 || b.number-r.queue[i-1].number > farBuckets {
			fronts = append(fronts, i)
		}
	}
	const usualTurn = 128
	for len(fronts) > 0 && r.affords(usualTurn) && len(d.wave) < waveSize {
		fronts = slices.DeleteFunc(fronts, func(i int) bool { return len(r.queue[i].slots) == 0 })
		for _, i := range fronts {
			b := &r.queue[i]
			// A slot may have passed to another predicate since.
			if p := d.predicates[b.slots[0]]; p != nil && p.queued && p.rule == r {
				// An earlier version may have been put before it.
				if p.queued = false; !p.parked {
					d.addTurn(p, false)
				}
			}
			b.slots = b.slots[1:]
		}
	}
	r.queue = slices.DeleteFunc(r.queue, func(b bucket) bool { return len(b.slots) == 0 })
}

// closeAccounts ends a Step, and reports whether any rule is behind.
func (d *Detector) closeAccounts() (behind bool) {
	d.active = slices.DeleteFunc(d.active, func(r *rule) bool {
		if r.predicates == 0 && !r.join.behind() {
			d.vacate(r)
			r.account, r.listed = account{}, false
		}
		return !r.listed
	})
	for _, r := range d.active {
		r.credit = min(r.credit, spareWork)
		if !d.behind(r) {
			r.behindSince = d.store.Now()
		}
		behind = behind || d.behind(r)
	}
	return behind
}

// behind reports whether the rule has work that waits for credit.
func (d *Detector) behind(r *rule) bool { return (len(r.queue) > 0 || r.join.behind()) && !d.held(r) }

// behind is the same for a join, which may be nil.
func (j *join) behind() bool { return j.loosening() || j.merging() }

// slowAfter is how long a rule must have been behind to be named.
const slowAfter = 2 * time.Second

// Slow names the rules whose work has been waiting for a while.
func (d *Detector) Slow() (names []string) {
	for _, r := range d.active {
		if (d.isSlow(r) || r.join != nil && r.join.full()) && !slices.Contains(names, r.name) {
			names = append(names, r.name)
		}
	}
	return names
}

// Full names the slow rules that have no room for more pairs that match or are in doubt.
func (d *Detector) Full() (names []string) {
	for j := range d.joins {
		if j.full() && !slices.Contains(names, j.rule.name) {
			names = append(names, j.rule.name)
		}
	}
	return names
}

func (d *Detector) isSlow(r *rule) bool {
	return d.behind(r) && d.store.Now()-r.behindSince >= slowAfter
}

// Deciding reports whether there is work left that a reader should wait for. A slow rule's is
// left out, or that rule would delay the verdicts of the others.
func (d *Detector) Deciding() bool {
	others := slices.DeleteFunc(slices.Clone(d.active), d.isSlow)
	if len(others) == 0 {
		return len(d.active) > 0
	}
	return slices.ContainsFunc(others, d.behind)
}

// goesOn reports whether a predicate that began its turn in one bucket may judge at a label.
func (h *hand) goesOn(began, label int64) bool {
	const worthATurn = 64
	return h.work < h.share && (h.work < worthATurn || bucketOf(label) == began)
}

func (a *account) visit(c *serial.Codec) {
	serial.Ints(c, &a.credit)
	serial.Ints(c, &a.behindSince)
	serial.Slice(c, &a.queue, func(b *bucket) {
		serial.Ints(c, &b.number)
		serial.Slice(c, &b.slots, func(slot *int32) { serial.Ints(c, slot) })
	})
}
