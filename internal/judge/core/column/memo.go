package column

import (
	"fmt"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A shard stores each page's head beside its frames, as the memo of a chunk of history. So old events can be
// read with their labels, clocks and states by any goroutine, and without the judge.

// memoVersion is above those of the earlier judge's memos, which begin with theirs too.
// A memo that has leads is marked as ledMemo, since the sixth release cannot read those.
const memoVersion, ledMemo = 64, serial.Seventh

// Memo returns the form that ReadPage reads. The caller must not change it.
func (h *Head) Memo() []byte {
	if h.memo != nil {
		return h.memo
	}
	const usual = 640
	version := byte(memoVersion)
	if led := func(c *clock.Clock) bool { return c != nil && c.Is(clock.Led) }; h.Follower.Leads != "" || led(h.Last.Clock) || led(h.Opener.Clock) {
		version = ledMemo
	}
	c := serial.Writer(version, make([]byte, 0, usual+len(h.State.Values)))
	(*Reader).visitHead(nil, c, h)
	return c.Bytes()
}

// WithoutLeads returns a memo in the form that the sixth release reads. Its drag still limits what offsets prove.
func WithoutLeads(memo []byte) ([]byte, error) {
	if len(memo) == 0 || memo[0] != ledMemo {
		return memo, nil
	}
	h, err := ReadHead(memo)
	if err != nil {
		return nil, err
	}
	h.Follower.Leads, h.Last.Clock, h.Opener.Clock = "", h.Last.Clock.WithoutLeads(), h.Opener.Clock.WithoutLeads()
	return h.Memo(), nil
}

// IsMemo reports whether a chunk's memo is a Head's.
func IsMemo(memo []byte) bool { return len(memo) > 0 && memo[0] >= memoVersion }

// Reached returns the label of the event before the page, which a seal leaves below Label. It is Dawn if there was none.
func (h *Head) Reached() int64 {
	if h.Label == h.Sealed.Hi {
		return h.Sealed.Lo
	}
	return h.Label
}

// ReadPage decodes a page from its memo and its first frames. No rule classifies it.
func ReadPage(memo []byte, frames []event.Frame) (*Page, error) {
	r := NewStore(Config{}).NewReader()
	head, err := r.readMemo(memo)
	if err != nil {
		return nil, err
	}
	b, err := r.readPage(head, frames)
	return b.page, err
}

// MemoAfter returns the memo of a page that would begin with the key frame which follows a page's first frames.
func MemoAfter(memo []byte, frames []event.Frame) ([]byte, error) {
	r := NewStore(Config{}).NewReader()
	head, err := r.readMemo(memo)
	if err != nil || len(frames) == 0 {
		return memo, err
	}
	b, err := r.readPage(head, frames)
	if err != nil {
		return nil, err
	}
	next := b.page.next()
	next.Follower, next.Epsilon, next.Before = b.follower, head.Epsilon, b.page.Hull
	next.Before.Include(&head.Before)
	return next.Memo(), nil
}

// DoubtBefore returns what an export must carry if it begins at a row of the page that ReadPage gives.
func DoubtBefore(memo []byte, frames []event.Frame, row int) (*event.Doubt, error) {
	r := NewStore(Config{}).NewReader()
	head, err := r.readMemo(memo)
	if err != nil {
		return nil, err
	}
	b, t := builder{limit: row}, new(Track)
	b.start(t, head, &Page{}, r)
	for i := 0; len(b.page.Records) < row && err == nil; i++ {
		err = b.add(t, &frames[i], r)
	}
	return b.follower.Doubt(), err
}

// ReadHead decodes a memo.
func ReadHead(memo []byte) (*Head, error) { return NewStore(Config{}).NewReader().readMemo(memo) }

func (r *Reader) readMemo(memo []byte) (*Head, error) {
	head := new(Head)
	if err := r.readMemoInto(head, memo); err != nil {
		return nil, err
	}
	return head, nil
}

func (r *Reader) readMemoInto(head *Head, memo []byte) error {
	c := serial.Reader(memoVersion, ledMemo, memo)
	r.visitHead(c, head)
	if err := c.Close(); err != nil {
		return fmt.Errorf("reading a memo: %w", err)
	}
	return nil
}

func (r *Reader) readPage(head *Head, frames []event.Frame) (b builder, _ error) {
	var t Track
	b.start(&t, head, &Page{}, r)
	for i := range frames {
		if err := b.add(&t, &frames[i], r); err != nil {
			return builder{}, err
		}
	}
	return b, nil
}

// FirstLabel returns that of the first event of a key frame which begins an incarnation, unless an earlier incarnation's would raise it.
func FirstLabel(f *event.Frame, epsilon int64) (int64, error) {
	s := NewStore(Config{Epsilon: epsilon, Midway: true})
	t := s.NewTrack(f.Process, nil)
	err := t.Add(f, s.NewReader())
	return t.Begin, err
}
