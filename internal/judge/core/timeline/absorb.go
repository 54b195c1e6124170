package timeline

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
)

// Absorbs returns the label before which a violation would only lengthen a fold that cites a proof already, or Dawn.
// Of such violations the line needs only the last, once it has been told to Absorb the rest.
func (l *Line[W]) Absorbs(terms *Terms) int64 {
	doubts := slices.ContainsFunc(l.standing, func(s standing[W]) bool { return s.layer != violated })
	if l.fold == nil || !l.fold.kept.Proven || !terms.Storm.Has(l.fold.kept.From) || len(l.queue) > 0 || doubts {
		return column.Dawn
	}
	return min(l.fold.until, terms.Storm.End(l.fold.kept.From))
}

// Absorb has the fold stand for all violations before a label, which Absorbs must allow.
// The one at the label cannot do that for them: it may wait behind another candidate until the fold is published.
func (l *Line[W]) Absorb(label int64) {
	l.fold.lengthen(label)
	l.until[violated] = max(l.until[violated], label)
}

// needsNoProof reports whether a violation that may yet be proven is taken as it is, since its pair is in a storm.
// To wait would hold up thousands, which must then all be kept and tried. Its fold cites a proof if any of those has one.
func (l *Line[W]) needsNoProof(t *Turn, f *Finding[W]) bool {
	storms := t.Terms.Form == Pair && !t.Terms.Stretches && t.Terms.Storm.Has(f.From)
	return storms && f.wait.Kind == trial.Unproven && l.fold != nil && f.From < l.fold.until
}

// Blocked reports whether new findings would have to queue.
func (l *Line[W]) Blocked() bool { return len(l.queue) > 0 }

// FoldEnds returns the label before which the open fold would not be published in a storm, or Dawn if there is none.
func (l *Line[W]) FoldEnds() int64 {
	if l.fold == nil {
		return column.Dawn
	}
	return min(l.fold.until, l.fold.kept.From+foldSpan)
}
