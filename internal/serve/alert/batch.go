package alert

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"time"
)

const (
	// mostSent is the most episodes in one message, which is then about half a megabyte.
	mostSent = 1000
	// A receiver that takes a message is next offered at least fewestSent.
	fewestSent = 32
	// A receiver that has called a message too large gets none as large for heedFor.
	heedFor = time.Minute
)

// batch fits messages to what a receiver takes. One that is too large may be refused as such,
// or be cut off, or take too long. Or the receiver may refuse all that hold a certain episode.
type batch struct {
	// size is the most episodes to send next. It does not pass ceiling, which lapses at the time until.
	size, ceiling int
	until         time.Time
}

func newBatch() batch { return batch{size: mostSent, ceiling: mostSent} }

// choose puts last those that have just failed. Otherwise it puts news first, and then those that have waited longest.
// One that has failed alone goes only with its like.
func (b *batch) choose(due []*episode) []*episode {
	if len(due) <= b.size && !slices.ContainsFunc(due, func(e *episode) bool { return e.spurned }) {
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
	slices.SortStableFunc(due, func(x, y *episode) int {
		return cmp.Or(x.failed.Compare(y.failed), rank(x)-rank(y), x.told.Compare(y.told))
	})
	alike := slices.DeleteFunc(slices.Clone(due), func(e *episode) bool { return e.spurned != due[0].spurned })
	return alike[:min(len(alike), b.size)]
}

// adapt takes the outcome of sending some episodes.
func (b *batch) adapt(sent []*episode, err error, now time.Time) {
	tooLarge, failed := errors.Is(err, refusal(http.StatusRequestEntityTooLarge)), now
	if err == nil {
		b.size, failed = max(b.size, 2*len(sent), fewestSent), time.Time{}
	} else {
		b.size = max(len(sent)/2, 1)
	}
	for _, e := range sent {
		e.failed, e.spurned = failed, err != nil && (e.spurned || len(sent) == 1)
	}
	switch {
	case tooLarge && len(sent) > 1:
		b.ceiling, b.until = b.size, now.Add(heedFor)
	case tooLarge, now.After(b.until):
		// One episode that is too large says nothing of the others.
		b.ceiling = mostSent
	}
	b.size = min(b.size, b.ceiling)
}
