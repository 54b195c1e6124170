package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// falseStamp is one that b receives as it enters a state, which a leaves 30 ms later. The relay r hears of that at once.
type falseStamp struct {
	sender string
	// beyond is how far past the sender's event of that end its seq is.
	beyond uint64
	full   bool
	// prompt has each round of events judged before the next is saved.
	prompt bool
}

// play has four true overlaps, a second apart. Only the first has a stamp.
func (f falseStamp) play(t *testing.T, rule string) []verdict.Verdict {
	source := "{epsilon: 50ms, rules: [{name: r, " + rule + "}]}"
	s := coretest.NewStory(t, source)
	s.Rig = coretest.NewRig(t, source, core.Config{})
	put := func(ev *event.Event) *event.Event {
		ev.Measured.Arrived = ev.Time + 100*coretest.Ms
		s.Put(coretest.FrameOf(ev))
		return ev
	}
	for _, name := range []string{"a", "b", "r"} {
		put(s.Draft(name, 0, -int64(name[0])))
	}
	for at := int64(100); at < 12_000; at += 100 {
		if at%1000 == 0 && at <= 4000 {
			put(s.Draft("a", at, at))
			end := put(s.Draft("a", at+40, -1))
			var heard []*event.Event
			if at == 1000 {
				named := map[string]event.Event{"a": *end, "r": *put(s.Draft("r", at+41, 0, end))}[f.sender]
				named.Seq, named.HLC.L = named.Seq+f.beyond, named.HLC.L+coretest.Ms
				heard = append(heard, &named)
			}
			start := s.Draft("b", at+10, at, heard...)
			for i, named := range heard {
				if f.full {
					start.Received[i] = event.Stamp{Stream: named.Stream, Seq: named.Seq, Full: true, Time: named.HLC.L, HLC: named.HLC}
				}
			}
			put(start)
			put(s.Draft("b", at+60, -2))
		} else {
			put(s.Draft("a", at, 0))
			put(s.Draft("b", at, 0))
			put(s.Draft("r", at, 0))
		}
		if f.prompt {
			s.Tick(100 * time.Millisecond)
			s.Settle()
		}
	}
	return s.Finish()
}

func TestAFalseStampClearsNoTrueOverlap(t *testing.T) {
	t.Parallel()
	var stamps []falseStamp
	for _, prompt := range []bool{false, true} {
		for _, beyond := range []uint64{0, 2, 1_000_000} {
			stamps = append(stamps, falseStamp{"a", beyond, true, prompt}, falseStamp{"r", beyond, true, prompt})
			// Only a seq is saved of the SDK's stamps, and that of the end itself would be a true one.
			if beyond > 0 {
				stamps = append(stamps, falseStamp{"a", beyond, false, prompt}, falseStamp{"r", beyond, false, prompt})
			}
		}
	}
	for _, rule := range []string{
		"over: pairs, processes: [a, b], when: a.ch == b.ch",
		"over: all, processes: [a, b], when: p.ch > 0",
		"over: all, processes: [a, b], at_least: 2, when: p.ch > 0",
	} {
		for _, stamp := range stamps {
			var told []string
			for _, v := range stamp.play(t, rule) {
				if v.Status != verdict.Clear {
					told = append(told, fmt.Sprint(v.Status, v.Reason, " ", (v.From-coretest.T0)/coretest.Ms))
				}
			}
			want := []string{"uncertain relay 1010", "violated  2010", "violated  3010", "violated  4010"}
			if told = slices.Compact(told); !slices.Equal(told, want) {
				t.Errorf("%s, %+v: %q", rule, stamp, told)
			}
		}
	}
}
