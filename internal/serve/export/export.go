// Package export writes saved events as text. It runs in a node for HTTP, and in the
// command line, which spares the node all but the reading.
package export

import (
	"cmp"
	"context"
	"runtime"
	"strconv"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
)

// Chunks are read ahead of the writing, up to these, so that the events which their stamps name have mostly been read too.
const leastAhead, aheadEach, aheadBytes = 384, 2, 32 << 20

// mostCores can keep any disk or link busy.
const mostCores = 8

// CSVHeader is the first line of that form, which has no stamps and no clock bounds.
const CSVHeader = "process,incarnation,seq,time,state,gap,last\n"

// Options say how to write.
type Options struct {
	CSV bool
	// Pace, if set, is called before each short spell of work, and what it returns after. An error ends the export.
	Pace func(context.Context) func() error
}

// Write passes a plan's events to write, as whole lines with their number. Each process's are in order.
func Write(ctx context.Context, from past.Source, plan *past.Plan, o Options, write func(text []byte, events int) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if o.Pace == nil {
		o.Pace = func(ctx context.Context) func() error { return ctx.Err }
	}
	p := pipeline{Options: o, readings: newReadings(from), write: write}
	var ahead []past.Piece
	size := 0
	for pieces, err := range plan.Read(ctx, from) {
		for i := 0; i < len(pieces) && err == nil; i++ {
			ahead, size = append(ahead, pieces[i]), size+pieces[i].Size()
			if !o.CSV && len(plan.Excerpts) > 1 {
				p.readings.offer(pieces[i].Chunk)
			}
			for ; err == nil && (len(ahead) > max(leastAhead, aheadEach*len(plan.Excerpts)) || size > aheadBytes); ahead = ahead[1:] {
				err, size = p.start(ctx, ahead[0]), size-ahead[0].Size()
			}
		}
		if err != nil {
			return err
		}
	}
	for _, piece := range ahead {
		if err := p.start(ctx, piece); err != nil {
			return err
		}
	}
	for _, w := range p.busy {
		if err := p.finish(w); err != nil {
			return err
		}
	}
	return nil
}

// pipeline writes pieces in the order in which they were started.
type pipeline struct {
	Options
	readings *readings
	write    func([]byte, int) error
	busy     []*worker
}

type worker struct {
	decoder event.Decoder
	stamps  StampFiller
	text    []byte
	events  int
	done    chan error
}

func (p *pipeline) start(ctx context.Context, piece past.Piece) error {
	var w *worker
	if len(p.busy) < 2*min(runtime.GOMAXPROCS(0), mostCores) {
		w = &worker{stamps: StampFiller{readings: p.readings}, done: make(chan error, 1)}
	} else {
		w, p.busy = p.busy[0], p.busy[1:]
		if err := p.finish(w); err != nil {
			return err
		}
	}
	p.busy = append(p.busy, w)
	go func() {
		rest := p.Pace(ctx)
		w.done <- cmp.Or(w.render(ctx, &piece, p.CSV), rest())
	}()
	return nil
}

func (p *pipeline) finish(w *worker) error {
	if err := <-w.done; err != nil {
		return err
	}
	return p.write(w.text, w.events)
}

func (w *worker) render(ctx context.Context, piece *past.Piece, asCSV bool) error {
	w.text, w.events = w.text[:0], 0
	of := piece.Of
	first := max(of.First, piece.Pos)
	return piece.Events(&w.decoder, first, of.End, func(ev *event.Event) error {
		pos := first + uint64(w.events)
		w.events++
		if asCSV {
			w.text = appendCSV(w.text, ev)
			return nil
		}
		of.Annotate(ev, pos)
		err := w.stamps.Fill(ctx, ev)
		w.text = jsonl.AppendEvent(w.text, ev)
		return err
	})
}

func appendCSV(b []byte, ev *event.Event) []byte {
	b = strconv.AppendUint(append(appendField(b, AsText(ev.Process)), ','), ev.Incarnation, 10)
	b = append(jsonl.AppendTime(append(strconv.AppendUint(append(b, ','), ev.Seq, 10), ','), ev.Time), ',')
	if ev.HasState {
		b = appendField(b, string(jsonl.AppendState(b, ev.State)[len(b):]))
	}
	return append(strconv.AppendBool(append(strconv.AppendBool(append(b, ','), ev.Gap), ','), ev.Last), '\n')
}

// AsText keeps a spreadsheet from taking a name for a formula. A name that begins with the mark gets one too, so that it can be undone.
func AsText(name string) string {
	if strings.IndexAny(name, "=+-@\t\r'") == 0 {
		return "'" + name
	}
	return name
}

func appendField(b []byte, text string) []byte {
	if !strings.ContainsAny(text, "\",\r\n") {
		return append(b, text...)
	}
	b = append(b, '"')
	for i := range len(text) {
		b = append(b, text[i])
		if text[i] == '"' {
			b = append(b, '"')
		}
	}
	return append(b, '"')
}
