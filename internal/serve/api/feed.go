package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Readers that ask for the same verdicts, and have come to the same cursor, share a feed. So
// a verdict is decoded, written as JSON and compressed once for them all. A feed has no
// goroutine: whichever reader is free makes the next batch, and one that stalls holds up none.

// A feed keeps up to these for its slower readers. One that is further behind starts a feed of its own.
const keptBytes, keptBatches = 4 << 20, 256

// Feeds that have been behind for over behindAfter take turns of about catchUpTurn, a few at a time. So a crowd
// that asks for old verdicts leaves the cores to saving and to live followers, and holds no memory while it waits.
const behindAfter, catchUpTurn = time.Second, 10 * time.Millisecond

// selection is what a reader asks for.
type selection struct {
	filter Filter
	coding string
}

// place is where a feed stands. Feeds in the same place will make the same bytes.
type place struct {
	selection [sha256.Size]byte
	cursor    string
}

// feeds lets readers find each other. Its lock also guards all feeds' and tickets' lists and counts.
type feeds struct {
	backend  Backend
	mu       sync.Mutex
	caughtUp map[place]*feed
	// catchingUp has a token for each feed that is having its turn.
	catchingUp chan struct{}
}

type feed struct {
	// The reader that has put a token in turn may use subscription, lines, lineCursor and packed.
	turn         chan struct{}
	subscription Subscription
	lines        jsonl.Lines
	lineCursor   []byte
	// packed is the batch so far, if it is compressed. That is done in pieces, so that its text is never large.
	packed []byte
	// level is when it last had all that was decided.
	level time.Time

	// place follows the newest batch. more says that other verdicts are decided, and err that none will come.
	place
	more bool
	err  error
	// placed says that the place tells all that is to come, so that the feed may be shared.
	placed bool
	// batches are those that some reader has yet to write, and first is the number of the oldest.
	batches     []*batch
	first, size int
	// grown is closed at the next batch.
	grown   chan struct{}
	readers int
	spare   []byte
}

// batch is some verdicts as they are sent, which may be none, and the cursor after them.
type batch struct {
	data      []byte
	cursor    string
	verdicts  int
	unwritten int
	// apart is the subscription's Apart at the cursor.
	apart int
	// slight says that it is not worth a write by itself.
	slight bool
}

// ticket is one reader's position in a feed.
type ticket struct {
	*feeds
	selection
	feed *feed
	// next is the number of the first batch that it has not written, and cursor follows the one before.
	next   int
	cursor string
	// apart is that batch's too. began is the cursor that the reader gave.
	apart int
	began string
}

func newFeeds(backend Backend) *feeds {
	return &feeds{backend: backend, caughtUp: map[place]*feed{}, catchingUp: make(chan struct{}, max(runtime.GOMAXPROCS(0), 2))}
}

func (fs *feeds) open(after string, s selection) (*ticket, error) {
	t := &ticket{feeds: fs, selection: s, cursor: after, began: after}
	return t, t.startFeed()
}

func (t *ticket) startFeed() error {
	after := t.cursor
	if strand := t.filter.Strand; strand.Of > 0 && t.feed != nil {
		head, tail := PlacesOf(t.began).Around(strand.Shard)
		after = head + t.cursor + tail
	}
	subscription, err := t.backend.Subscribe(after, t.filter)
	if err != nil {
		return err
	}
	t.cursor = subscription.Cursor()
	at := place{sha256.Sum256(fmt.Appendf(nil, "%#v", t.selection)), t.cursor}
	t.moveTo(&feed{turn: make(chan struct{}, 1), subscription: subscription, lines: jsonl.Lines{Marked: t.coding == Snappy}, place: at, more: true, grown: make(chan struct{})})
	return nil
}

// moveTo joins a feed after its newest batch.
func (t *ticket) moveTo(f *feed) {
	t.mu.Lock()
	deserted := t.switchTo(f)
	t.mu.Unlock()
	deserted.close()
}

func (t *ticket) close() { t.moveTo(nil) }

// switchTo needs the lock. It returns the old feed if that has no reader left.
func (t *ticket) switchTo(f *feed) (deserted *feed) {
	if old := t.feed; old != nil {
		t.passTo(old.first + len(old.batches))
		if old.readers--; old.readers == 0 {
			t.unlist(old)
			deserted = old
		}
	}
	if t.feed = f; f != nil {
		t.next = f.first + len(f.batches)
		f.readers++
	}
	return deserted
}

func (f *feed) close() {
	if f != nil {
		f.subscription.Close()
	}
}

func (fs *feeds) unlist(f *feed) {
	if fs.caughtUp[f.place] == f {
		delete(fs.caughtUp, f.place)
	}
}

// passTo needs the lock. It gives up the batches before a number, and frees those that nobody needs.
func (t *ticket) passTo(next int) {
	f := t.feed
	for n := max(t.next, f.first); n < next; n++ {
		f.batches[n-f.first].unwritten--
	}
	for t.next = next; len(f.batches) > 0 && f.batches[0].unwritten == 0; f.dropOldest() {
		if data := f.batches[0].data; cap(data) > cap(f.spare) {
			f.spare = data
		}
	}
}

func (f *feed) dropOldest() {
	f.first, f.size = f.first+1, f.size-len(f.batches[0].data)
	f.batches = slices.Delete(f.batches, 0, 1)
}

// written moves past the batches that take returned, whose memory may then be used again.
func (t *ticket) written(batches []*batch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(batches) > 0 {
		last := batches[len(batches)-1]
		t.cursor, t.apart = last.cursor, last.apart
		t.passTo(t.next + len(batches))
	}
}

// share lets other readers join this one, or joins them, if it has written all that is decided.
func (t *ticket) share() {
	var deserted *feed
	t.mu.Lock()
	switch f, other := t.feed, t.caughtUp[t.feed.place]; {
	case !t.atEnd() || !f.placed || other == f:
	case other == nil:
		t.caughtUp[f.place] = f
	default:
		deserted = t.switchTo(other)
	}
	t.mu.Unlock()
	deserted.close()
}

// atEnd needs the lock.
func (t *ticket) atEnd() bool {
	f := t.feed
	return !f.more && f.err == nil && t.next == f.first+len(f.batches)
}

// finished reports whether it has written all that was decided when its feed last looked.
func (t *ticket) finished() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.atEnd()
}

// take appends the next batches to room, and waits for one until due ends. An error follows those batches.
func (t *ticket) take(due context.Context, room []*batch) ([]*batch, error) {
	for {
		f := t.feed
		t.mu.Lock()
		dropped, grown, err := t.next < f.first, f.grown, f.err
		// A reader that stalls keeps what it has taken, so that is no more than a write.
		for i, size := t.next-f.first, 0; !dropped && i < len(f.batches); i++ {
			if size >= writeSize {
				err = nil
				break
			}
			room, size = append(room, f.batches[i]), size+len(f.batches[i].data)
		}
		t.mu.Unlock()
		if dropped {
			if err := t.startFeed(); err != nil {
				return room, err
			}
			continue
		}
		if len(room) > 0 || err != nil {
			return room, err
		}
		if !t.await(due, grown) {
			return room, nil
		}
	}
}

// await makes the next batch, or waits while another reader does. It reports false if due ends first.
func (t *ticket) await(due context.Context, grown <-chan struct{}) bool {
	select {
	case t.feed.turn <- struct{}{}:
	default:
		select {
		case t.feed.turn <- struct{}{}:
		case <-grown:
			return true
		case <-due.Done():
			return false
		}
	}
	select {
	case <-grown:
	default:
		t.extend(due)
	}
	<-t.feed.turn
	return true
}

// extend makes a batch of what is decided, up to the size of a write. It needs the turn.
func (t *ticket) extend(due context.Context) {
	f, b := t.feed, &batch{}
	if !f.more {
		_ = f.subscription.Wait(due) // Once that has ended, the reader needs a fresh cursor.
		f.level = time.Now()
	}
	emit := func(v *verdict.Verdict) {
		f.lineCursor = f.subscription.AppendCursor(f.lineCursor[:0])
		f.lines.Add(v, f.lineCursor)
		b.verdicts++
	}
	var more bool
	var err error
	for again := true; again; {
		endTurn, began := t.awaitCatchUp(), time.Now()
		for again && time.Since(began) < catchUpTurn {
			more, err = f.subscription.Read(emit)
			if t.coding != "" && len(f.lines.Text) >= writeSize {
				t.pack()
			}
			again = more && err == nil && max(len(f.lines.Text), len(f.packed)) < writeSize && due.Err() == nil
		}
		endTurn()
	}
	b.cursor, b.slight = f.subscription.Cursor(), len(f.lines.Text) < busyWrite && f.packed == nil && !more
	if b.apart = f.subscription.Apart(); b.verdicts > 0 {
		b.data = t.encode()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unlist(f)
	f.cursor, f.more, f.err, f.placed = b.cursor, more, err, f.subscription.Placed()
	b.unwritten, f.batches, f.size = f.readers, append(f.batches, b), f.size+len(b.data)
	for len(f.batches) > keptBatches || len(f.batches) > 1 && f.size > keptBytes {
		f.dropOldest()
	}
	close(f.grown)
	f.grown = make(chan struct{})
}

// awaitCatchUp returns at once unless the feed is behind.
func (t *ticket) awaitCatchUp() (endTurn func()) {
	f := t.feed
	if time.Since(f.level) < behindAfter {
		return func() {}
	}
	select {
	case t.catchingUp <- struct{}{}:
	default:
		t.mu.Lock()
		f.lines.Text, f.lines.Marks = append([]byte(nil), f.lines.Text...), append([]jsonl.Mark(nil), f.lines.Marks...)
		f.packed, f.spare = append([]byte(nil), f.packed...), nil
		t.mu.Unlock()
		t.catchingUp <- struct{}{}
	}
	return func() { <-t.catchingUp }
}

func (t *ticket) takeSpare() []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	spare := t.feed.spare[:0]
	t.feed.spare = nil
	return spare
}

// pack compresses the feed's text.
func (t *ticket) pack() {
	f := t.feed
	if f.packed == nil {
		f.packed = t.takeSpare()
	}
	f.packed = compressors[t.coding](f.packed, f.lines.Text, f.lines.Marks)
	f.lines.Reset(f.lines.Text)
}

// encode takes the feed's verdicts, and returns them as they are sent.
func (t *ticket) encode() (data []byte) {
	f := t.feed
	if t.coding == "" {
		data = f.lines.Text
		f.lines.Reset(t.takeSpare())
		return data
	}
	if len(f.lines.Text) > 0 {
		t.pack()
	}
	data, f.packed = f.packed, nil
	return data
}
