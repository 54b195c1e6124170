package past

import (
	"cmp"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// This file says what time a violation covers, for every reader. A verdict shows its Extent. A violation that is not late
// goes on until a verdict of its predicate Ends it, at that one's EndOfLast. Its condition holds on while those verdicts Continue it.

// Late reports whether a verdict is of time that its rule's own predicate has left behind. Only RULE/via/C has a slash.
func Late(v *verdict.Verdict) bool { return strings.IndexByte(v.Rule, '/') >= 0 }

// Confirms reports whether a verdict is the late proof of a stretch. It covers all the time that the stretch's own verdict does.
func Confirms(v *verdict.Verdict) bool {
	_, via, _ := strings.Cut(v.Rule, "/via/")
	cause, _, _ := strings.Cut(via, "/")
	// A relay or a late member may have that name too. Their verdicts give their own ends.
	return v.Proven && cause == verdict.LateProof && v.Until == 0
}

// Extent is the time that a verdict shows by itself. A violation lasts on until its predicate's
// next verdict, unless it is late: nothing need follow that, so it lasts as long as it cites.
func Extent(v *verdict.Verdict) Period {
	length := int64(1)
	if v.Status == verdict.Violated && Late(v) {
		length = max(cmp.Or(v.Until, CitedEnd(v))-v.From, 1)
	}
	if v.Status == verdict.Violated && !v.Folded {
		return Between(cmp.Or(v.Since, v.From), v.From+length)
	}
	return Between(v.From, max(v.To, v.From+length))
}

// Ends reports whether a verdict ends the violations that its predicate began at a time. A pair that a relay
// leaves in doubt is a span of one nanosecond, and may share that with them.
func Ends(v *verdict.Verdict, began int64) bool {
	return EndOfLast(v) > began || v.To > began+1 || v.Ended
}

// EndOfLast returns when the violation that v Ends did so. A count's next witness is dated by its own start, which may be earlier.
func EndOfLast(v *verdict.Verdict) int64 { return cmp.Or(v.Until, v.From) }

// Clears reports whether a verdict, which may be missing, shows that a condition has ceased to hold. A member's last instant does not.
func Clears(v *verdict.Verdict) bool { return v != nil && v.Status == verdict.Clear && v.To > v.From+1 }

// Continues reports whether a group's condition holds on into a verdict, if it held before.
func Continues(v *verdict.Verdict) bool {
	return v.Status == verdict.Violated && !v.Folded || v.Crosses() && !v.Ended
}

// Reach tells which lasts longest of the violations that a predicate begins at one time.
type Reach struct{ End, Overlap int64 }

// ReachOf returns a violation's. It needs no intervals beside an estimate.
func ReachOf(v *verdict.Verdict) Reach {
	switch {
	case !v.Estimated:
		return Reach{End: earliestEnd(v)}
	case v.Overlap > 0:
		return Reach{Latest, v.Overlap}
	}
	return Reach{0, v.Overlap}
}

// Exceeds reports whether r's violation lasts longer.
func (r Reach) Exceeds(o Reach) bool { return r.End > o.End || r.End == o.End && r.Overlap > o.Overlap }

// earliestEnd is the least reading at which a cited interval closed, or Latest.
func earliestEnd(v *verdict.Verdict) int64 {
	end := int64(Latest)
	for i := range v.Intervals {
		if in := &v.Intervals[i]; !in.Open {
			end = min(end, in.End)
		}
	}
	return end
}

func latestStart(v *verdict.Verdict) (start int64) {
	for i := range v.Intervals {
		start = max(start, v.Intervals[i].Start)
	}
	return start
}

// Began is a violation's From, unless its intervals show that it was going on by then, as at a change of rules.
func Began(v *verdict.Verdict) int64 {
	switch {
	case v.Margins.Known:
		if start := v.StartRange(); start.Hi < v.From {
			return start.Lo + (start.Hi-start.Lo)/2
		}
		return v.From
	case v.Estimated || len(v.Intervals) == 0:
		// Readings tell nothing where all the clocks are corrected, since those may be out alike.
		return v.From
	}
	return min(v.From, latestStart(v))
}

// CitedEnd is the time up to which a violation had lasted when it was published, as well as that is known.
func CitedEnd(v *verdict.Verdict) int64 {
	overlap := v.Overlap
	if end := earliestEnd(v); !v.Estimated && end != Latest {
		overlap = end - latestStart(v)
	}
	return max(Began(v)+overlap, v.From)
}

// Window selects the verdicts that cover any of a period. The zero value selects all but late extensions.
type Window struct {
	Period
	// Extensions selects those too. Otherwise one stands in for the verdict that it extends, where the period lacks that.
	Extensions bool
	// Surveyed holds an ordinal for each shard, and Lasting, in rising order, those of its violations
	// up to there that began before the period and last into it.
	Surveyed []uint64
	Lasting  [][]uint64
}

// LastingIn returns a shard's Lasting, if it was surveyed.
func (w *Window) LastingIn(shard int) []uint64 {
	if shard >= len(w.Lasting) {
		return nil
	}
	return w.Lasting[shard]
}

// Covers reports whether a shard's verdict is selected.
func (w *Window) Covers(shard int, ordinal uint64, v *verdict.Verdict) bool {
	switch {
	case v.Extends() && Late(v) && !w.Extensions:
		return Extent(v).Meets(w.Period) && (v.Message != verdict.WentOn || v.From <= w.From) && (v.Message != verdict.BeganEarlier || w.To <= v.Until)
	case w.Empty() || Extent(v).Meets(w.Period):
		return true
	case v.Status != verdict.Violated || v.From >= w.To || Late(v) && !Confirms(v):
		return false
	case shard >= len(w.Surveyed) || ordinal > w.Surveyed[shard]:
		return earliestEnd(v) == Latest || CitedEnd(v) > w.From
	}
	_, lasts := slices.BinarySearch(w.Lasting[shard], ordinal)
	return lasts
}
