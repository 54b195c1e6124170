package timeline

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A fold spans at most foldSpan, or unlikelySpan if all its violations are unlikely.
const (
	foldSpan     = int64(100 * time.Millisecond)
	unlikelySpan = int64(time.Second)
)

// fold is a violation that is held back, to stand for those that follow it in a storm.
type fold struct {
	// kept is Folded once it stands for more than itself.
	kept *verdict.Verdict
	// until is the label before which others may join it, and due the time at which a silence ends it.
	until int64
	due   time.Duration
}

func (f *fold) over(t *Turn, reached int64) bool {
	return reached >= min(f.until, t.Limit) || !t.patient(f.due)
}

func within(r event.Range, label int64) bool { return r.Lo <= label && label < r.Hi }

// foldNewest takes back the violation that was just published, if it may fold or must follow a fold.
func (l *Line[W]) foldNewest(t *Turn, v *verdict.Verdict) {
	unlikely := v.Likelihood() == verdict.Unlikely
	storm := within(t.Terms.Storm, v.From)
	folds := (storm || unlikely && within(t.Terms.Drizzle, v.From)) && l.until[away] <= v.From
	if l.fold != nil && folds && l.fold.join(t, v, unlikely) {
		return
	}
	if l.fold == nil && !folds {
		return
	}
	kept := t.Out.takeBack()
	l.unfold(t)
	l.advance(t, kept.From)
	if !folds {
		l.put(t, kept)
		return
	}
	span := foldSpan
	if unlikely {
		span = unlikelySpan
	}
	l.fold = &fold{kept: kept, until: kept.From + span, due: t.Now + time.Duration(unlikelySpan)}
}

// join takes in the newest verdict, unless that would make the fold too long. The fold cites the most certain.
func (f *fold) join(t *Turn, v *verdict.Verdict, unlikely bool) bool {
	from, until, to := f.kept.From, f.until, v.From+1
	if !unlikely {
		until = min(until, from+foldSpan)
	}
	if v.From >= until {
		return false
	}
	if v.Proven && !f.kept.Proven || !unlikely && f.kept.Likelihood() == verdict.Unlikely {
		f.kept = t.Out.takeBack()
	} else {
		t.Out.Verdicts = t.Out.Verdicts[:len(t.Out.Verdicts)-1]
	}
	f.kept.From, f.kept.To, f.kept.Folded, f.kept.Margins, f.until = from, to, true, verdict.Margins{}, until
	return true
}

// unfold publishes the fold, if there is one.
func (l *Line[W]) unfold(t *Turn) {
	if l.fold != nil {
		l.put(t, l.fold.kept)
		l.fold = nil
	}
}
