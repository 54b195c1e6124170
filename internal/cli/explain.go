package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/explain"
)

func init() { register("explain", "Show why a verdict holds.", &explainCommand{}) }

const (
	timelineWidth = 56
	// eventsShown is how many events of a process are listed, half from each end.
	eventsShown = 8
)

type explainCommand struct {
	clusterFlags
	Cursor string `arg:"" help:"The verdict's cursor, as watch shows it."`
	Export string `placeholder:"DIR" help:"Write rules.yaml and trace.jsonl there, for check."`
	JSON   bool   `help:"Print JSON."`
}

func (c *explainCommand) Run(ctx context.Context) error {
	cluster, err := c.connect()
	if err != nil {
		return err
	}
	var e explain.Explanation
	path := "/v1/explain?cursor=" + url.QueryEscape(strings.Trim(c.Cursor, "[]"))
	if err := cluster.Call(ctx, http.MethodGet, path, nil, &e); err != nil {
		return c.advise(err)
	}
	if c.JSON {
		err = printJSON(e)
	} else {
		out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		err = errors.Join(describeExplanation(out, &e), out.Flush())
	}
	if err != nil || c.Export == "" {
		return err
	}
	return c.export(&e)
}

func (c *explainCommand) export(e *explain.Explanation) error {
	if e.Trace == "" {
		return errors.New("there is no trace to export; the notes say why")
	}
	rules, trace := filepath.Join(c.Export, "rules.yaml"), filepath.Join(c.Export, "trace.jsonl")
	for _, path := range []string{rules, trace} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists already; choose another folder", path)
		}
	}
	err := os.MkdirAll(c.Export, 0o750)
	if err == nil {
		err = errors.Join(os.WriteFile(rules, []byte(e.Rules), 0o600), os.WriteFile(trace, []byte(e.Trace), 0o600))
	}
	if err == nil {
		fmt.Fprintf(os.Stderr, "\nExported, with seqs renumbered from 1. Check it with:\n  skewmon check --rules %s %s\n", rules, trace)
	}
	return err
}

func describeExplanation(out io.Writer, e *explain.Explanation) error {
	v, _, err := jsonl.ParseVerdict(e.Verdict)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%s\n\n%s\n\n", describeVerdict(v), printable(e.Why))
	if e.Course != nil {
		fmt.Fprintf(out, "%s\n\n", printable(e.Course.Text))
	}
	if e.When != "" {
		fmt.Fprintf(out, "The rule is `%s`, and epsilon is %v.\n", printable(e.When), e.Epsilon)
	}
	if len(e.Lanes) > 0 {
		drawTimeline(out, e)
		listEvents(out, e)
	}
	if e.Covered > 0 {
		fmt.Fprintf(out, "\nIt covers %s:\n", counted(e.Covered, "violation"))
	}
	for _, line := range e.Covers {
		covered, _, err := jsonl.ParseVerdict(line)
		if err != nil {
			return err
		}
		fmt.Fprintln(out, " ", describeVerdict(covered))
	}
	if more := e.Covered - len(e.Covers); more > 0 {
		fmt.Fprintf(out, "  and %d more\n", more)
	}
	for _, note := range e.Notes {
		fmt.Fprintln(out, "\nNote:", printable(note))
	}
	return nil
}

// axis maps offsets to columns. It shows no more than a few epsilons beyond the
// verdict, so that an interval which began long ago leaves room for the rest.
type axis struct{ from, to explain.Offset }

func newAxis(e *explain.Explanation) axis {
	a, reach := axis{0, max(e.Until, 1)}, 4*explain.Offset(e.Epsilon)
	for _, lane := range e.Lanes {
		for _, p := range lane.Events {
			a = axis{min(a.from, max(p.At, -reach)), max(a.to, min(p.At, e.Until+reach))}
		}
	}
	return a
}

func (a axis) column(at explain.Offset) int {
	return int(float64(min(max(at, a.from), a.to)-a.from) / float64(a.to-a.from) * (timelineWidth - 1))
}

// bar draws a stretch of time into a row.
func (a axis) bar(row []byte, from, to explain.Offset, fill byte) {
	for i := a.column(from); i <= a.column(to); i++ {
		row[i] = fill
	}
}

func drawTimeline(out io.Writer, e *explain.Explanation) {
	a, blank := newAxis(e), func() []byte { return []byte(strings.Repeat(" ", timelineWidth)) }
	fmt.Fprintf(out, "\n  \t%-*s%*s\n", timelineWidth/2, a.from, timelineWidth/2, a.to)
	for _, lane := range e.Lanes {
		row, state := blank(), ""
		for _, b := range lane.Intervals {
			fill := byte('-')
			if b.Cited {
				fill, state = '=', describeBar(b)
			}
			a.bar(row, lane.Events[b.Start].At, lane.Events[b.End].At, fill)
		}
		for _, p := range lane.Events {
			if a.from <= p.At && p.At <= a.to {
				row[a.column(p.At)] = '|'
			}
		}
		fmt.Fprintf(out, "  %s\t%s  %s\n", printable(lane.Process), row, state)
	}
	row := blank()
	a.bar(row, 0, e.Until, '^')
	fmt.Fprintf(out, "  verdict\t%s\n", row)
}

func listEvents(out io.Writer, e *explain.Explanation) {
	heard := map[explain.End][]string{}
	for _, m := range e.Messages {
		sender := &e.Lanes[m.From.Lane]
		heard[m.To] = append(heard[m.To], fmt.Sprintf("heard %s #%d", printable(sender.Process), sender.Events[m.From.Event].Seq))
	}
	fmt.Fprintln(out, "\n  Event\tOwn clock\tCorrected\tBounds")
	for l, lane := range e.Lanes {
		states := map[int]string{}
		for _, b := range lane.Intervals {
			states[b.Start] = describeBar(b)
		}
		for i, p := range lane.Events {
			switch hidden := len(lane.Events) - eventsShown; {
			case i < eventsShown/2 || i >= eventsShown/2+hidden || p.Note != "":
				facts := strings.Join(append([]string{p.Note, states[i]}, heard[explain.End{Lane: l, Event: i}]...), " ")
				fmt.Fprintf(out, "  %s #%d\t%v\t%s\t%s\t%s\n", printable(lane.Process), p.Seq, p.Time, p.At, describeBounds(p), strings.TrimSpace(facts))
			case i == eventsShown/2:
				fmt.Fprintln(out, "  ...\t\t\t\t")
			}
		}
	}
}

func describeBar(b explain.Bar) string {
	state, err := jsonl.ParseState(b.State)
	if err != nil {
		return printable(string(b.State))
	}
	return printable(jsonl.BriefState(state))
}

func describeBounds(p explain.Point) string {
	if p.Bounds == nil {
		return "none"
	}
	return fmt.Sprintf("%v to %v", p.Bounds[0], p.Bounds[1])
}
