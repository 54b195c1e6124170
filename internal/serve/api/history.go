package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// History is the part of a Backend that answers by time. Processes are given by names and patterns, of which none means all.
type History interface {
	past.Source
	// Processes and StatesAt answer in the order of the names.
	Processes(ctx context.Context, processes []string) ([]past.Process, error)
	StatesAt(ctx context.Context, processes []string, at int64) ([]past.State, past.Holes, error)
	// Window prepares to read those of a filter's verdicts that cover any of a period.
	Window(ctx context.Context, filter Filter, p past.Period) (past.Window, past.Holes, error)
	// SavedWindow is Window during a Tie. A violation then lasts until a saved verdict ends it.
	SavedWindow(ctx context.Context, filter Filter, p past.Period) (past.Window, past.Holes, error)
	// Report gives the top totals of a filter's predicates, or all if top is 0.
	Report(ctx context.Context, filter Filter, p past.Period, top int) (past.Report, error)
	// Spells gives the times at which any of a filter's predicates of one rule was violated.
	Spells(ctx context.Context, filter Filter, p past.Period) (past.Spells, error)
	// Pace returns what a long read must call between short spells of work, to leave the cores to live events.
	Pace(ctx context.Context) func() error
}

func (s *server) historyRoutes() []Route {
	return []Route{
		{"GET /v1/processes", secure.Read, s.getProcesses, []string{"process"}},
		{"GET /v1/state", secure.Read, s.getState, []string{"at", "process"}},
		{"GET /v1/report", secure.Read, s.getReport, []string{"from", "to", "rule", "process", "top", "whole"}},
		{"POST " + PlanPath, secure.Read, s.postPlan, []string{BuildParameter}},
		{"POST " + ChunksPath, secure.Read, s.postChunks, []string{BuildParameter}},
	}
}

// ParseTime reads RFC 3339. A time that is further off than any event's comes out as past.Earliest or past.Latest.
func ParseTime(text string) (int64, error) {
	t, err := time.Parse(time.RFC3339, text)
	// The difference saturates where UnixNano would overflow.
	return min(max(int64(t.Sub(time.Unix(0, 0))), past.Earliest), past.Latest), err
}

func (q *query) time(name string, otherwise int64) int64 {
	return parameter(q, name, "an RFC 3339 time with a zone, such as 2026-09-21T14:13:20Z", otherwise, func(text string) (int64, error) {
		// The plus of a zone that was not escaped arrives as a space.
		return ParseTime(strings.Replace(text, " ", "+", 1))
	})
}

// ranged reports whether the request names a period.
func (q *query) ranged() bool { return q.Get("from") != "" || q.Get("to") != "" }

func (q *query) period() past.Period {
	p := past.Period{From: q.time("from", past.Earliest), To: q.time("to", past.Latest)}
	if p.Empty() {
		q.fail("from must be before to, but they are %s and %s", jsonl.FormatTime(p.From), jsonl.FormatTime(p.To))
	}
	return p
}

// processes reads names and patterns.
func (q *query) processes() []string {
	list := names(q.Values["process"])
	if _, err := rules.Selector(list); err != nil {
		q.fail("%v", err)
	}
	return list
}

// checkSelection refuses a name that has saved nothing, even if a rule expects it, and a pattern that matches none of those found.
func (s *server) checkSelection(ctx context.Context, selection, found []string) error {
	for _, name := range selection {
		switch matches, err := rules.Selector([]string{name}); {
		case err != nil:
			return Errorf(CodeBadInput, "%v", err)
		case slices.ContainsFunc(found, matches):
		case rules.IsPattern(name):
			return Errorf(CodeNotFound, "there is no process that matches %q; check its spelling", name)
		default:
			if err := s.checkSaved(ctx, name); err != nil {
				return err
			}
		}
	}
	return nil
}

func namesOf[T any](items []T, name func(T) string) (list []string) {
	for _, item := range items {
		list = append(list, name(item))
	}
	return list
}

// writeLines adds a line for each item.
func writeLines[T any](out *lineStream, items []T, appendLine func([]byte, *T) []byte) (err error) {
	for i := 0; i < len(items) && err == nil; i++ {
		out.pending = appendLine(out.pending, &items[i])
		if out.full() {
			err = out.flush()
		}
	}
	return err
}

// streamReadable is stream, once the node is in touch with the cluster.
func (s *server) streamReadable(w http.ResponseWriter, r *http.Request, q *query, produce func(context.Context, *lineStream) error) error {
	if q.err != nil {
		return q.err
	}
	return s.stream(w, r, func(out *lineStream) error {
		if err := s.awaitReadable(r.Context()); err != nil {
			return err
		}
		return produce(r.Context(), out)
	})
}

func (s *server) getProcesses(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r)
	selection := q.processes()
	return s.streamReadable(w, r, q, func(ctx context.Context, out *lineStream) error {
		found, err := s.backend.Processes(ctx, selection)
		if err != nil {
			return err
		}
		if err := s.checkSelection(ctx, selection, namesOf(found, func(p past.Process) string { return p.Name })); err != nil {
			return err
		}
		return writeLines(out, found, jsonl.AppendProcess)
	})
}

func (s *server) getState(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r)
	at, selection := q.time("at", 0), q.processes()
	if q.Get("at") == "" {
		q.fail("name an instant, as in /v1/state?at=2026-09-21T14:13:20Z")
	}
	return s.streamReadable(w, r, q, func(ctx context.Context, out *lineStream) error {
		states, holes, err := s.backend.StatesAt(ctx, selection, at)
		if err != nil {
			return err
		}
		if err := s.checkSelection(ctx, selection, namesOf(states, func(s past.State) string { return s.Process })); err != nil {
			return err
		}
		if err := s.heedSkew(ctx, states, at); err != nil {
			return err
		}
		out.pending = jsonl.AppendHoles(out.pending, holes)
		return writeLines(out, states, jsonl.AppendStateAt)
	})
}

// heedSkew casts doubt on the states that rest on epsilon, where a verdict says that it may not have held. An early
// message shows that of two clocks, and of neither by itself. A verdict that one bad clock explains is passed over.
func (s *server) heedSkew(ctx context.Context, states []past.State, at int64) error {
	declared, bad := map[string]*past.State{}, map[string]bool{}
	for i, state := range states {
		bad[state.Process] = state.Doubt == past.Skew && !state.Dragged
		if state.Doubt == "" && !state.Measured {
			declared[state.Process] = &states[i]
		}
	}
	if len(declared) == 0 {
		return nil
	}
	// This comes first, or a verdict could be published between the two reads and be missed by both.
	if err := s.withholdProofs(ctx, declared, at); err != nil {
		return err
	}
	verdicts, err := s.backend.Subscribe("", Filter{Hidden: kindAll &^ kindUncertain, Window: past.Window{Period: past.Instant(at)}})
	if err != nil {
		return err
	}
	defer verdicts.Close()
	verdicts.Bound()
	for more := true; more && err == nil; {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		more, err = verdicts.Read(func(v *verdict.Verdict) {
			if v.Reason != verdict.Skew || v.Crosses() || slices.ContainsFunc(v.Processes, func(name string) bool { return bad[name] }) {
				return
			}
			for _, name := range v.Processes {
				if state := declared[name]; state != nil {
					state.Doubt = past.Skew
				}
			}
		})
	}
	return err
}

// withholdProofs lets epsilon prove none of some states while the judge may yet find an early message at their time.
func (s *server) withholdProofs(ctx context.Context, declared map[string]*past.State, at int64) error {
	var histories []string
	for name, state := range declared {
		if !state.Assumed {
			histories = append(histories, name)
		}
	}
	if len(histories) == 0 {
		return nil
	}
	slices.Sort(histories)
	report, err := s.backend.Report(ctx, Filter{Processes: histories}, past.Instant(at), 1)
	for _, name := range histories {
		declared[name].Assumed = !report.Holes.Undecided.Empty()
	}
	return err
}

func (s *server) getReport(w http.ResponseWriter, r *http.Request) error {
	const mostTop = 1 << 30
	q := parseQuery(r)
	period, top, filter := q.period(), int(min(q.number("top", 0), mostTop)), Filter{Rules: names(q.Values["rule"]), Processes: names(q.Values["process"])}
	whole := q.flag("whole")
	if i := slices.IndexFunc(filter.Rules, func(name string) bool { return strings.Contains(name, "/via/") }); i >= 0 {
		q.fail("a report counts %q under its rule; name that", filter.Rules[i])
	}
	return s.streamReadable(w, r, q, func(ctx context.Context, out *lineStream) error {
		if err := s.sync(ctx); err != nil {
			return err
		}
		if err := s.checkRules(ctx, filter.Rules); err != nil {
			return err
		}
		if whole {
			return s.writeSpells(ctx, out, filter, period, top)
		}
		report, err := s.backend.Report(ctx, filter, period, top)
		if err == nil && len(report.Totals) == 0 {
			// Totals outlive the memory of a name.
			err = s.checkFilter(ctx, filter, false)
		}
		if err != nil {
			return err
		}
		if report.Period != period {
			out.pending = jsonl.AppendNote(out.pending, jsonl.NoteRounded, report.Period, 0)
		}
		out.pending = jsonl.AppendHoles(out.pending, report.Holes)
		return writeLines(out, report.Totals, jsonl.AppendTotal)
	})
}

func (s *server) writeSpells(ctx context.Context, out *lineStream, filter Filter, p past.Period, top int) error {
	spells, err := s.backend.Spells(ctx, filter, p)
	if err == nil && len(spells.List) == 0 {
		err = s.checkFilter(ctx, filter, false)
	}
	if err != nil {
		return err
	}
	spells.Longest(top)
	out.pending = jsonl.AppendNote(jsonl.AppendHoles(out.pending, spells.Holes), jsonl.NoteUncertain, spells.Uncertain, 0)
	return writeLines(out, spells.List, jsonl.AppendSpell)
}

// narrow limits a filter to a period, and tells the reader what that lacks.
func (s *server) narrow(ctx context.Context, filter *Filter, p past.Period, tied bool, out *lineStream) error {
	survey := s.backend.Window
	if tied {
		survey = s.backend.SavedWindow
	}
	window, holes, err := survey(ctx, *filter, p)
	filter.Window, out.pending = window, jsonl.AppendHoles(out.pending[:0], holes)
	return err
}
