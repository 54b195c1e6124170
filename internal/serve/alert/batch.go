package alert

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
)

const (
	// mostSent is the most episodes in one message, which is then about half a megabyte.
	mostSent = 1000
	// A receiver that fails without saying why is still sent fewestSent.
	fewestSent = 32
)

// batch fits messages to what a receiver takes. One that is too large may be
// refused as such, or be cut off, or take too long.
type batch struct {
	// size is the most episodes to send next. It never again passes ceiling.
	size, ceiling int
}

func newBatch() batch { return batch{mostSent, mostSent} }

// choose puts news first, and among the rest those that have waited longest.
func (b *batch) choose(due []*episode) []*episode {
	if len(due) <= b.size {
		return due
	}
	rank := func(e *episode) int {
		switch {
		case !e.urgent():
			return 2
		case e.Kind == Violated && e.Status == firing:
			return 0
		}
		return 1
	}
	slices.SortStableFunc(due, func(x, y *episode) int { return cmp.Or(rank(x)-rank(y), x.told.Compare(y.told)) })
	return due[:b.size]
}

// adapt takes the outcome of sending some episodes.
func (b *batch) adapt(sent int, err error) {
	switch {
	case err == nil:
		b.size = max(b.size, 2*sent)
	case errors.Is(err, refusal(http.StatusRequestEntityTooLarge)):
		b.ceiling = max(sent/2, 1)
	case sent > fewestSent:
		b.size = max(sent/2, fewestSent)
	}
	b.size = min(b.size, b.ceiling)
}
