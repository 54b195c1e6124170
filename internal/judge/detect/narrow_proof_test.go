package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
)

// a and b prove 60.2 ms by themselves.
func TestAMemberWithSlightlyWiderBoundsSpoilsNoProof(t *testing.T) {
	provenBeside := func(channel int64) bool {
		r := groupRig(t, anyTwoOfThree+", for: 60ms")
		r.send("c", 0, ch(channel), offsetWithin(2400))
		r.send("c", 572, ch(0))
		for i, at := range []int64{0, 510, 572} {
			r.send("a", at, ch(int64(i%2)), offsetWithin(900))
			r.send("b", at, ch(int64(i%2)), offsetWithin(900))
		}
		r.beat(1000, "a", "b", "c")
		return slices.Contains(r.certainties(), true)
	}
	if !provenBeside(0) {
		t.Fatal("they prove nothing")
	}
	if !provenBeside(1) {
		t.Error("the stretch is only possible if c counts too")
	}
}

func TestANarrowStretchIsProvenJustIfEveryTimingMakesItLongEnough(t *testing.T) {
	for seed := range fewerIfShort(uint64(500)) {
		if proven, lasted := narrowStretch(t, seed); proven != lasted {
			t.Errorf("seed %d: proven is %t", seed, proven)
		}
	}
}

func TestAProofOutlastsThreeEndsWithinOneBlur(t *testing.T) {
	if proven, lasted := narrowStretch(t, 58630); lasted && !proven {
		t.Error("the stretch is only possible")
	}
}

// The crowd holds from 500 ms, and ends within the bounds of the heir's start. The link surely overlaps both.
func TestAProofOutlastsManyEndsWithinOneBlur(t *testing.T) {
	provenWith := func(crowd int) bool {
		names := []string{"early", "link", "heir"}
		for i := range crowd {
			names = append(names, fmt.Sprint("crowd", i))
		}
		r := groupRig(t, "processes: ["+strings.Join(names, ", ")+"], at_least: 1, for: 60ms")
		holds := func(process string, from, to, margin int64) {
			r.send(process, 0, ch(0), offsetWithin(margin))
			r.send(process, from, ch(1), offsetWithin(margin))
			r.send(process, to, ch(0), offsetWithin(margin))
		}
		holds("early", 512, 520, 100)
		holds("link", 515, 531, 100)
		holds("heir", 530, 570, 100)
		for _, process := range names[3:] {
			holds(process, 500, 532, 2400)
		}
		r.beat(1000, names...)
		r.finish()
		return slices.Contains(r.certainties(), true)
	}
	if !provenWith(7) {
		t.Fatal("with eight ends, the stretch is only possible")
	}
	if bug := knownbug.Open(t, "narrow-proof-spoiled"); !provenWith(8) {
		bug.Shows("with nine ends, the stretch is only possible")
	}
}

// narrowStretch has each of five members hold once, for about the rule's `for` or half of it, on a clock with bounds of its own width.
func narrowStretch(t *testing.T, seed uint64) (proven, lasted bool) {
	const length, micro = 60_000, ms / 1000
	r, random := groupRig(t, "processes: [a, b, c, d, e], at_least: 2, for: 60ms"), rand.New(rand.NewPCG(seed, 1))
	var sure []event.Range
	for _, process := range []string{"a", "b", "c", "d", "e"} {
		margin, start, end := 100+random.Int64N(2300), 500_000+random.Int64N(4000), 561_000+random.Int64N(4000)
		if half := 528_000 + random.Int64N(8000); random.IntN(4) == 0 {
			start = half
		} else if random.IntN(3) == 0 {
			end = half
		}
		at := func(micros int64) func(*event.Event) { return func(ev *event.Event) { ev.Time += micros * micro } }
		r.post(process, 0, ch(0), offsetWithin(margin))
		r.post(process, 0, at(start), ch(1))
		r.post(process, 0, at(start+random.Int64N(3000)))
		r.post(process, 0, at(end-random.Int64N(3000)))
		r.post(process, 0, at(end), ch(0))
		r.post(process, 1000)
		sure = append(sure, event.Range{Lo: start + margin, Hi: end - margin})
	}
	r.finish()
	twoAt := func(at int64) bool {
		return len(slices.DeleteFunc(slices.Clone(sure), func(s event.Range) bool { return at < s.Lo || at >= s.Hi })) >= 2
	}
	lasted = slices.ContainsFunc(sure, func(first event.Range) bool {
		return twoAt(first.Lo) && !slices.ContainsFunc(sure, func(s event.Range) bool { return first.Lo < s.Hi && s.Hi < first.Lo+length && !twoAt(s.Hi) })
	})
	return slices.Contains(r.certainties(), true), lasted
}
