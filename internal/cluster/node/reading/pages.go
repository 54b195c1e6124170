package reading

import (
	"context"
	"errors"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

const (
	// pageBytes is the size at which a page is full.
	pageBytes = 128 << 10
	// pageWait is the longest that a request waits for, or looks for, a verdict.
	pageWait = 200 * time.Millisecond
	// pageEvery is the least time between the pages of a reader that keeps up.
	pageEvery = 4 * time.Millisecond
)

// PageQuery asks for a shard's verdicts on behalf of a node that does not hold it.
type PageQuery struct {
	After int64
	// Era is that of the verdict at After, or 0.
	Era    uint32
	Filter portableFilter
	// First asks for an answer at once, and Latest for one that is up to date.
	First, Latest bool
	// SavedOnly lets a replica that is in a tie answer that it has no more.
	SavedOnly bool
	// SkipsExpired, Rejoins and Trail are the feed's.
	SkipsExpired, Rejoins bool
	Trail                 []uint32
	// ReadsMarks is false only from the fifth release, which needs an unmarked batch.
	ReadsMarks bool
}

// SuitsTie reports whether a replica that is in a tie has saved verdicts for the query.
func (q PageQuery) SuitsTie(h Replica) bool {
	return h.Tied() && !q.Latest && (h.feeds(q.After) || q.SavedOnly && h.reached(q.After))
}

// Page holds the accepted verdicts up to After. Last is the newest that is saved.
type Page struct {
	Batch       []byte
	After, Last int64
	// Eras has those from the query's verdict on.
	Eras shard.Eras
	// Forgotten says only that the query must be made again, with its whole filter.
	Forgotten bool
	err       error
}

var errCursorAhead = api.Errorf(api.CodeConflict,
	"that cursor is beyond the cluster's newest verdict; if the cluster was restored from a backup, start again without a cursor")

// reached reports whether the replica has decided the verdict with an ordinal.
func (h Replica) reached(ordinal int64) bool {
	return ordinal <= resolve(h.Machine.Verdicts(), atNewest) && h.Machine.Descent().Shard == h.Shard
}

// gate is the ordinal up to which the shard's verdicts are read from its parent.
func (d *Desk) gate(h Replica) uint64 { return d.cluster.View().Roster.Shards[h.Shard].Gate() }

// resume returns the ordinal after which a reader goes on.
func (h Replica) resume(after int64, skipsExpired bool) int64 {
	if skipsExpired {
		return max(after, resolve(h.Machine.Verdicts(), atOldest))
	}
	if descent := h.Machine.Descent(); descent.Lacks(uint64(after)) {
		// Only a restored parent moves the gate there, and it has had that time judged again.
		return int64(descent.Inherited)
	}
	return after
}

// Answer gives a page of one of the node's replicas.
func (d *Desk) Answer(ctx context.Context, h Replica, q PageQuery) (Page, error) {
	p, err := d.readPage(ctx, h, q)
	if q.Rejoins && (errors.Is(err, errCursorAhead) || errors.Is(err, errCursorLost)) {
		if q, err = d.rejoin(ctx, h, q); err == nil {
			p, err = d.readPage(ctx, h, q)
		}
	}
	p.Eras = h.Machine.Eras().From(uint64(max(q.After, 0)))
	return p, err
}

func (d *Desk) readPage(ctx context.Context, h Replica, q PageQuery) (Page, error) {
	if !h.Health.Fresh() && !q.SuitsTie(h) || h.Health.Trails() || h.Health.Misgated() || h.Machine.Descent().Shard != h.Shard {
		return Page{}, d.notServing
	}
	filter, known := d.filters.recall(q.Filter, time.Now())
	if !known {
		return Page{Forgotten: true}, nil
	}
	if q.Latest || !h.reached(q.After) {
		if _, err := h.Health.SavedEnd(ctx); err != nil {
			return Page{}, err
		}
	}
	if !h.reached(q.After) {
		return Page{}, errCursorAhead
	}
	if h.Machine.Denies(uint64(q.After), q.Era) {
		return Page{}, errCursorLost
	}
	ctx, cancel := context.WithTimeout(ctx, pageWait)
	defer cancel()
	batch := verdictlog.Batch{Unmarked: !q.ReadsMarks}
	wake, found := make(chan struct{}, 1), q.First
	reader := h.NewReader(h.resume(q.After, q.SkipsExpired), filter.Filter, wake)
	reader.window = filter.Window
	reader.log.Recall(filter.answers)
	defer func() {
		reader.Close()
		d.filters.remember(filter.Key, reader.log.Answers())
	}()
	for len(batch.Bytes()) < pageBytes {
		more, err := reader.Read(func(v *verdict.Verdict) {
			batch.Add(uint64(reader.after), v)
			found = true
		})
		if errors.Is(err, verdictlog.ErrExpired) {
			err = errVerdictsExpired
		}
		if err != nil {
			return Page{}, err
		}
		if !more && found {
			return Page{Batch: batch.Bytes(), After: reader.after, Last: reader.after}, nil
		}
		if ctx.Err() != nil {
			break
		}
		if !more {
			select {
			case <-wake:
			case <-ctx.Done():
			}
		}
	}
	return Page{Batch: batch.Bytes(), After: reader.after, Last: max(reader.after, int64(h.Saved()))}, nil
}

func (d *Desk) askPage(ctx context.Context, shard int, q PageQuery) (Page, error) {
	q.ReadsMarks = true
	return d.cluster.Page(ctx, shard, q)
}

// puller fetches one shard's pages, at most two ahead of its reader.
type puller struct {
	*Desk
	pages chan Page
	stop  context.CancelFunc
	// behind is the reader's: it says that decided verdicts are still to come.
	behind bool
}

func (d *Desk) pull(shard int, q PageQuery, wake chan<- struct{}) *puller {
	ctx, stop := context.WithCancel(d.life)
	p := &puller{Desk: d, pages: make(chan Page, 1), stop: stop, behind: true}
	go func() {
		for whole := q.Filter; ; {
			began := time.Now()
			next, err := d.askPage(ctx, shard, q)
			if next.Forgotten {
				q.Filter = whole
				continue
			}
			if next.err = err; err == nil {
				q = PageQuery{After: next.After, Filter: whole.brief(), SavedOnly: q.SavedOnly}
			}
			select {
			case p.pages <- next:
			case <-ctx.Done():
				return
			}
			select {
			case wake <- struct{}{}:
			default:
			}
			if next.After >= next.Last {
				time.Sleep(pageEvery - time.Since(began))
			}
		}
	}()
	return p
}
