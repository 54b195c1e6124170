package pages_test

import (
	"errors"
	"testing"

	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/pages"
	"github.com/skewmon/skewmon/internal/store/shard/pages/pagestest"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// expiring is a history that expires after so many reads.
type expiring struct {
	pages.Chunks
	reads int
}

func (e *expiring) Read(pos uint64) (history.Chunk, error) {
	if e.reads--; e.reads < 0 {
		return history.Chunk{}, history.ErrExpired
	}
	return e.Chunks.Read(pos)
}

func TestEveryQuestionSaysSoIfHistoryExpiresAtAnyOfItsReads(t *testing.T) {
	drafts, shard := coretest.NewStory(t, "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: ['*'], when: a.ch == b.ch}]}"), pagestest.New(5*ms, 1)
	for at := range int64(40) {
		if err := shard.Save(coretest.FrameOf(drafts.Draft("a", at, max(at%8-5, 0)))); err != nil {
			t.Fatal(err)
		}
	}
	shard.Expire("a", 10)
	for at := t0 + 5*ms; at < t0+45*ms; at += 5 * ms {
		for name, ask := range map[string]func(*pages.Reader){
			"Describe":  func(r *pages.Reader) { r.Describe() },
			"StateAt":   func(r *pages.Reader) { r.StateAt(at) },
			"Excerpt":   func(r *pages.Reader) { r.Excerpt(past.Selection{Period: past.Between(at, at+9*ms)}) },
			"Place":     func(r *pages.Reader) { r.Place(at) },
			"Ending":    func(r *pages.Reader) { r.Ending(event.Stream{Process: "a", Incarnation: 1}, 16, 15) },
			"MarksFrom": func(r *pages.Reader) { r.MarksFrom(20) },
			"Print":     func(r *pages.Reader) { r.Print(20) },
			"After":     func(r *pages.Reader) { r.After(&copying.Print{Label: at}) },
		} {
			for reads, failed := 0, true; failed; reads++ {
				p := shard.Reader("a").Process
				chunks := &expiring{p.History, reads}
				p.History = chunks
				r := pages.NewReader(p)
				ask(r)
				if failed = chunks.reads < 0; failed != errors.Is(r.Err(), history.ErrExpired) {
					t.Fatalf("%s: after %d reads, the error is %v", name, reads, r.Err())
				}
			}
		}
	}
}
