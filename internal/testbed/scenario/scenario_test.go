package scenario_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/scenario"
)

// player tells one story to a judge that keeps no closed page in memory, and is restored after each command.
type player struct {
	*coretest.Rig
	script scenario.Script
}

func newPlayer(t testing.TB, rules string) *player {
	return &player{Rig: coretest.NewRig(t, rules, core.Config{PageEvents: 4, Keep: -1})}
}

func (p *player) play(text string) {
	p.Helper()
	steps, err := p.script.Read(text)
	if err != nil {
		p.Fatal(err)
	}
	for _, step := range steps {
		switch step.Verb {
		case "":
			p.Save(step.Frame())
		case "pass":
			p.pass(time.Duration(step.Times[0]))
		case "seal":
			p.Seal(step.Process, step.Times[0])
		case "leave":
			p.Leave(step.Process, step.Times[0])
		case "contest":
			p.Contest(step.Process, step.Times[0], step.Times[1])
		case "finish":
			p.Finish()
			return
		}
		p.Settle()
	}
	p.Restore()
}

// pass ticks as often as a shard does.
func (p *player) pass(d time.Duration) {
	for tick := max(50*time.Millisecond, d/200); d > 0; d -= tick {
		p.Tick(min(d, tick))
		p.Settle()
	}
}

// change says from when the rules apply, if that is later than was asked.
func (p *player) change(at, rules string) (note string) {
	p.Helper()
	from, err := time.ParseDuration(at + "ms")
	if err != nil {
		p.Fatal(err)
	}

	if applies := p.SetRules(rules, scenario.Origin+int64(from)) - scenario.Origin; applies != int64(from) {
		note = "applies from " + scenario.Millis(applies) + "\n"
	}
	p.Settle()
	return note
}

func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		var p *player
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "story" {
				p = newPlayer(t, d.Input)
				return ""
			}
			p.TB, p.Verdicts = t, nil
			var note string
			switch d.Cmd {
			case "play":
				p.play(d.Input)
			case "change":
				var at string
				d.ScanArgs(t, "at", &at)
				note = p.change(at, d.Input)
			default:
				d.Fatalf(t, "there is no command %q", d.Cmd)
			}
			return note + scenario.Transcript(p.Verdicts)
		})
	})
}

func TestMistakesInAStoryAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"a":                "needs a process and a reading",
		"a soon":           `"soon" is no number of milliseconds`,
		"a 0 heard=b":      "b has not been told",
		"a 0 lsat":         `takes no "lsat"`,
		`a 0 {"ch":`:       `a 0 {`,
		"leave a":          "takes 2 words",
		"repeat 2 10\na 0": "has no end",
	} {
		if _, err := new(scenario.Script).Read(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}
