package explain

import (
	"bytes"
	"context"
	"slices"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// trace is excerpts made into a trace that stands alone.
type trace struct {
	verdict  *verdict.Verdict
	excerpts []excerpt
	lanes    map[string]int
	text     []byte
	// labels has each excerpt's events as the judge sees them in the trace.
	labels [][]labelled
	walker *cause.Walker
}

func newTrace(v *verdict.Verdict, excerpts []excerpt) (*trace, error) {
	labeller := newLabeller(int64(v.Epsilon))
	t := &trace{verdict: v, excerpts: excerpts, lanes: map[string]int{}, walker: cause.NewWalker(labeller.reader)}
	t.walker.Epsilon = int64(v.Epsilon)
	t.walker.Epsilon = int64(v.Epsilon)
	for lane, x := range excerpts {
		t.lanes[x.process] = lane
	}
	for lane := range excerpts {
		x := &excerpts[lane]
		events := make([]event.Event, len(x.events))
		for i := range events {
			events[i] = t.renumber(x, i)
			t.text = jsonl.AppendEvent(t.text, &events[i])
		}
		labels, err := labeller.label(x.process, events)
		if err != nil {
			return nil, err
		}
		t.labels = append(t.labels, labels)
	}
	return t, nil
}

// number is the seq that the event at an index has in the trace.
func (x *excerpt) number(i int) uint64 { return uint64(i - x.start(x.events[i].Incarnation) + 1) }

// renumber makes an event refer only to the trace. Its stamps can only lose
// information, so the trace shows no order that the saved events do not.
func (t *trace) renumber(x *excerpt, i int) event.Event {
	ev := x.events[i]
	acked, ok := x.find(ev.Incarnation, ev.Measured.Acked)
	if ev.Seq, ev.Received, ev.Measured.Acked = x.number(i), nil, 0; ok {
		ev.Measured.Acked = x.number(acked)
	}
	for _, s := range x.events[i].Received {
		if from, ok := t.sender(s); ok {
			sender := &t.excerpts[from.Lane]
			if named := &sender.events[from.Event]; named.Seq != s.Seq {
				s.Full, s.Time, s.HLC = !named.HLC.IsZero() && named.HLC.Less(ev.HLC), named.Time, named.HLC
			}
			s.Seq = sender.number(from.Event)
		} else if t.verdict.Reason != verdict.Relay || s.Process != t.verdict.Message || slices.Contains(t.verdict.Processes, s.Process) {
			continue
		}
		ev.Received = append(ev.Received, s)
	}
	return ev
}

// sender returns the last event of the trace at or after which a message left.
func (t *trace) sender(s event.Stamp) (End, bool) {
	lane, ok := t.lanes[s.Process]
	if !ok {
		return End{}, false
	}
	i, ok := t.excerpts[lane].find(s.Incarnation, s.Seq)
	return End{lane, i}, ok
}

func (t *trace) at(lane, i int) *labelled { return &t.labels[lane][i] }

// complete reports whether each of the predicate's processes has events, and
// each cited interval its opening.
func (t *trace) complete() bool {
	for lane, x := range t.excerpts[:len(t.verdict.Processes)] {
		if _, ok := t.opening(lane); len(x.events) == 0 || !ok && lane < len(t.verdict.Intervals) {
			return false
		}
	}
	return true
}

// opening returns the index at which a lane's cited interval opens.
func (t *trace) opening(lane int) (int, bool) {
	if lane >= len(t.verdict.Intervals) {
		return 0, false
	}
	x, cited := &t.excerpts[lane], &t.verdict.Intervals[lane]
	i, ok := x.find(cited.Incarnation, cited.Seq)
	return i, x.restated || ok && x.events[i].Seq == cited.Seq
}

// replay runs `check` on the trace, and passes on its verdicts with the saved seqs.
func (t *trace) replay(ctx context.Context, set *rules.Set, emit func(*verdict.Verdict)) error {
	_, err := check.Run(ctx, set, bytes.NewReader(t.text), func(found *verdict.Verdict) {
		v := *found
		v.Intervals = slices.Clone(v.Intervals)
		for k := range v.Intervals {
			in, lane := &v.Intervals[k], t.lanes[v.Intervals[k].Process]
			i := t.excerpts[lane].start(in.Incarnation) + int(in.Seq) - 1
			if in.Seq = t.excerpts[lane].events[i].Seq; i == 0 && t.excerpts[lane].restated {
				in.Seq = t.verdict.Intervals[lane].Seq
			}
		}
		emit(&v)
	})
	return err
}

// agrees reports whether a replay has found what the verdict says.
func agrees(v, found *verdict.Verdict) bool {
	if found.Status != v.Status || found.Reason != v.Reason || found.Proven != v.Proven {
		return false
	}
	if len(v.Intervals) == 0 {
		return found.From < v.To && v.From < found.To
	}
	// A sum may need only its largest terms.
	uncited := func(a verdict.Interval) bool {
		return !slices.ContainsFunc(v.Intervals, func(b verdict.Interval) bool { return a.Stream == b.Stream && a.Seq == b.Seq })
	}
	return len(found.Intervals) > 0 && !slices.ContainsFunc(found.Intervals, uncited)
}
