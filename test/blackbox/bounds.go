//go:build unix

package main

import (
	"encoding/json"
	"math"
	"strconv"
)

// carried is the reference of a measurement that is no bound.
const carried = 1 << 50

// bound says that a clock minus a reference lay between Lo and Hi.
type bound struct{ Ref, Lo, Hi json.Number }

// references holds what true time minus each reference can still be. On one machine that
// is a constant, so if no value is left, some bound has excluded the true offset.
type references map[json.Number]*span

// narrow takes in the bounds of a tower's event i.
func (refs references) narrow(t *tower, i int, bounds []bound) {
	offset := t.offset
	if t.events[i].ahead() {
		offset += 8 * epsilon
	}
	for _, b := range bounds {
		if string(b.Ref) == strconv.Itoa(carried) {
			t.events[i].carried = true
			continue
		}
		t.events[i].refs = append(t.events[i].refs, b.Ref)
		lo, loErr := b.Lo.Int64()
		hi, hiErr := b.Hi.Int64()
		if refs[b.Ref] == nil {
			refs[b.Ref] = &span{math.MinInt64 / 2, math.MaxInt64 / 2}
		}
		left := refs[b.Ref]
		count("clock bounds", 1)
		if loErr != nil || hiErr != nil || lo > hi || lo-offset > left.to || hi-offset < left.from {
			fail("a clock bound excludes the true offset", t.name, i+1, b, offset, *left)
			continue
		}
		left.from, left.to = max(left.from, lo-offset), min(left.to, hi-offset)
	}
}

// report counts how sharp the check was.
func (refs references) report() {
	if len(refs) == 0 {
		fail("nothing tested the clock bounds")
		return
	}
	sharpest := int64(math.MaxInt64)
	for _, left := range refs {
		sharpest = min(sharpest, left.to-left.from)
	}
	count("µs left open by all the bounds on the best known reference", int(sharpest/1e3))
}
