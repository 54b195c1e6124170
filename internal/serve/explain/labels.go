package explain

import (
	"fmt"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// labelled is an event of a trace as the judge sees it.
type labelled struct {
	column.Point
	label int64
}

// labeller gives a trace's events their clocks and labels. It drops no page, and so needs no history.
type labeller struct {
	store  *column.Store
	reader *column.Reader
}

func newLabeller(epsilon int64) labeller {
	store := column.NewStore(column.Config{Epsilon: epsilon, PageEvents: event.KeyEvents})
	return labeller{store, store.NewReader()}
}

// label takes all the events of one process.
func (l labeller) label(process string, events []event.Event) ([]labelled, error) {
	track, all := l.store.NewTrack(process, nil), make([]labelled, len(events))
	var stream *column.Stream
	var encoder event.Encoder
	for i := range events {
		ev := &events[i]
		encoder.Rekey()
		encoder.Add(ev)
		f := encoder.Cut(nil)
		f.Measured = ev.Measured
		f.Measured.History = check.IsHistory(&ev.Measured)
		if ev.Doubt != nil {
			track.Suspect(ev.Incarnation, ev.Doubt)
		}
		if err := track.Add(&f, l.reader); err != nil {
			return nil, fmt.Errorf("the excerpt of %q at its event %d: %w", process, ev.Seq, err)
		}
		if head := track.Began(&f); head != nil {
			stream = head.Stream
		}
		page := l.reader.PageOf(stream, ev.Seq)
		all[i] = labelled{page.Point(int(ev.Seq - page.Seq)), track.Watermark()}
		all[i].Clock = new(*all[i].Clock)
	}
	track.Seal(track.Watermark(), l.reader)
	return all, nil
}
