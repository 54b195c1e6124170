package detect

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// A name's older holder may be heard after a predicate has called its time clear and ended. So those that
// a change of their rule or group ended are remembered for formerFor, up to formerNames names in all.
const (
	formerFor   = time.Hour
	formerNames = 1 << 16
)

// judgedTime says that a rule judged some processes between two labels.
type judgedTime struct {
	rule      string
	processes []string
	// If they have roles, it judged each two that those allow, and named them in this order.
	roles                 []rules.Role
	epsilon, since, until int64
}

type formerPredicate struct {
	judgedTime
	endedAt time.Duration
}

// formers lists them, oldest first.
type formers struct {
	list  []formerPredicate
	names int
}

func (f *formers) add(j judgedTime, now time.Duration) {
	if j.since < j.until {
		f.list, f.names = append(f.list, formerPredicate{j, now}), f.names+len(j.processes)
		f.expire(now)
	}
}

func (f *formers) expire(now time.Duration) {
	for len(f.list) > 0 && (f.names > formerNames || now-f.list[0].endedAt > formerFor) {
		f.names -= len(f.list[0].processes)
		f.list[0], f.list = formerPredicate{}, f.list[1:]
	}
}

// forget drops what concerns some names, whose history has expired.
func (f *formers) forget(names []string) {
	sorted := slices.Sorted(slices.Values(names))
	gone := func(name string) bool {
		_, found := slices.BinarySearch(sorted, name)
		return found
	}
	old := f.list
	*f = formers{}
	for _, p := range old {
		for i := range p.roles {
			if gone(p.processes[i]) {
				p.processes[i], p.roles[i] = "", 0
			}
		}
		if !slices.ContainsFunc(p.processes, gone) {
			f.add(p.judgedTime, p.endedAt)
		}
	}
}

// noteFormer remembers what p has decided under its present name. The departures list a pair whose member has left.
func (d *Detector) noteFormer(p *predicate) {
	if p.belated() || p.rule.over == rules.Pairs && p.until < p.term {
		return
	}
	since := p.since
	if p.open() {
		since = max(since, p.body.(*wide).roster.began)
	}
	d.endings.formers.add(p.rule.judged(p.name.Processes, since, p.decidedTo()), d.store.Now())
}

// noteFormerJoin does so for a large group, whose quiet pairs had no predicates.
func (d *Detector) noteFormerJoin(j *join) {
	r, guests := j.rule, slices.Clone(j.guests)
	slices.SortFunc(guests, func(a, b *guest) int {
		if a.Precedes(&b.Member) {
			return -1
		}
		return 1
	})
	all := judgedTime{rule: r.name, epsilon: r.epsilon, since: forever, until: j.until}
	for _, g := range guests {
		all.processes, all.roles, all.since = append(all.processes, g.Name), append(all.roles, g.role), min(all.since, g.Since)
	}
	d.endings.formers.add(all, d.store.Now())
}

func (r *rule) judged(processes []string, since, until int64) judgedTime {
	return judgedTime{rule: r.name, processes: processes, epsilon: r.epsilon, since: since, until: until}
}

// formerTimes lists what the ended predicates of a process have judged.
func (d *Detector) formerTimes(process string) (times []judgedTime) {
	for _, p := range d.endings.formers.list {
		own := slices.Index(p.processes, process)
		if own < 0 {
			continue
		}
		if len(p.roles) == 0 {
			times = append(times, p.judgedTime)
		}
		for i, role := range p.roles {
			pair := p.judgedTime
			pair.processes, pair.roles = []string{p.processes[min(i, own)], p.processes[max(i, own)]}, nil
			if i != own && role != 0 && role|p.roles[own] == rules.RoleA|rules.RoleB && d.owns(p.rule, pair.processes) {
				times = append(times, pair)
			}
		}
	}
	return times
}

func (f *formers) visit(c *serial.Codec) {
	serial.Ints(c, &f.names)
	serial.Slice(c, &f.list, func(p *formerPredicate) {
		c.String(&p.rule)
		serial.Slice(c, &p.processes, c.String)
		serial.Slice(c, &p.roles, func(role *rules.Role) { serial.Ints(c, role) })
		serial.Ints(c, &p.epsilon, &p.since, &p.until)
		serial.Ints(c, &p.endedAt)
	})
}
