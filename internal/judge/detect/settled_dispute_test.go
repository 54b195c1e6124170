package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// inBacklog is a good clock whose frame was carried back over an outage.
func inBacklog(ev *event.Event) {
	carried(0)(ev)
	ev.Measured.Bounds[1].Lo -= 1100 * ms
}

// A message raises a doubt while the bounds are wide. The rule begins much later, within a's backlog.
func TestAPredicateThatBeginsInABacklogRevivesNoDoubtThatMeasurementsEnded(t *testing.T) {
	t.Parallel()
	wide := around(0, 100_000)
	for name, message := range map[string]func(r *rig, sent *event.Event) *event.Event{
		"direct":     func(_ *rig, sent *event.Event) *event.Event { return sent },
		"relayed":    func(r *rig, sent *event.Event) *event.Event { return r.send("c", 301, heard(sent)) },
		"lost relay": func(r *rig, sent *event.Event) *event.Event { return r.draft("c", 301, heard(sent)) },
	} {
		for confirmed, since := range map[bool]func(*event.Event){true: around(0, 10), false: wide} {
			for _, source := range []string{clash, everyone} {
				t.Run(fmt.Sprint(name, " ", confirmed), func(t *testing.T) {
					r := newRig(t, unrelated)
					r.send("a", 0, ch(1), wide)
					r.send("b", 0, ch(2), wide)
					r.send("c", 0)
					r.send("b", 237, heard(message(r, r.send("a", 300, wide))), wide)
					r.send("c", 400, restarted)
					for at := int64(500); at <= 700; at += 100 {
						r.send("a", at, since)
						r.send("b", at, since)
					}
					r.pass(time.Second)
					r.apply(source, 1050)
					r.send("a", 900, restarted, ch(1), inBacklog)
					for at := int64(1000); at <= 1300; at += 100 {
						r.send("a", at, ch(7), inBacklog)
						r.send("b", at, ch(7), since)
					}
					r.finish()
					if got := r.transcript(); strings.Contains(got, "skew") == confirmed || strings.Contains(got, "possible") != confirmed {
						t.Errorf("verdicts:\n%s", got)
					}
				})
			}
		}
	}
}

// The same, but a later message had also answered the early one.
func TestAPredicateThatBeginsInABacklogRevivesNoAnsweredDoubt(t *testing.T) {
	t.Parallel()
	wide := around(0, 100_000)
	for name, message := range map[string]func(r *rig, sent *event.Event, at int64) *event.Event{
		"direct":  func(_ *rig, sent *event.Event, _ int64) *event.Event { return sent },
		"relayed": func(r *rig, sent *event.Event, at int64) *event.Event { return r.send("c", at, heard(sent)) },
	} {
		for confirmed, since := range map[bool]func(*event.Event){true: around(0, 10), false: wide} {
			for i, source := range []string{clash, everyone, clash, everyone} {
				late, prompt := []string{"a", "b"}[i/2], []string{"b", "a"}[i/2]
				t.Run(fmt.Sprint(name, " ", confirmed, " ", late), func(t *testing.T) {
					r := newRig(t, unrelated)
					r.send("a", 0, ch(1), wide)
					r.send("b", 0, ch(2), wide)
					r.send("c", 0)
					r.send("b", 237, heard(message(r, r.send("a", 300, wide), 301)), wide)
					r.send("b", 420, heard(message(r, r.send("a", 400, wide), 401)), wide)
					for at := int64(500); at <= 700; at += 100 {
						r.send("a", at, since)
						r.send("b", at, since)
					}
					r.pass(time.Second)
					r.apply(source, 1050)
					for at := int64(900); at <= 1300; at += 100 {
						r.send(late, at, inBacklog)
						r.send(prompt, at, since)
					}
					r.finish()
					if got := r.transcript(); strings.Contains(got, "skew") == confirmed {
						t.Errorf("verdicts:\n%s", got)
					}
				})
			}
		}
	}
}
