package scenario

import (
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
)

const (
	maxRate   = 1e6
	maxSweep  = 30
	maxOfKind = 1000
)

// needs lists the keys that each kind of fault takes besides those for its timing.
var needs = map[Kind][]string{
	StaleRead: {"age"}, Perturb: {}, ClockStep: {"by", "for"}, Crash: {"for"}, Pause: {"for"},
	Delay: {"by", "for"}, Loss: {"share", "for"}, Partition: {"share", "for"},
}

func (p *parser) faults(n *node) {
	expected := 0.0
	for i, item := range p.List(n, "faults") {
		f := p.fault(item)
		p.Faults = append(p.Faults, f)
		count := p.TopRate(i) * (f.Until - f.From).Seconds()
		if f.Kind.Target() == "network" && count > maxOfKind {
			p.Fail(item, "a run would have %.0f of these; the limit is %d", count, maxOfKind)
		}
		expected += count * float64(p.Targets(f.Kind))
	}
	if first := slices.IndexFunc(p.Faults, func(f Fault) bool { return f.Rate > 0 }); p.Swept < 0 && first >= 0 {
		p.Swept, p.Rates = first, []float64{p.Faults[first].Rate}
	}
	if expected > maxWork {
		p.Fail(n, "a trial would have %.0f faults; the limit is %.0f", expected, maxWork)
	}
}

func (p *parser) fault(n *node) Fault {
	f := Fault{Until: p.Scenario.Duration}
	var kind string
	var sweep []float64
	rate := func(to *float64) func(*node) { return p.Float("a rate", to, 0, maxRate) }
	moment := func(what string, to *time.Duration) func(*node) {
		return p.Reader.Duration(what, to, 0, p.Scenario.Duration)
	}
	particular := yamlfile.Keys{
		"age": p.time("age", &f.By, time.Microsecond), "by": p.time("by", &f.By, -maxTime),
		"for": p.time("for", &f.For, time.Microsecond), "share": p.Float("share", &f.Share, 0, 1),
	}
	keys := yamlfile.Keys{
		"kind": p.Choice("kind", &kind, kindNames[:]...), "rate": rate(&f.Rate), "sweep": p.sweep(&sweep, rate),
		"from": moment("from", &f.From), "until": moment("until", &f.Until),
		"at": list(p, "at", &f.At, func(to *time.Duration) func(*node) { return moment("at", to) }),
	}
	maps.Copy(keys, particular)
	found := p.Mapping(n, "a fault", keys, "kind")
	if kind == "" {
		return f
	}
	f.Kind = Kind(slices.Index(kindNames[:], kind))
	for _, key := range slices.Sorted(maps.Keys(particular)) {
		switch needed := slices.Contains(needs[f.Kind], key); {
		case needed && found[key] == nil:
			p.Fail(n, "a %s fault needs %q", f.Kind, key)
		case !needed && found[key] != nil:
			p.Fail(found[key], "a %s fault takes no %q", f.Kind, key)
		}
	}
	switch {
	case found["rate"] == nil && (found["at"] == nil || sweep != nil):
		p.Fail(n, `a fault needs "rate", which a sweep varies, or "at"`)
	case f.Until < f.From:
		p.Fail(n, "until is before from")
	case f.Kind == Delay && f.By < 0:
		p.Fail(found["by"], "a delay cannot be negative")
	case sweep != nil && p.Swept >= 0:
		f.Rate = p.sweepRows(found["sweep"], len(p.Faults), sweep, f.Rate)
	case sweep != nil:
		p.Swept, p.Rates = len(p.Faults), sweepOf(sweep, f.Rate)
	}
	return f
}
