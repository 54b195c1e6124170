package detect

import (
	"hash/fnv"
	"math"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A predicate that has ended may come again: its member returns, or its relay is late once
// more. Its verdicts must not then go back, even if the clock that dated them did.

// mostEndings bounds how many predicates are remembered for that.
const mostEndings = 1 << 16

// endings holds how far the predicates that ended last had published, by a hash of their names.
type endings struct {
	reached map[uint64]int64
	// order lists the hashes, oldest first.
	order []uint64
	// newest is the name that was hashed last. To sort a large group's names for each verdict would cost more than finding it.
	newest     *verdict.Predicate
	newestHash uint64
	formers    formers
}

func hashOf(name *verdict.Predicate) uint64 {
	id, h := identify(name.Rule, name.Processes), fnv.New64a()
	h.Write([]byte(id.key()))
	return h.Sum64()
}

// note remembers how far p has published under its present name.
func (e *endings) note(p *predicate) {
	if reached := p.reached(); reached != math.MinInt64 {
		e.raise(hashOf(p.name), reached)
	}
}

// noteRivals marks the versions of a name that has passed between an `all` rule and one over pairs.
func (d *Detector) noteRivals() {
	type kind struct {
		name string
		all  bool
	}
	versions, _ := d.allRules()
	kinds := map[kind]bool{}
	for _, r := range versions {
		kinds[kind{r.name, r.over == rules.All}] = true
	}
	for _, r := range versions {
		r.rivalled = r.rivalled || kinds[kind{r.name, r.over != rules.All}]
	}
}

// sideBySide reports whether versions of the rule's name may publish for the same processes at once.
func (r *rule) sideBySide() bool { return r.over == rules.All || r.rivalled }

// keepInOrder fits a verdict in after its name's newest, and reports whether anything is left of it.
// It is for versions that run side by side, since they had different members at first.
// A violation that is over 1 ns behind keeps its date, and is published as RULE/via/MEMBER, or if that name too has passed it, under a longer one.
// So is the doubt of an `all` rule that a later version has passed.
func (d *Detector) keepInOrder(p *predicate, v *verdict.Verdict) bool {
	if d.endings.newest != v.Predicate {
		d.endings.newest, d.endings.newestHash = v.Predicate, hashOf(v.Predicate)
	}
	hash := d.endings.newestHash
	// Only a later version can have published from the end of p's term on.
	passed := d.endings.reached[hash] >= p.term && !past.Late(v)
	if d.endings.raise(hash, v.From); p.open() && p.rule.rivalled && p.term != forever {
		d.endings.raise(hash, d.quietTo(p.rule, v.Predicate))
	}
	reached := d.endings.reached[hash]
	if (v.Status == verdict.Violated || passed && p.rule.over == rules.All && v.Status == verdict.Uncertain && v.To > v.From) && reached-v.From > 1 {
		d.displace(p, v)
		return d.Err() == nil && d.keepInOrder(p, v)
	}
	if v.From = reached; v.To != 0 && v.To <= reached {
		// An older version's end must not end an alert that a newer has raised.
		ends := v.Ended && (v.To == reached && !passed || p.term == forever)
		v.To = reached
		return ends || v.Folded
	}
	return true
}

// quietTo returns how far a rule's later versions have published two processes as a quiet pair.
func (d *Detector) quietTo(r *rule, name *verdict.Predicate) int64 {
	to := int64(math.MinInt64)
	if len(name.Processes) != 2 {
		return to
	}
	for _, a := range d.watchersOf(d.store.Track(name.Processes[0])).guests {
		b := d.watchersOf(d.store.Track(name.Processes[1])).guestIn(a.rule)
		if b != nil && a.rule.name == name.Rule && a.rule.since > r.since && min(a.To, b.To, a.End, b.End) > max(a.Stint(0).Since, b.Stint(0).Since) {
			to = max(to, min(a.To, b.To, a.End, b.End))
		}
	}
	return to
}

func (e *endings) raise(hash uint64, reached int64) {
	if before, known := e.reached[hash]; known {
		e.reached[hash] = max(before, reached)
		return
	}
	e.reached[hash], e.order = reached, append(e.order, hash)
	if len(e.order) > mostEndings {
		delete(e.reached, e.order[0])
		e.order = e.order[1:]
	}
}

// recall keeps p from going back over what was published under its name, unless keepInOrder does.
func (e *endings) recall(p *predicate) {
	if len(e.order) == 0 || p.rule.sideBySide() {
		return
	}
	if reached, known := e.reached[hashOf(p.name)]; known {
		p.startAfter(reached)
	}
}

// reached returns the label before which no later verdict under p's name may begin.
func (p *predicate) reached() int64 {
	if body, ok := p.body.(*late); ok {
		return body.published
	}
	if p.retries() {
		// Its spans are not published, and keepInOrder has noted the rest.
		return math.MinInt64
	}
	if p.begun && p.span.reason == verdict.Skew {
		// doubtApart has covered this far, though an unmeasured member that returns is dated much earlier.
		return max(p.lastFrom, p.at)
	}
	return p.lastFrom
}

func (p *predicate) startAfter(label int64) {
	if body, ok := p.body.(*late); ok {
		body.published = max(body.published, label)
	} else {
		p.lastFrom = max(p.lastFrom, label)
	}
}

func (e *endings) visit(c *serial.Codec) {
	serial.Slice(c, &e.order, func(hash *uint64) {
		serial.Ints(c, hash)
		reached := e.reached[*hash]
		serial.Ints(c, &reached)
		e.reached[*hash] = reached
	})
	if c.Since(22) {
		e.formers.visit(c)
	}
}
