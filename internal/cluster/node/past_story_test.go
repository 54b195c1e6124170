package node_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// night is what a ring of towers truly did. Their states last from under a millisecond to minutes.
type night struct {
	rng    *rand.Rand
	towers [][]turn
}

// turn is one event at its true time. A heartbeat repeats the channel and the opening, which is a seq.
type turn struct {
	at               int64
	channel, opening int
	line             string
}

const (
	nightEnd = origin + int64(20*time.Minute)
	// Each clock is out by up to 2 ms, and reports that to within blur.
	blur = int64(100 * time.Microsecond)
)

func newNight(seed uint64, towers int) *night {
	n := &night{rng: rand.New(rand.NewPCG(seed, 36)), towers: make([][]turn, towers)}
	for i := range towers {
		off := n.rng.Int64N(4e6) - 2e6
		middle, now := off+n.rng.Int64N(2*blur)-blur, turn{at: origin + int64(i)}
		for seq, last := 1, false; !last; seq++ {
			rest := ""
			switch last = now.at == nightEnd; {
			case last:
				rest = `,"last":true`
			case seq == 1 || n.rng.IntN(4) > 0:
				now.channel, now.opening = n.rng.IntN(3), seq
				rest = fmt.Sprintf(`,"state":{"channel":%d},"offset":[%d,%d]`, now.channel, middle-blur, middle+blur)
			}
			now.line = fmt.Sprintf(`{"process":"t%d","seq":%d,"time":%d%s}`+"\n", i, seq, now.at+off, rest)
			n.towers[i] = append(n.towers[i], now)
			longest := []time.Duration{time.Millisecond, 50 * time.Millisecond, 2 * time.Second}[n.rng.IntN(3)]
			if n.rng.IntN(400) == 0 {
				longest = 4 * time.Minute
			}
			now.at = min(now.at+2+n.rng.Int64N(int64(longest)), nightEnd)
		}
	}
	return n
}

// events returns those of a period, in the order of time.
func (n *night) events(p past.Period) string {
	all := slices.Concat(n.towers...)
	slices.SortStableFunc(all, func(a, b turn) int { return cmp.Compare(a.at, b.at) })
	var text strings.Builder
	for _, t := range all {
		if past.Instant(t.at).Within(p) {
			text.WriteString(t.line)
		}
	}
	return text.String()
}

// inForce returns the index of a tower's last turn by a time.
func (n *night) inForce(tower int, at int64) int {
	return sort.Search(len(n.towers[tower]), func(i int) bool { return n.towers[tower][i].at > at }) - 1
}

// violated is how long a tower truly shared a channel with the next.
func (n *night) violated(tower int, p past.Period) (ns int64) {
	a, b := n.towers[tower], n.towers[(tower+1)%len(n.towers)]
	for len(a) > 1 && len(b) > 1 {
		if a[0].channel == b[0].channel {
			ns += past.Between(max(a[0].at, b[0].at), min(a[1].at, b[1].at)).Clip(p).Length()
		}
		if a[1].at < b[1].at {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return ns
}

// period returns one of any length, within the night.
func (n *night) period() past.Period {
	from := origin + 1e9 + n.rng.Int64N(nightEnd-origin-2e9)
	return past.Between(from, min(from+1+n.rng.Int64N(1<<(20+n.rng.IntN(21))), nightEnd-1e9))
}

// answer is a reply's notes, and its other lines.
type answer struct{ notes, lines []string }

func (m *member) ask(path string, p past.Period, parameters ...string) (a answer) {
	m.t.Helper()
	q := url.Values{}
	client.SetPeriod(q, p)
	for pair := range slices.Chunk(parameters, 2) {
		q.Add(pair[0], pair[1])
	}
	m.must(func(ctx context.Context) error {
		a = answer{}
		return m.Lines(ctx, path, q, func(line []byte) error {
			if jsonl.IsNote(line) {
				a.notes = append(a.notes, string(line))
			} else {
				a.lines = append(a.lines, string(line))
			}
			return nil
		})
	})
	return a
}

func (a answer) noted(kind string) bool {
	return slices.ContainsFunc(a.notes, func(note string) bool { return strings.Contains(note, kind) })
}

func decodeAll[Line any](m *member, a answer) []Line {
	all := make([]Line, len(a.lines))
	for i, line := range a.lines {
		if err := json.Unmarshal([]byte(line), &all[i]); err != nil {
			m.t.Fatalf("%s: %v", line, err)
		}
	}
	return all
}

type total struct {
	Processes          []string
	Violations, Proven int
	Violated           int64 `json:"violated_ns"`
	Least              int64 `json:"violated_least_ns"`
	Most               int64 `json:"violated_most_ns"`
}

func towerOf(name string) (tower int) {
	_, _ = fmt.Sscanf(name, "t%d", &tower)
	return tower
}

// wantsReport compares one with the truth, and with all verdicts.
func (m *member) wantsReport(n *night, p past.Period, all []verdict.Verdict) {
	m.t.Helper()
	a := m.ask("/v1/report", p)
	totals := decodeAll[total](m, a)
	if len(totals) != len(n.towers) || len(a.notes) > 0 || !slices.IsSortedFunc(totals, func(a, b total) int { return cmp.Compare(b.Violated, a.Violated) }) {
		m.t.Fatalf("the report of %v is %q", p, a)
	}
	for _, got := range totals {
		want := total{Violated: n.violated(towerOf(got.Processes[0]), p)}
		for _, v := range all {
			if v.Status == verdict.Violated && slices.Equal(v.Processes, got.Processes) && past.Instant(v.From).Within(p) {
				want.Violations++
				if v.Proven {
					want.Proven++
				}
			}
		}
		// A range's own ends are known only as well as the clocks are.
		between := got.Least-2*blur <= want.Violated && want.Violated <= got.Most+2*blur
		near := max(got.Violated-want.Violated, want.Violated-got.Violated) <= 2*blur*int64(want.Violations+1)
		if got.Violations != want.Violations || got.Proven != want.Proven || !between || !near {
			m.t.Errorf("in %v, got %+v, want %+v", p, got, want)
		}
	}
}

func describe(v *verdict.Verdict) string {
	text := fmt.Sprint(v.Processes, v.Status, v.From, v.To, v.Proven)
	for _, in := range v.Intervals {
		text += fmt.Sprint(" #", in.Seq)
	}
	return text
}

// covering selects from all verdicts. It takes a violation's end from the events, and not from the next verdict.
func (n *night) covering(all []verdict.Verdict, p past.Period, statuses ...verdict.Status) (found []string) {
	for _, v := range all {
		end := v.To
		if v.Status == verdict.Violated {
			end = past.Latest
		}
		for _, in := range v.Intervals {
			turns := n.towers[towerOf(in.Process)][in.Seq-1:]
			closing := slices.IndexFunc(turns, func(t turn) bool { return t.opening != int(in.Seq) || t.at == nightEnd })
			end = min(end, turns[closing].at)
		}
		if slices.Contains(statuses, v.Status) && past.Between(v.From, max(end, v.From+1)).Meets(p) {
			found = append(found, describe(&v))
		}
	}
	slices.Sort(found)
	return found
}

// clearOfEvents reports whether no event may have happened at either end of a period.
func (n *night) clearOfEvents(p past.Period) bool {
	for tower := range n.towers {
		if n.inForce(tower, p.From-2*blur) != n.inForce(tower, p.From+2*blur) || n.inForce(tower, p.To-2*blur) != n.inForce(tower, p.To+2*blur) {
			return false
		}
	}
	return true
}

func (m *member) wantsWindow(n *night, p past.Period, all []verdict.Verdict) {
	m.t.Helper()
	some, _ := m.verdicts(client.Query{Status: "all", Period: p})
	if got, want := n.covering(some, past.Always, verdict.Violated, verdict.Clear), n.covering(all, p, verdict.Violated, verdict.Clear); !slices.Equal(got, want) {
		m.t.Errorf("%v has %d verdicts, want %d:\n%.900s\n%.900s", p, len(got), len(want), fmt.Sprint(got), fmt.Sprint(want))
	}
}

// backtest returns the violated and uncertain verdicts.
func (m *member) backtest(source string, p past.Period) (found []verdict.Verdict) {
	m.t.Helper()
	b := check.Backtest{Rules: parseRules(m.t, source), Period: p, Source: m.Client, Quiet: func(*verdict.Verdict) bool { return false }, Progress: func(int) {}}
	b.Emit = func(v *verdict.Verdict) {
		if v.Status != verdict.Clear {
			found = append(found, *v)
			found[len(found)-1].Intervals = slices.Clone(v.Intervals)
		}
	}
	m.must(func(ctx context.Context) error {
		plan, err := b.Plan(ctx)
		if found = nil; err == nil {
			_, err = b.Run(ctx, &plan)
		}
		return err
	})
	return found
}

func (m *member) wantsEvents(n *night, p past.Period) {
	m.t.Helper()
	got := make([][]int, len(n.towers))
	for _, ev := range decodeAll[struct {
		Process string
		Seq     int
	}](m, m.ask("/v1/events", p, "process", "t*")) {
		got[towerOf(ev.Process)] = append(got[towerOf(ev.Process)], ev.Seq)
	}
	for tower, seqs := range got {
		first, last := n.towers[tower][n.inForce(tower, p.From)].opening, n.inForce(tower, p.To)+1
		if len(seqs) != last-first+1 || seqs[0] != first || !slices.IsSorted(seqs) {
			m.t.Errorf("in %v tower %d has the events %v, want %d to %d", p, tower, seqs, first, last)
		}
	}
}

type stateLine struct {
	Process, Certainty, Reason string
	Intervals                  []struct{ Seq int }
}

func (m *member) states(at int64) []stateLine {
	m.t.Helper()
	return decodeAll[stateLine](m, m.ask("/v1/state", past.Always, "at", jsonl.FormatTime(at)))
}

func (m *member) wantsStates(n *night, at int64) {
	m.t.Helper()
	states := m.states(at)
	if len(states) != len(n.towers) {
		m.t.Errorf("there are %d states", len(states))
	}
	for _, s := range states {
		opening := func(at int64) int { return n.towers[towerOf(s.Process)][n.inForce(towerOf(s.Process), at)].opening }
		plain := opening(at-2*blur) == opening(at+2*blur)
		if !slices.Contains(s.Intervals, struct{ Seq int }{opening(at)}) || s.Certainty == "uncertain" || plain && s.Certainty != "proven" {
			m.t.Errorf("at %d, got %+v, and event %d opened the true state", at, s, opening(at))
		}
	}
}

// wantsPast asks every question about some periods of a night that has all been sent.
func (m *member) wantsPast(n *night, periods ...past.Period) {
	m.t.Helper()
	all, _ := m.verdicts(client.Query{Status: "all"})
	for len(periods) < 8 {
		if p := n.period(); n.clearOfEvents(p) {
			periods = append(periods, p)
		}
	}
	for _, p := range periods {
		m.wantsReport(n, p, all)
		m.wantsWindow(n, p, all)
		m.wantsEvents(n, p)
		m.wantsStates(n, p.From)
		m.wantsStates(n, max(n.towers[0][n.inForce(0, p.To)].at, p.From))
		if got, want := n.covering(m.backtest(ring(len(n.towers)), p), past.Always, verdict.Violated, verdict.Uncertain), n.covering(all, p, verdict.Violated); !slices.Equal(got, want) {
			m.t.Errorf("a backtest of %v has %d verdicts, want %d:\n%.900s\n%.900s", p, len(got), len(want), fmt.Sprint(got), fmt.Sprint(want))
		}
	}
}
