// Package coretest helps to test the judge and its kernels: a rig that keeps history and verdicts, stories
// that are told event by event, and a harness that audits generated executions against true time.
package coretest

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// History is a core's History in memory.
type History map[event.Stream][]event.Frame

// Frames implements column.History.
func (h History) Frames(stream event.Stream, seq uint64, count int) ([]event.Frame, error) {
	frames := h[stream]
	first := sort.Search(len(frames), func(i int) bool { return frames[i].Seq >= seq })
	end := sort.Search(len(frames), func(i int) bool { return frames[i].Seq >= seq+uint64(count) })
	if first == end {
		return nil, errors.New("no such frames")
	}
	return frames[first:end], nil
}

// Rig keeps a judge's history and verdicts.
type Rig struct {
	testing.TB
	*Judge
	Config   core.Config
	History  History
	Archive  *Archive
	Verdicts []verdict.Verdict
	// Dates has those from which each later version of the rules was to apply.
	Dates []int64
}

// Parse returns the rules of a YAML text.
func Parse(t testing.TB, source string) *rules.Set {
	t.Helper()
	set, err := rules.Parse([]byte(source), "")
	if err != nil {
		t.Fatal(err)
	}
	return set
}

// NewRig starts a judge on the rules of a YAML text. It fills in the rules, history and outputs of the configuration.
func NewRig(t testing.TB, source string, c core.Config) *Rig {
	t.Helper()
	r := &Rig{TB: t, Archive: NewArchive()}
	r.History = r.Archive.History
	c.Rules, c.History, c.Archive = Parse(t, source), r.History, r.Archive
	c.Emit = func(v *verdict.Verdict) { r.Verdicts = append(r.Verdicts, *v.Clone()) }
	c.EmitGroup = func(g *verdict.GroupClear) {
		everyone := make([]int32, len(g.Members))
		for i := range everyone {
			everyone[i] = int32(i)
		}
		for _, v := range g.Spans(0, everyone) {
			c.Emit(v)
		}
	}
	c.Versions = map[uint64]*rules.Set{}
	r.Config, r.Judge = c, start(t, c, core.New)
	return r
}

// Restore replaces the judge with one from its checkpoint, which goes by the present Config.
func (r *Rig) Restore() {
	r.Helper()
	r.restore(r.Config)
}

// Save adds frames, and judges all that it can.
func (r *Rig) Save(frames ...event.Frame) {
	r.Helper()
	r.Put(frames...)
	r.Settle()
}

// Put adds frames, and judges nothing.
func (r *Rig) Put(frames ...event.Frame) {
	r.Helper()
	for i := range frames {
		// As in a file that is checked.
		m := &frames[i].Measured
		m.History = m.History || m.N == 0 && m.Arrived == 0
	}
	offers := make([]core.Offer, len(frames))
	for i := range frames {
		offers[i] = core.Offer{Frame: &frames[i], Archived: true}
	}
	r.Take(offers)
	for i, f := range frames {
		if offers[i].Err != nil {
			r.Fatalf("%v from seq %d: %v", f.Stream, f.Seq, offers[i].Err)
		}
		if offers[i].Head != nil {
			r.Archive.Keep(offers[i].Head)
		}
		r.History[f.Stream] = append(r.History[f.Stream], f)
	}
}

// Settle judges all that it can.
func (r *Rig) Settle() {
	r.Helper()
	r.Steps(math.MaxInt)
}

// Steps takes at most so many, and reports whether there is more to judge.
func (r *Rig) Steps(n int) (more bool) {
	r.Helper()
	for more = true; more && n > 0; n-- {
		var err error
		more, err = r.Step()
		if err != nil {
			r.Fatal(err)
		}
	}
	return more
}

// SetRules has the rules of a YAML text be the next version. They are numbered from 1.
func (r *Rig) SetRules(source string, from int64) (applies int64) {
	r.Helper()
	number, set := uint64(len(r.Config.Versions)+1), Parse(r, source)
	r.Dates = append(r.Dates, r.Judge.SetRules(number, set, from))
	return r.Dates[number-1]
}

// Expire deletes the history before a label that the judge does not need, and forgets those who had left a second earlier.
// It waits for nobody to begin.
func (r *Rig) Expire(label int64) {
	r.Helper()
	var e core.Expiry
	for _, p := range r.Progress().Processes {
		if p.Watermark == column.Dawn {
			e.Unbegun = append(e.Unbegun, p.Name)
		} else if p.Left && p.Watermark < label-int64(time.Second) {
			e.Leavers = append(e.Leavers, p.Name)
		}
	}
	forgotten, err := r.Judge.Expire(e)
	for _, name := range forgotten {
		r.Archive.Forget(name)
	}
	for stream, seq := range r.Needed() {
		r.Archive.Drop(stream, seq, label)
	}
	if _, failure := r.Judge.Expire(core.Expiry{Gone: r.Archive.Gone, Present: label}); err != nil || failure != nil {
		r.Fatal(err, failure)
	}
}

// Needed returns the oldest event that the judge needs of each process.
func (r *Rig) Needed() map[event.Stream]uint64 {
	r.Helper()
	needed := map[event.Stream]uint64{}
	err := r.Needs().Oldest(func(stream event.Stream, seq uint64) { needed[stream] = seq })
	if err != nil {
		r.Fatal(err)
	}
	return needed
}

// Finish ends the trace, and returns all its verdicts.
func (r *Rig) Finish() []verdict.Verdict {
	r.Helper()
	if err := r.Judge.Finish(); err != nil {
		r.Fatal(err)
	}
	return r.Verdicts
}

// FrameOf returns a key frame of one event.
func FrameOf(ev *event.Event) event.Frame {
	var e event.Encoder
	e.Add(ev)
	f := e.Cut(nil)
	f.Measured = ev.Measured
	return f
}

// Spell writes out all of a verdict.
func Spell(v verdict.Verdict) string {
	p := *v.Predicate
	v.Predicate = nil
	if last := v.Last; last != nil {
		v.Last = nil
		return fmt.Sprintf("%+v %+v up to %d %+v", p, v, last.From, last.Intervals)
	}
	return fmt.Sprintf("%+v %+v", p, v)
}

// Without returns the items of a list that another lacks.
func Without(list, others []string) []string {
	return slices.DeleteFunc(slices.Clone(list), func(s string) bool { return slices.Contains(others, s) })
}
