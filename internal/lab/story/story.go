// Package story says what held up one run's convergence: the last edges to settle, and the moves that led to each.
package story

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
	"github.com/skewmon/skewmon/lab"
)

// A story has at most so many edges, moves for each edge, and items in a list.
const mostEdges, mostMoves, mostItems = 3, 10, 4

type teller struct {
	s    *scenario.Scenario
	log  *world.Log
	text strings.Builder
}

// Tell goes by the true clock and the true states.
func Tell(s *scenario.Scenario, r *measure.Result, conflicts []measure.Conflict, log *world.Log) string {
	t := &teller{s: s, log: log}
	took, end := r.Convergence[measure.True], s.Duration
	if took.Censored {
		t.say("Trial %d, %v, did not converge: it had no legitimate state by %s, a hold before its end.", r.Trial, r.Mode, ms(s.Duration-s.Hold))
	} else {
		end = time.Duration(math.Round(took.X * 1e6))
		t.say("Trial %d, %v, converged at %s by the true clock, and at %.3f ms by the monitor.", r.Trial, r.Mode, ms(end), r.Convergence[measure.Likely].X)
	}
	var settled time.Duration
	for _, c := range lastToSettle(conflicts, end) {
		t.edge(c)
		settled = max(settled, c.To)
	}
	var last *world.Move
	for tower := range s.Graph.Names {
		if m := log.Latest(tower, end); m.At > settled && (last == nil || m.At > last.At) {
			last = m
		}
	}
	if last != nil {
		t.say("\nNo edge was in conflict after %s, but the towers went on. Their last move:", ms(settled))
		t.moves(last)
	}
	return t.text.String()
}

// lastToSettle returns the last conflict of a few edges, of those begun before the end. The latest comes first.
func lastToSettle(conflicts []measure.Conflict, end time.Duration) (last []measure.Conflict) {
	conflicts = slices.DeleteFunc(slices.Clone(conflicts), func(c measure.Conflict) bool { return c.From >= end })
	slices.SortStableFunc(conflicts, func(a, b measure.Conflict) int { return cmp.Compare(b.To, a.To) })
	for _, c := range conflicts {
		if len(last) < mostEdges && !slices.ContainsFunc(last, func(l measure.Conflict) bool { return l.Edge == c.Edge }) {
			last = append(last, c)
		}
	}
	return last
}

func (t *teller) say(format string, values ...any) { fmt.Fprintf(&t.text, format+"\n", values...) }

func (t *teller) edge(c measure.Conflict) {
	names := t.s.Rules.Edges[c.Edge]
	a, b := slices.Index(t.s.Graph.Names, names[0]), slices.Index(t.s.Graph.Names, names[1])
	if c.To >= t.s.Duration {
		t.say("\n%s and %s never settled, and were in conflict from %s:", names[0], names[1], ms(c.From))
	} else {
		t.say("\n%s and %s settled at %s, in conflict from %s:", names[0], names[1], ms(c.To), ms(c.From))
	}
	latest := func(by time.Duration) *world.Move {
		return slices.MaxFunc([]*world.Move{t.log.Latest(a, by), t.log.Latest(b, by)}, byTime)
	}
	t.moves(latest(c.From), latest(c.To))
}

func byTime(a, b *world.Move) int {
	return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Tower, b.Tower))
}

// moves tells of some, and of the chains of their causes, in order of time.
func (t *teller) moves(ends ...*world.Move) {
	var chain []*world.Move
	seen := map[*world.Move]bool{}
	for _, m := range ends {
		for ; m != nil && m.Kind != world.Started && !seen[m]; m = m.Cause {
			seen[m], chain = true, append(chain, m)
		}
	}
	slices.SortStableFunc(chain, byTime)
	if len(chain) == 0 {
		t.say("  Neither left its first state.")
	}
	for i, m := range chain {
		// The first is kept, as it is often the fault that began it all.
		if left := len(chain) - mostMoves; i == 0 || i > left {
			t.move(m)
		} else if i == left {
			t.say("%12s  moves left out: %d", "...", left)
		}
	}
}

func (t *teller) move(m *world.Move) {
	verb := [...]string{world.Restarted: "came back from a crash, going", world.Perturbed: "was perturbed", world.Stepped: "stepped", world.Hopped: "hopped"}[m.Kind]
	t.say("%12s  %s %s from %s to %s%s", ms(m.At), t.name(m.Tower), verb, t.state(m.From), t.state(m.To), t.reason(m))
	detail := func(format string, values ...any) { t.say("%16s"+format, append([]any{""}, values...)...) }
	if wait := m.Lock; wait != nil {
		var more string
		if wait.Behind != nil {
			more = ", behind " + list(wait.Behind, t.name)
		}
		if wait.Reread {
			more += ", with a second round trip for a stale read"
		}
		detail("lock wait: %s from %s%s", ms(m.At-wait.Asked), ms(wait.Asked), more)
	}
	if m.Hindrances != nil {
		detail("faults: %s", t.hindrances(m.Tower, m.Hindrances))
	}
	for i, read := range m.Stale {
		if i == mostItems {
			detail("stale reads of other neighbours: %d", len(m.Stale)-i)
			break
		}
		why := "the news had not arrived"
		if read.Injected {
			why = "a stale-read fault"
		} else if read.Hindrances != nil {
			why = t.hindrances(m.Tower, read.Hindrances)
		}
		detail("stale read: saw %s at %s, which had %s since %s (%s)", t.name(read.Missed.Tower), t.state(read.Saw), t.state(read.Missed.To), ms(read.Missed.At), why)
	}
}

func (t *teller) reason(m *world.Move) string {
	switch cause := m.Cause; {
	case m.Kind != world.Stepped:
		return ""
	case cause == nil:
		return ", woken by a stale read at " + ms(m.Woke)
	case cause.Tower != m.Tower:
		return fmt.Sprintf(", on hearing at %s of %s's move at %s", ms(m.Woke), t.name(cause.Tower), ms(cause.At))
	case cause.Kind == world.Started:
		return ", to mend its first state"
	default:
		return ", to mend its own move at " + ms(cause.At)
	}
}

// hindrances names each kind once, with when it first struck.
func (t *teller) hindrances(tower int, all []world.Hindrance) string {
	var kinds []string
	found := map[string][]world.Hindrance{}
	for _, h := range all {
		kind := t.hindrance(tower, h)
		if found[kind] == nil {
			kinds = append(kinds, kind)
		}
		found[kind] = append(found[kind], h)
	}
	return list(kinds, func(kind string) string {
		if n := len(found[kind]); n > 1 {
			return fmt.Sprintf("%s %d times from %s", kind, n, ms(found[kind][0].At))
		}
		return kind + " at " + ms(found[kind][0].At)
	})
}

func (t *teller) hindrance(tower int, h world.Hindrance) string {
	message := "a message from " + t.name(h.Peer)
	if h.Peer == tower {
		message = "a lock message"
	}
	switch {
	case h.Obstacle == world.ByLease:
		return t.name(h.Peer) + "'s lease ran out"
	case h.Obstacle == world.ByLoss:
		return "the network lost " + message
	case h.Obstacle == world.BySlowness:
		return "the network slowed " + message
	case h.Fault == scenario.Pause:
		return fmt.Sprintf("a pause of %s began", ms(h.Until-h.At))
	case h.Fault == scenario.StaleRead:
		return "a stale-read fault struck"
	default:
		return fmt.Sprintf("a %v fault struck %s", h.Fault, message)
	}
}

func list[T any](items []T, word func(T) string) string {
	var words []string
	for _, item := range items[:min(len(items), mostItems)] {
		words = append(words, word(item))
	}
	if len(items) > mostItems {
		return fmt.Sprintf("%s and %d more", strings.Join(words, ", "), len(items)-mostItems)
	}
	return strings.Join(words, ", ")
}

func (t *teller) name(tower int) string { return t.s.Graph.Names[tower] }

func (t *teller) state(s lab.State) string {
	var fields []string
	for i, name := range t.s.Program.Fields() {
		fields = append(fields, fmt.Sprintf("%s=%d", name, s[i]))
	}
	return strings.Join(fields, ",")
}

// ms dates the first states, which towers hold before the run, at its start.
func ms(d time.Duration) string { return fmt.Sprintf("%.3f ms", measure.Milliseconds(max(d, 0))) }
