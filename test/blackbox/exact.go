//go:build unix

package main

import (
	"fmt"
)

// offsetWidth is the width of the bounds that an HTTP tower reports, if it does.
const offsetWidth = 5e5

// interval is a tower's state, by the indexes of its opening and closing events.
type interval struct {
	*tower
	open, close int
}

func (t *tower) intervals() (list []interval) {
	for i := 0; i < len(t.events)-1; i = t.closing(i) {
		if t.events[i].channel != noState {
			list = append(list, interval{t, i, t.closing(i)})
		}
	}
	return list
}

// lead returns how long after b's start a ended, by their readings and in truth.
func (a interval) lead(b interval) (read, truth int64) {
	end, start := a.events[a.close], b.events[b.open]
	return end.reading - start.reading, end.truth - start.truth
}

// ruledOut reports whether test 2, 3 or 4 shows that a ended before b began.
func (a interval) ruledOut(b interval) bool {
	read, truth := a.lead(b)
	return read < -epsilon || int(b.events[b.open].past[a.index]) > a.close ||
		!a.unbounded() && !b.unbounded() && truth < -offsetWidth
}

// heardAfter reports whether messages show that a ended after b began.
func (a interval) heardAfter(b interval) bool {
	return int(a.events[a.close].past[b.index]) > b.open
}

// provenAfter reports whether the evidence shows that a ended after b began. All towers are live, so epsilon shows nothing.
func (a interval) provenAfter(b interval) bool {
	_, truth := a.lead(b)
	return a.heardAfter(b) || !a.unbounded() && !b.unbounded() && truth > offsetWidth
}

// checkBasis forbids a proof by epsilon, under any rule. Only messages can place a tower that gives
// no bounds, and they prove no length. A count's stretch may rest on other members than it cites.
func (f *fleet) checkBasis(v *verdict) {
	r := f.rules[v.rule()]
	if v.Certainty != "proven" || r.partial && r.lasts > 0 || f.provenByEarlierRelease(v) {
		return
	}
	var intervals []interval
	for _, in := range v.Intervals {
		t := f.byName[in.Process]
		intervals = append(intervals, interval{t, in.Seq - 1, t.closing(in.Seq - 1)})
	}
	for _, a := range intervals {
		for _, b := range intervals {
			if a.tower != b.tower && (a.unbounded() || b.unbounded()) && (r.lasts > 0 || !a.heardAfter(b)) {
				fail("a live sender was proven by epsilon", v)
				return
			}
		}
	}
}

// checkExact applies the four tests to a pair of HTTP towers, whose evidence is all
// in the record. Exactly the pairs that pass must be reported, with the right certainty.
func (f *fleet) checkExact(p predicate, reported map[string]*verdict) {
	x, y := f.byName[p.group[0]], f.byName[p.group[1]]
	if len(p.group) > 2 || !x.http || !y.http {
		return
	}
	others := y.intervals()
	for _, a := range x.intervals() {
		for len(others) > 0 && y.events[others[0].close].truth < x.events[a.open].truth-2*epsilon {
			others = others[1:]
		}
		for _, b := range others {
			if _, truth := a.lead(b); truth < -2*epsilon {
				break
			}
			if p.holds([]int64{x.events[a.open].channel, y.events[b.open].channel}) {
				f.checkPair(a, b, reported, fmt.Sprint(p.name, map[string]int{x.name: a.open + 1, y.name: b.open + 1}))
			}
		}
	}
}

func (f *fleet) checkPair(a, b interval, reported map[string]*verdict, cites string) {
	count("matching pairs of HTTP towers that were judged exactly", 1)
	v, violates := reported[cites], !a.ruledOut(b) && !b.ruledOut(a)
	switch {
	case v == nil && violates:
		fail("a pair that passes all four tests was not reported", cites)
	case v == nil:
	case !violates:
		fail("P2: a pair that fails a test was reported", v)
	case f.provenByEarlierRelease(v), v.Certainty == "possible" && v.seen != 0 && f.outwaited(v):
	case (v.Certainty == "proven") != (a.provenAfter(b) && b.provenAfter(a)):
		fail("certainty does not follow from the evidence", v)
	}
}
