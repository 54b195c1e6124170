package fence

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The old judge may have cut a group's violation or a stretch short with a gap, and stopped before it had judged that
// time again. If the new judge follows the violation through the gap, no verdict of its own says so. The fence adds one.

// noteGap takes the next saved verdict of a post.
func (f *Fence) noteGap(name uint64, p *post, v *verdict.Verdict) {
	if v.Reason != verdict.Gap || f.form(v.Rule) == Pair {
		return
	}
	f.gaps[name] = append(f.gaps[name], event.Range{Lo: v.From, Hi: v.To})
	if p.judged != unheard || p.reached > math.MinInt64 || f.Stood == nil {
		return
	}
	if stood := f.Stood(v.Predicate); stood != nil && stood.From < v.From {
		p.judged, p.standing = end(stood), stood
	}
}

// regain says that the new judge has passed a predicate's gaps up to a label. held is as in the verdict that would come there.
func (f *Fence) regain(name uint64, standing *verdict.Verdict, label int64, held event.Range) {
	gaps := f.gaps[name]
	for len(gaps) > 0 && gaps[0].Lo < label {
		if standing != nil {
			v := *standing
			v.From, v.Until, v.Held = max(v.From, gaps[0].Lo), min(label, gaps[0].Hi), held
			if v.Since, v.Margins = 0, (verdict.Margins{}); isNews(&v, gaps[0]) {
				f.regained = append(f.regained, v)
			}
		}
		if gaps[0].Lo = label; label >= gaps[0].Hi {
			gaps = gaps[1:]
		}
	}
	if f.gaps[name] = gaps; len(gaps) == 0 {
		delete(f.gaps, name)
	}
}

// regainRest is for a late violation that repeats a saved one. The old judge may have published only its first part.
func (f *Fence) regainRest(saved finding, v *verdict.Verdict) {
	if saved.late && v.Late() && !v.Folded && v.Until > max(saved.to, v.From)+int64(v.Epsilon) {
		rest := v.Clone()
		rest.Predicate, rest.From = f.named(baseRule(v), v.Predicate), max(saved.to, v.From)
		rest.Since, rest.Margins = 0, verdict.Margins{}
		f.regained = append(f.regained, *rest)
	}
}

// isNews reports whether an extension has all of some time, or more of it than two judges may differ by in dating an end.
func isNews(v *verdict.Verdict, of event.Range) bool {
	return v.Until-v.From >= min(of.Width(), int64(v.Epsilon)+1)
}

// payRegained publishes those times as extensions, but for what the old judge's late verdicts have.
func (f *Fence) payRegained(emit func(*verdict.Verdict)) {
	for _, whole := range f.regained {
		found := slices.Clone(f.findings[f.nameOf(whole.Rule, whole.Processes)])
		found = slices.DeleteFunc(found, func(s finding) bool { return !s.late || s.from >= whole.Until })
		slices.SortStableFunc(found, func(a, b finding) int { return cmp.Compare(a.from, b.from) })
		from := whole.From
		for _, s := range append(found, finding{from: whole.Until}) {
			part := whole
			part.From, part.Until, part.Message = from, s.from, verdict.AlsoHeld
			if isNews(&part, event.Range{Lo: whole.From, Hi: whole.Until}) && f.Owns(whole.Rule, whole.Processes) {
				// Each has a name of its own, since several fences may give them in any order.
				part.Predicate = f.named(whole.Rule+verdict.Via+"handover-gap/"+strconv.FormatInt(from, 10), whole.Predicate)
				emit(&part)
			}
			from = max(from, s.to)
		}
	}
	f.regained = nil
}

func (f *Fence) visitGaps(c *serial.Codec) {
	serial.Slice(c, &f.regained, func(v *verdict.Verdict) { visitVerdict(c, v) })
	visitMap(c, f.gaps, func(gaps *[]event.Range) {
		serial.Slice(c, gaps, func(gap *event.Range) { serial.Ints(c, &gap.Lo, &gap.Hi) })
	})
}
