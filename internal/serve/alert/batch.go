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
	// An episode that has failed mostFailures times in a row waits its turn with all such, since an outage fails good ones too.
	mostFailures = 3
	// A receiver that has called a message too large gets none as large for heedFor.
	heedFor = time.Minute
)

// batch fits messages to what a receiver takes. One that is too large may be refused as such,
// or be cut off, or take too long. Or the receiver may refuse all that hold a certain episode.
type batch struct {
	// size is the most episodes to send next, and resent the most of those that have failed.
	// Neither passes ceiling, which lapses at the time until.
	size, resent, ceiling int
	until                 time.Time
	// resends says that it is the turn of those that have failed.
	resends bool
}

func newBatch() batch { return batch{size: mostSent, resent: mostSent, ceiling: mostSent} }

func (e *episode) hasFailed() bool { return !e.failed.IsZero() }

// choose lets the episodes that have failed take turns with the rest, so that neither holds up the other.
// It puts last those that were refused most often, then failed most often, and then most lately.
// Otherwise it puts news first, and then those that have waited longest.
func (b *batch) choose(due []*episode) []*episode {
	if alike := slices.DeleteFunc(slices.Clone(due), func(e *episode) bool { return e.hasFailed() != b.resends }); len(alike) > 0 {
		due = alike
	}
	size := b.size
	if slices.ContainsFunc(due, (*episode).hasFailed) {
		size = b.resent
	}
	if len(due) <= size {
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
		return cmp.Or(x.refusals-y.refusals, x.failures-y.failures, x.failed.Compare(y.failed), rank(x)-rank(y), x.told.Compare(y.told))
	})
	return due[:size]
}

// adapt takes the outcome of sending some episodes.
func (b *batch) adapt(sent []*episode, err error, now time.Time) {
	tooLarge, failed := errors.Is(err, refusal(http.StatusRequestEntityTooLarge)), now
	again, half := sent[0].hasFailed(), max(len(sent)/2, 1)
	switch grown := max(2*len(sent), fewestSent); {
	case err == nil && again:
		b.size, b.resent, failed = max(b.size, grown), max(b.resent, grown), time.Time{}
	case err == nil:
		b.size, failed = max(b.size, grown), time.Time{}
	case again:
		b.resent = half
	default:
		b.size, b.resent = half, half
	}
	b.resends = !again
	status, _ := errors.AsType[refusal](err)
	refused := slices.Contains([]refusal{http.StatusBadRequest, http.StatusForbidden, http.StatusConflict, http.StatusUnprocessableEntity}, status)
	for _, e := range sent {
		if refused {
			e.refusals = min(e.refusals+1, mostFailures)
		}
		if e.failed, e.failures = failed, min(e.failures+1, mostFailures); err == nil {
			e.failures, e.refusals = 0, 0
		} else {
			// The message may have arrived, so the receiver must be told whatever holds next.
			e.owed = true
		}
	}
	switch {
	case tooLarge && len(sent) > 1:
		b.ceiling, b.until = half, now.Add(heedFor)
	case tooLarge, now.After(b.until):
		// One episode that is too large says nothing of the others.
		b.ceiling = mostSent
	}
	b.size, b.resent = min(b.size, b.ceiling), min(b.resent, b.ceiling)
}
