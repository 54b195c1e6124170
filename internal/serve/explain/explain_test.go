package explain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/testload"
	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard/pages/pagestest"
	"github.com/skewmon/skewmon/internal/testbed/cases"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// monitor is a Source that has judged a whole trace. A cursor is an index.
type monitor struct {
	set      *rules.Set
	saved    *pagestest.Shard
	events   map[string][]event.Event
	verdicts []*verdict.Verdict
	// kept is the first seq that has not expired.
	kept uint64
}

func newMonitor(t *testing.T, source, trace []byte) *monitor {
	t.Helper()
	rig := coretest.NewRig(t, string(source), core.Config{Midway: true})
	m := emptyMonitor(rig.Config.Rules)
	for r, ev := jsonl.NewReader(bytes.NewReader(trace)), (event.Event{}); ; {
		if err := r.Next(&ev); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		if saved := m.events[ev.Process]; len(saved) == 0 || before(saved[len(saved)-1].Incarnation, saved[len(saved)-1].Seq, &ev) {
			ev.Measured.History = check.IsHistory(&ev.Measured)
			rig.Save(m.save(t, &ev))
		}
	}
	m.saved.End()
	for _, v := range rig.Finish() {
		kept, _, _ := jsonl.ParseVerdict(encode(&v, ""))
		m.verdicts = append(m.verdicts, kept)
	}
	return m
}

func emptyMonitor(set *rules.Set) *monitor {
	return &monitor{set: set, saved: pagestest.New(int64(set.Epsilon), 64), events: map[string][]event.Event{}}
}

func (m *monitor) save(t *testing.T, ev *event.Event) event.Frame {
	t.Helper()
	f := coretest.FrameOf(ev)
	if err := m.saved.Save(f); err != nil {
		t.Fatal(err)
	}
	m.events[ev.Process] = append(m.events[ev.Process], ev.Clone())
	return f
}

// position is that of the first event which is not before the named one, or -1.
func (m *monitor) position(stream event.Stream, seq uint64) int {
	return slices.IndexFunc(m.events[stream.Process], func(ev event.Event) bool { return before(stream.Incarnation, seq-1, &ev) })
}

func (m *monitor) RulesAt(context.Context, string, int64) (*rules.Set, error) { return m.set, nil }

func (m *monitor) Verdict(_ context.Context, cursor string, look func(*verdict.Verdict)) error {
	i, err := strconv.Atoi(cursor)
	look(m.verdicts[i])
	return err
}

func (m *monitor) Place(_ context.Context, process string, label int64) (past.Place, error) {
	r := m.saved.Reader(process)
	if r == nil {
		return past.Place{}, nil
	}
	return r.Place(label), r.Err()
}

func (m *monitor) Events(_ context.Context, q api.EventQuery, yield func(*event.Event) error) error {
	if q.Seq < m.kept {
		return api.Errorf(api.CodeExpired, "expired")
	}
	events, first := m.events[q.Process], m.position(event.Stream{Process: q.Process, Incarnation: q.Incarnation}, q.Seq)
	if first < 0 {
		return nil
	}
	x := past.Excerpt{First: uint64(first), Marks: m.saved.Reader(q.Process).MarksFrom(uint64(first))}
	for i := first; i < len(events); i++ {
		ev := events[i]
		x.Annotate(&ev, uint64(i))
		if err := yield(&ev); err != nil {
			return err
		}
	}
	return nil
}

func (m *monitor) explain(t *testing.T, i int) *Explanation {
	t.Helper()
	e, err := Explain(t.Context(), m, strconv.Itoa(i))
	if err != nil {
		t.Fatalf("%s: %v", encode(m.verdicts[i], ""), err)
	}
	return e
}

func (m *monitor) first(status verdict.Status) int {
	return slices.IndexFunc(m.verdicts, func(v *verdict.Verdict) bool { return v.Status == status })
}

func TestEveryVerdictOfTheCasesIsReproduced(t *testing.T) {
	cases.Each(t, func(t *testing.T, c cases.Case) {
		t.Helper()
		set, rulesErr := rules.Load(c.Rules)
		trace, err := os.ReadFile(c.Events)
		if err := errors.Join(rulesErr, err); err != nil {
			t.Fatal(err)
		}
		m := newMonitor(t, set.Marshal(), trace)
		for i, v := range m.verdicts {
			e := m.explain(t, i)
			if v.Status != verdict.Clear {
				t.Log(e.Why)
			}
			if !e.Reproduced {
				t.Errorf("%s is not reproduced by\n%s%q", e.Verdict, e.Trace, e.Notes)
			}
		}
	})
}

func TestEveryGeneratedViolationIsReproduced(t *testing.T) {
	seeds, violations, relayed := testload.Seeds(200), 0, 0
	if testing.Short() {
		seeds = 4
	}
	for seed := range seeds {
		x := oracle.Generate(seed, oracle.Features{
			Processes: 4, Actions: 60, Bounds: oracle.Bounds(seed % 4), Wide: seed%3 == 0, Restarts: seed%5 == 0, Unsteady: seed%7 == 0,
		}).Run()
		var trace []byte
		for _, ev := range x.Events {
			trace = jsonl.AppendEvent(trace, &ev.Event)
		}
		m := newMonitor(t, x.Rules(), trace)
		for i, v := range m.verdicts {
			if v.Status != verdict.Violated {
				continue
			}
			e := m.explain(t, i)
			if violations++; len(e.Lanes) > len(v.Processes) {
				relayed++
			}
			if !e.Reproduced {
				t.Errorf("seed %d: %s is not reproduced by\n%s", seed, e.Verdict, e.Trace)
			}
		}
	}
	if t.Logf("%d violations, of which %d needed relays", violations, relayed); relayed == 0 {
		t.Error("no relay was tested")
	}
}

const sameState = "epsilon: 5ms\ntopology: [[a, b]]\nrules: [{name: r, over: neighbours, when: a.x == b.x}]\n"

// script writes a trace from lines of "process milliseconds fields".
func script(lines ...string) (trace []byte) {
	seqs := map[string]int{}
	for _, line := range lines {
		parts := append(strings.SplitN(line, " ", 3), `"gap":false`)
		at, _ := time.ParseDuration(parts[1] + "ms")
		seqs[parts[0]]++
		trace = fmt.Appendf(trace, `{"process":%q,"seq":%d,"time":%d,%s}`+"\n", parts[0], seqs[parts[0]], at, parts[2])
	}
	return trace
}

func TestTheSentenceNamesTheCause(t *testing.T) {
	const one, two, three, tight = `"state":{"x":1}`, `"state":{"x":2}`, `"state":{"x":3}`, `,"offset":[-50000,50000]`
	for want, lines := range map[string][]string{
		"a still held its state 1ms after b's began and b still held its state 3ms after a's": {"a 0 " + one + tight, "b 1 " + one + tight, "a 2 " + two, "b 3 " + three},
		"30ms after a's began, each of which is more than the declared epsilon":               {"a 0 " + one, "b 1 " + one, "a 10 " + two, "b 30 " + three},
		"it ended 2ms before, and with no bounds":                                             {"a 0 " + one, "b 0 " + three, "a 1 " + two, "b 3 " + one, "a 20", "b 20"},
		"it ended 99ms after, and epsilon proves nothing of live clocks":                      {"a 0 " + one + `,"arrived":1000000`, "b 1 " + one + `,"arrived":201000000`, "a 100 " + two + `,"arrived":101000000`, "b 100 " + three + `,"arrived":300000000`},
		"a reported a gap at seq 3":                                                           {"a 0 " + one, "b 0 " + two, "a 10", `a 50 "gap":true,` + one, "a 60", "b 60"},
		"a's clock stepped forward by 20ms before seq 3":                                      {"a 0 " + one, "b 0 " + two, "a 10", `a 40 "step":20000000`, "a 60", "b 60"},
		"b's clock may be 8.05ms ahead of a's":                                                {"a 0 " + one + tight, "b 8 " + two + `,"offset":[7000000,8000000]`, "a 60", "b 68"},
		"b reported at seq 1 that it has no bounds":                                           {"a 0 " + one + tight, "b 0 " + two + `,"offset":[-1152921504606846975,1152921504606846975]`, "a 60", "b 60"},
		"no such key: x, which b's state at seq 1 lacks":                                      {"a 0 " + one, `b 0 "state":{"y":1}`, "a 60", "b 60"},
	} {
		m := newMonitor(t, []byte(sameState), script(lines...))
		if e := m.explain(t, max(m.first(verdict.Violated), m.first(verdict.Uncertain))); !strings.Contains(e.Why, want) || !e.Reproduced {
			t.Errorf("%s\nlacks %q, or is not reproduced: %q", e.Why, want, e.Notes)
		}
	}
}

// Only the seconds before the violation show that these senders are live.
func TestTheSentenceDoesNotTakeLateSendersForAHistory(t *testing.T) {
	var lines []string
	for ms := 0; ms <= 9000; ms += 10 {
		for i, process := range []string{"a", "b"} {
			x := 2 + i
			if 8000 <= ms && ms < 8100 {
				x = 1
			}
			lines = append(lines, fmt.Sprintf(`%s %d "state":{"x":%d},"arrived":%d000000`, process, ms, x, ms+2000))
		}
	}
	m := newMonitor(t, []byte(sameState), script(lines...))
	if e := m.explain(t, m.first(verdict.Violated)); !strings.Contains(e.Why, "epsilon proves nothing of live clocks") {
		t.Errorf("%s\ndoes not say that the clocks are live", e.Why)
	}
}

func TestALongIntervalGivesASmallTraceEvenAfterItsOpeningExpires(t *testing.T) {
	lines := []string{`a 0 "state":{"x":1}`, `b 0 "state":{"x":2}`}
	for ms := 10; ms < 50_000; ms += 10 {
		if lines = append(lines, fmt.Sprint("a ", ms), fmt.Sprint("b ", ms)); ms == 40_000 {
			lines[len(lines)-1] += ` "state":{"x":1}`
		}
	}
	m := newMonitor(t, []byte(sameState), script(lines...))
	for _, m.kept = range []uint64{0, 1000} {
		e := m.explain(t, m.first(verdict.Violated))
		if n := strings.Count(e.Trace, "\n"); n > 12 || !e.Reproduced || !e.Lanes[0].Intervals[0].Cited || len(e.Notes) != int(m.kept/1000) {
			t.Errorf("from seq %d: %d lines, %+v", m.kept, n, e)
		}
	}
	m.kept = 5000
	if e := m.explain(t, m.first(verdict.Violated)); e.Trace != "" || !strings.HasPrefix(e.Why, "Proven") || len(e.Notes) != 1 {
		t.Errorf("with everything expired: %+v", e)
	}
}

func TestAFoldedVerdictListsWhatItCovers(t *testing.T) {
	var lines []string
	for us := 0; us < 1_300_000; us += 500 {
		at := float64(us) / 1000
		lines = append(lines, fmt.Sprintf(`a %.3f "state":{"x":1}`, at), fmt.Sprintf(`b %.3f "state":{"x":1}`, at+0.2))
	}
	wide := strings.Replace(sameState, "5ms", "20ms", 1)
	folding, plain := newMonitor(t, []byte(wide), script(lines...)), newMonitor(t, []byte(wide+"fold: false\n"), script(lines...))
	i := slices.IndexFunc(folding.verdicts, func(v *verdict.Verdict) bool { return v.Folded }) + 1
	if i == 0 || !folding.verdicts[i].Folded {
		t.Fatal("too little folded")
	}
	fold, e := folding.verdicts[i], folding.explain(t, i)
	want := slices.DeleteFunc(plain.verdicts, func(v *verdict.Verdict) bool {
		return v.Status != verdict.Violated || v.From < fold.From || v.From >= fold.To
	})
	if e.Covered != len(want) || len(e.Covers) != maxCovers || !e.Reproduced {
		t.Fatalf("it covers %d violations, not %d, and lists %d", e.Covered, len(want), len(e.Covers))
	}
	for k, line := range e.Covers {
		// Those of one moment may come in any order.
		i := slices.IndexFunc(want[k:], func(v *verdict.Verdict) bool { return v.From == want[k].From && bytes.Equal(line, encode(v, "")) })
		if i < 0 {
			t.Fatalf("listed %s\nwanted %s", line, encode(want[k], ""))
		}
		want[k], want[k+i] = want[k+i], want[k]
	}
}

func TestAStampOfAnEventThatWasNeverSavedCanBeExplained(t *testing.T) {
	m := newMonitor(t, []byte(sameState), script(
		`a 0 "state":{"x":1}`, `a 9 "hlc":[9000000,0]`,
		`b 1 "state":{"x":2},"hlc":[1000000,0],"received":[{"process":"a","seq":7,"untimed":true}]`, "b 9"))
	if e := m.explain(t, 0); !e.Reproduced {
		t.Errorf("%s: %q", e.Why, e.Notes)
	}
}
