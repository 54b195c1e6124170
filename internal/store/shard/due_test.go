package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// One set's change is pending, and another set is applied just before its date. A shard hears of that at each moment
// around the date, and saves frames between any two of its entries.
func TestAnotherSetsChangeLeavesAPendingOneItsDate(t *testing.T) {
	const date = time.Second
	for _, padding := range []int{0, dueBytes} {
		for heard := date - 4*storyBeat; heard <= date+2*storyBeat; heard += storyBeat {
			control, m := newMember(t), newMember(t)
			newStory(t, entry.Version, clashRules("old"), control)
			s := newStory(t, entry.Version, clashRules("old"), m)
			s.send("a", s.now, `"state":{"x":1}`)
			s.send("b", s.now, `"state":{"x":1}`)
			version := func(number uint64, from time.Duration, d entry.Decision, names ...string) entry.Rules {
				set, err := rules.Parse([]byte(clashRules(names...)), "")
				m.must(err)
				return entry.Rules{Version: number, From: storyStart + int64(from), Decision: d, Source: append(set.Marshal(), "#"+strings.Repeat("x", padding)...)}
			}
			catchUp := func() {
				for newest := control.Rules(); m.Rules().Version < newest.Version; s.beat(3*storyBeat, "a", "b") {
					s.write(func(b *entry.Builder) {
						for _, r := range newest.Due(m.Rules().Version) {
							b.Rules(r)
						}
					})
				}
			}
			control.changeTo(version(2, date, entry.Decision{Request: 1, Pending: true}, "new"))
			catchUp()
			control.changeTo(version(3, date/2, entry.Decision{Request: 2, Replaces: true}, "old", "other"))
			control.changeTo(version(4, date, entry.Decision{Request: 2, Pending: true}, "new", "other"))
			s.beat(heard-time.Duration(s.now-storyStart), "a", "b")
			catchUp()
			s.beat(date, "a", "b")

			var began []string
			m.read(func(v *verdict.Verdict) {
				if violated(v) && v.Rule != "other" {
					began = append(began, fmt.Sprint(v.Rule, " ", time.Duration(v.From-storyStart)))
				}
			})
			if slices.Sort(began); !slices.Equal(began, []string{"new 1s", "old 0s"}) {
				t.Errorf("heard at %v, with %d more bytes: the violations begin at %q", heard, padding, began)
			}
		}
	}
}

func TestAnEntrysFirstVersionIsNeverPassedOnAlone(t *testing.T) {
	m := newMember(t)
	n := twoTowers(m)
	seen := make(chan uint64, 1)
	// Each version asks for its share before it applies.
	m.config.Share = func(*rules.Set, []byte) Share {
		if m.Rules().Version == 2 {
			go func() { seen <- m.SettledRules().Version }()
			// A reader that did not wait would be done by then.
			time.Sleep(50 * time.Millisecond)
		}
		return Share{}
	}
	m.propose(func(b *entry.Builder) {
		b.Rules(n.rules(2))
		b.Rules(n.rules(3))
	})
	if version := <-seen; version != 3 {
		t.Errorf("a reader got version %d", version)
	}
}

// clashRules has a rule of each name, which a and b violate while they agree.
func clashRules(names ...string) string {
	source := "epsilon: 5ms\nrules:\n"
	for _, name := range names {
		source += fmt.Sprintf("  - {name: %s, over: pairs, processes: [a, b], when: a.x == b.x}\n", name)
	}
	return source
}
