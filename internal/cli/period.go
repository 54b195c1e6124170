package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// moment is a flag that takes a time.
type moment struct {
	ns  int64
	set bool
}

// invokedAt is what all of a command's relative times count from.
var invokedAt = sync.OnceValue(time.Now)

// Decode implements kong.MapperValue. It takes the next word even if that looks like a flag, as -2h does.
func (m *moment) Decode(ctx *kong.DecodeContext) (err error) {
	word := ctx.Scan.Pop()
	text := fmt.Sprint(word.Value)
	if word.IsEOL() {
		text = ""
	}
	m.ns, err = parseMoment(text, invokedAt())
	m.set = true
	return err
}

func parseMoment(text string, now time.Time) (int64, error) {
	if text == "now" {
		return now.UnixNano(), nil
	}
	if ns, err := api.ParseTime(text); err == nil {
		return ns, nil
	}
	if ago, ok := parseAge(text); ok {
		return max(now.UnixNano()-int64(ago), past.Earliest), nil
	}
	return 0, fmt.Errorf("%q is not a time; write one as 2026-09-21T14:13:20Z, as 2026-09-21T16:13:20+02:00, as -2h or -7d, or as now", text)
}

// parseAge reads a negative duration, which may begin with days.
func parseAge(text string) (time.Duration, bool) {
	text, negative := strings.CutPrefix(text, "-")
	days, rest, hasDays := strings.Cut(text, "d")
	if !hasDays {
		days, rest = "0", text
	} else if rest == "" {
		rest = "0"
	}
	count, daysErr := strconv.ParseUint(days, 10, 15)
	within, err := time.ParseDuration(rest)
	age := time.Duration(count)*24*time.Hour + within
	return age, negative && daysErr == nil && err == nil && within >= 0 && age >= 0
}

// periodFlags are those of a command that takes a range of time.
type periodFlags struct {
	From moment `placeholder:"TIME" help:"From this time: RFC 3339, or so long ago, as in -2h."`
	To   moment `placeholder:"TIME" help:"Up to this time."`
}

func (f *periodFlags) period() (past.Period, error) {
	p := past.Always
	if f.From.set {
		p.From = f.From.ns
	}
	if f.To.set {
		p.To = f.To.ns
	}
	if p.Empty() {
		return p, fmt.Errorf("--from must be before --to, but they are %s and %s", jsonl.FormatTime(p.From), jsonl.FormatTime(p.To))
	}
	return p, nil
}

// printNote puts a line that jsonl.IsNote into words, on standard error, so that the output stays one table.
func printNote(line []byte) {
	var note struct {
		Note, From, To string
		Count          int
	}
	_ = json.Unmarshal(line, &note) // What cannot be read is shown as it is.
	when := "the time"
	if note.From != "" {
		when += " from " + note.From
	}
	if note.To != "" {
		when += " up to " + note.To
	}
	text := string(line)
	switch ofRules, isOfRules := describeRulesNote(line); {
	case isOfRules:
		text = ofRules
	case note.Note == jsonl.NoteUncertain:
		text = "some predicates are uncertain in " + when + ", so violations may be missing there"
	case note.Note == jsonl.NoteExpired:
		text = "history of " + when + " has expired, so this may lack some of it"
	case note.Note == jsonl.NoteRounded:
		text = "only totals for each minute are left, so this is rounded to " + when
	case note.Note == jsonl.NoteUndecided && note.Count > 0:
		text = fmt.Sprintf("some of %s is undecided, for %d of the predicates or processes asked about", when, note.Count)
	case note.Note == jsonl.NoteUndecided:
		text = when + " is undecided"
	}
	fmt.Fprintln(os.Stderr, "note:", printable(text))
}

func printHoles(h past.Holes) {
	for line := range strings.Lines(string(jsonl.AppendHoles(nil, h))) {
		printNote([]byte(line))
	}
}
