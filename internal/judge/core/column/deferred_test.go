package column_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

func TestACostlyRulesViewEndsWithItsWindowWhateverWasViewedBefore(t *testing.T) {
	set, err := rules.Parse([]byte(`epsilon: 5ms
rules:
  - {name: loop, over: all, processes: [p, q], when: '[0, 1].exists(x, 100 / p.ch > x)'}`), "")
	if err != nil {
		t.Fatal(err)
	}
	s := newSender(t, 1, 512)
	s.config.Rules = []*rules.Rule{set.Rules[0].Compiled()}
	s.open()
	var encoder event.Encoder
	// The last state divides by zero.
	const states = 100
	for n := range int64(states) {
		ev := event.Event{Stream: s.last.Stream, Seq: uint64(n + 1), Time: coretest.T0 + n*ms, HasState: true}
		ev.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: uint64(states - 1 - n)}})
		encoder.Add(&ev)
	}
	s.add(encoder.Cut(nil))
	var first, whole, again column.View
	s.reader.View(s.track, 0, coretest.T0, coretest.T0+10*ms, &first)
	s.reader.View(s.track, 0, coretest.T0, coretest.T0+states*ms, &whole)
	s.reader.View(s.track, 0, coretest.T0, coretest.T0+10*ms, &again)
	if len(whole.Classes) < states || !whole.Wild {
		t.Fatalf("the whole page has %d spells, and wild is %t", len(whole.Classes), whole.Wild)
	}
	for _, v := range []*column.View{&first, &again} {
		n := len(v.Classes)
		if v.Starts[n-1] != coretest.T0+10*ms || !slices.Equal(v.Starts, whole.Starts[:n+1]) || !slices.Equal(v.Classes, whole.Classes[:n]) || v.Wild {
			t.Errorf("a window of 10 states has %d spells, and wild is %t", n, v.Wild)
		}
		if closing := v.Closing(n - 1); closing.ID != -1 {
			t.Errorf("the last spell is closed by %v, beyond the view", closing)
		}
	}
}
