package scenario

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Origin is the time 0 of every story.
const Origin = 1_790_000_000 * int64(time.Second)

// Step is a frame to save, or else a command.
type Step struct {
	Events []event.Event
	// Verb is pass, seal, leave, contest or finish. Times has its numbers, in nanoseconds.
	Verb, Process string
	Times         []int64
}

// Frame returns the step's events as a key frame.
func (s *Step) Frame() event.Frame {
	var encoder event.Encoder
	for i := range s.Events {
		encoder.Add(&s.Events[i])
	}
	f := encoder.Cut(nil)
	f.Measured = s.Events[len(s.Events)-1].Measured
	return f
}

// Script reads the lines of one story. The zero value is ready.
type Script struct {
	// told has the stamps of each process's events, in order.
	told map[string][]event.Stamp
	// open has the events that wait for the rest of their frame.
	open  []event.Event
	steps []Step
}

// Read returns the steps of the next lines.
func (s *Script) Read(text string) ([]Step, error) {
	s.steps = nil
	lines := strings.Split(strings.TrimSpace(text), "\n")
	for i := 0; i < len(lines); i++ {
		if !strings.HasPrefix(lines[i], "repeat ") {
			if err := s.line(lines[i], 0); err != nil {
				return nil, err
			}
			continue
		}
		length := slices.Index(lines[i:], "end")
		if length < 0 {
			return nil, fmt.Errorf("%q has no end", lines[i])
		}
		if err := s.repeat(lines[i], lines[i+1:i+length]); err != nil {
			return nil, err
		}
		i += length
	}
	return s.steps, nil
}

func (s *Script) repeat(head string, lines []string) error {
	var n numbers
	count, period, _ := strings.Cut(strings.TrimPrefix(head, "repeat "), " ")
	rounds, shift := n.whole(count), n.millis(period)
	if n.err != nil {
		return fmt.Errorf("%q: %w", head, n.err)
	}
	for round := range int64(rounds) {
		for _, line := range lines {
			if err := s.line(line, round*shift); err != nil {
				return err
			}
		}
	}
	return nil
}

// line reads one, whose readings are later by shift.
func (s *Script) line(line string, shift int64) (err error) {
	head, state := line, ""
	if i := strings.IndexByte(line, '{'); i >= 0 {
		head, state = line[:i], line[i:]
	}
	words := strings.Fields(head)
	switch {
	case len(words) == 0 || words[0] == "#":
	case slices.Contains([]string{"pass", "seal", "leave", "contest", "finish"}, words[0]):
		err = s.command(words[0], words[1:], shift)
	case len(words) < 2:
		err = errors.New("an event needs a process and a reading")
	default:
		for process := range strings.SplitSeq(words[0], ",") {
			if err == nil {
				err = s.event(process, words[1:], state, shift)
			}
		}
	}
	if err != nil {
		return fmt.Errorf("%q: %w", strings.TrimSpace(line), err)
	}
	return nil
}

func (s *Script) command(verb string, words []string, shift int64) error {
	if want := map[string]int{"pass": 1, "seal": 2, "leave": 2, "contest": 3}[verb]; len(words) != want {
		return fmt.Errorf("%s takes %d words", verb, want)
	}
	var n numbers
	step := Step{Verb: verb}
	switch verb {
	case "finish":
	case "pass":
		step.Times = []int64{n.millis(words[0])}
	default:
		step.Process = words[0]
		for _, word := range words[1:] {
			step.Times = append(step.Times, Origin+shift+n.millis(word))
		}
	}
	s.steps = append(s.steps, step)
	return n.err
}

// numbers reads several, and keeps the first mistake.
type numbers struct{ err error }

func (n *numbers) fail(format string, args ...any) {
	if n.err == nil {
		n.err = fmt.Errorf(format, args...)
	}
}

func (n *numbers) whole(text string) uint64 {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		n.fail("%q is no whole number", text)
	}
	return value
}

// millis returns nanoseconds.
func (n *numbers) millis(text string) int64 {
	d, err := time.ParseDuration(text + "ms")
	if err != nil {
		n.fail("%q is no number of milliseconds", text)
	}
	return int64(d)
}

func (n *numbers) span(text string) event.Range {
	lo, hi, _ := strings.Cut(text, "..")
	return event.Range{Lo: n.millis(lo), Hi: n.millis(hi)}
}

// Millis writes nanoseconds as a story does.
func Millis(ns int64) string {
	exact := big.NewRat(ns, int64(time.Millisecond)).FloatString(6)
	return strings.TrimSuffix(strings.TrimRight(exact, "0"), ".")
}
