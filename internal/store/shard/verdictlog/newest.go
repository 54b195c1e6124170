package verdictlog

import (
	"context"
	"errors"
	"slices"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A search backwards reads stretches of the log forwards, each longer than the last.
const shortestStretch, longestStretch = 1 << 8, 1 << 16

// Found is a verdict whose intervals have only their streams.
type Found struct {
	Ordinal uint64
	Verdict verdict.Verdict
}

// LastUse returns the ordinal of the newest verdict, of any kind, whose predicate the filter accepts, or else
// that at which the sealed generations end. It must not run at the same time as the writer.
func (l *Log) LastUse(filter Filter) uint64 {
	return lastUse(l.table.slots, l.table.lastUsed, l.generation, filter.Predicate)
}

// KeepsRule reports whether any verdict of a rule has yet to expire, but for the spans of quiet pairs.
// It must not run at the same time as the writer.
func (l *Log) KeepsRule(rule string) bool {
	t := &l.table
	return lastUse(t.slots, t.lastUsed, t.sealedRules[rule], func(p *verdict.Predicate) bool { return countedAs(p.Rule) == rule }) > l.expired
}

// lastUse returns the newest use of an accepted slot, or an ordinal if that is later.
func lastUse(slots []*slot, lastUsed []uint64, ordinal uint64, accepts func(*verdict.Predicate) bool) uint64 {
	for number, s := range slots {
		if s != nil && lastUsed[number] > ordinal && accepts(s.predicate) {
			ordinal = lastUsed[number]
		}
	}
	return ordinal
}

// lastSealedUse is LastUse for the sealed generation of a verdict, and also returns that generation. It may stop early if ctx ends.
func (l *Log) lastSealedUse(ctx context.Context, filter Filter, ordinal uint64) (last, generation uint64, _ error) {
	_, slots, err := l.blockAfter(ordinal - 1)
	if err != nil || slots.sealed == nil {
		return ordinal, slots.generation, err
	}
	last = slots.generation
	for i := range slots.sealed.pages {
		p, err := slots.sealed.readPage(i)
		if err != nil || ctx.Err() != nil {
			return ordinal, slots.generation, err
		}
		last = lastUse(p.slots, p.lastUsed, last, filter.Predicate)
	}
	return last, slots.generation, nil
}

// Newest returns up to limit of the verdicts that the filter accepts, newest first,
// from those after one ordinal and up to another. When ctx ends it returns what it
// has, and says that the search was cut short. It leaves out extensions, and the spans of quiet pairs.
func (l *Log) Newest(ctx context.Context, filter Filter, after, upTo uint64, limit int) (found []Found, cut bool, err error) {
	// The tables after this ordinal have been searched.
	searched := upTo
	for stretch := uint64(shortestStretch); len(found) < limit; stretch = min(2*stretch, longestStretch) {
		expired, _ := l.Bounds()
		floor := max(after, expired)
		if upTo <= floor {
			break
		}
		select {
		case <-ctx.Done():
			return found, true, nil
		default:
		}
		if stretch == longestStretch && upTo <= searched {
			// Such verdicts are rare, so a table may show that there are none for a long way.
			last, generation, err := l.lastSealedUse(ctx, filter, upTo)
			if err != nil && !errors.Is(err, ErrExpired) {
				return nil, false, err
			}
			upTo, searched = min(upTo, last), generation
			continue
		}
		from := upTo - min(stretch, upTo-floor)
		some, from, err := l.lastOf(filter, from, upTo, limit-len(found))
		if errors.Is(err, ErrExpired) {
			continue
		} else if err != nil {
			return nil, false, err
		}
		slices.Reverse(some)
		found, upTo = append(found, some...), from
	}
	return found, false, nil
}

// lastOf reads one stretch, and keeps its last verdicts. The stretch reaches back to
// ordinal from, which is further than asked if it began among quiet pairs.
func (l *Log) lastOf(filter Filter, after, upTo uint64, limit int) (found []Found, from uint64, err error) {
	r := l.NewReader(after, filter, nil)
	r.skipsGroups = true
	defer r.Close()
	keep := func(v *verdict.Verdict) {
		if r.After() <= upTo && !v.Extends() {
			found = append(found[max(len(found)+1-limit, 0):], Found{r.After(), *v})
			// States are valid only during this call.
			streams := make([]verdict.Interval, len(v.Intervals))
			for i := range streams {
				streams[i].Stream = v.Intervals[i].Stream
			}
			found[len(found)-1].Verdict.Intervals = streams
		}
	}
	for more := true; more && err == nil && r.After() < upTo; {
		more, err = r.Read(keep)
	}
	if r.passedGroup != 0 {
		after = min(after, r.passedGroup-1)
	}
	return found, after, err
}
