package storm_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/judge/storm"
)

func TestSubsetsMakeAStormOnlyOfTheirOwnKindAndTime(t *testing.T) {
	var s storm.Subsets
	unlikely := storm.Violation{From: 1e9, Unlikely: true}
	s.Note(unlikely)
	// Each has 7,315 subsets.
	s.Add(unlikely, 22, 4)
	s.Add(unlikely, 22, 4)
	if s.Exceeded(unlikely) {
		t.Error("one moment was counted twice")
	}
	unlikely.From++
	s.Add(unlikely, 22, 4)
	if !s.Exceeded(unlikely) || s.Exceeded(storm.Violation{From: unlikely.From}) {
		t.Error("the unlikely ones, and only those, should be a storm")
	}
	unlikely.From += 1e8
	if !s.Note(unlikely) || s.Exceeded(unlikely) {
		t.Error("the next 100 ms should be counted afresh, and at once")
	}
}
