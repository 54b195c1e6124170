package detect_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// chainCase has a message pass from a to b through a relay, and their states then overlap by their readings. Both claim to be right.
type chainCase struct {
	form string
	// events is how many the relay has in between, and slow is how many ms b's clock is behind.
	events, slow int64
	// masked says that the relay has first heard from a clock that is 1 ms ahead.
	masked bool
	// busy says that b has spent its ration on sound chains.
	busy    bool
	overlap int64
	stamps  func(*event.Event)
	// claim is how many µs both offsets allow either way. The default is true of clocks that are 1 ms apart.
	claim int64
}

func (c chainCase) proves(t *testing.T) bool {
	t.Helper()
	r := newRig(t, "epsilon: 5ms\nrules: [{name: r, processes: [a, b], "+cmp.Or(c.form, chainForms[0])+"}]")
	if c.stamps == nil {
		c.stamps = plainly
	}
	r.send("a", 0, ch(1), offsetWithin(cmp.Or(c.claim, 600)))
	r.send("b", 0, ch(2), offsetWithin(cmp.Or(c.claim, 600)))
	relay := func(at, events int64, sent *event.Event) *event.Event {
		held := []*event.Event{r.draft("c", at, heard(sent), c.stamps)}
		for range events {
			held = append(held, r.draft("c", at))
		}
		return r.saveAll(held)
	}
	for at := int64(10); c.busy && at < 80; at++ {
		r.send("b", at-1, heard(relay(at, 250, r.send("a", at))))
	}
	if c.masked {
		r.send("c", 100, heard(r.send("d", 101)))
	}
	r.send("b", 100-c.slow, heard(relay(100, c.events, r.send("a", 100))), c.stamps)
	r.pass(time.Second)
	r.restore()
	r.send("b", 1000, ch(1))
	r.send("a", 1000+c.overlap, ch(3))
	r.beat(1100, "a", "b")
	r.finish()
	if len(r.certainties()) == 0 {
		t.Errorf("%+v has no violation:\n%s", c, r.transcript())
	}
	return slices.Contains(r.certainties(), true)
}

var chainForms = []string{
	"over: pairs, when: a.ch == b.ch", "over: pairs, when: a.ch == b.ch, for: 500us",
	"over: all, when: p.ch == 1", "over: all, when: p.ch == 1, for: 500us", "over: all, when: p.ch == 1, at_least: 2",
}

func TestNoChainWithinEpsilonSparesAFalseOffset(t *testing.T) {
	t.Parallel()
	cases := []chainCase{{events: 1}, {events: 300}, {events: 30_000}, {events: 5000, masked: true}, {events: 1, busy: true}, {events: 300, busy: true, masked: true}}
	cases = append(cases, chainCase{events: 1, stamps: untimed}, chainCase{events: 20_000, stamps: untimed})
	for _, form := range chainForms {
		cases = append(cases, chainCase{form: form, events: 20_000, masked: true})
	}
	for _, c := range cases {
		for _, c.claim = range []int64{100, 600} {
			if c.slow, c.overlap = 3, 2; c.proves(t) {
				t.Errorf("states that lay 1 ms apart are proven: %+v", c)
			}
		}
	}
}

func TestASearchThatIsCutWithholdsOnlyTheProofsThatItCouldRefute(t *testing.T) {
	t.Parallel()
	for _, form := range chainForms {
		if !(chainCase{form: form, events: 20_000, slow: 1, busy: true, overlap: 2}).proves(t) {
			t.Errorf("%s: true offsets prove nothing", form)
		}
		if !(chainCase{form: form, events: 20_000, slow: 1, masked: true, overlap: 7}).proves(t) {
			t.Errorf("%s: beside a fast clock, epsilon proves nothing", form)
		}
	}
}

// a is right, and claims to be 3 ms slow. So a chain that takes 1 ms contradicts it, though its readings are in order.
func TestAChainWhoseReadingsAreInOrderContradictsOffsets(t *testing.T) {
	t.Parallel()
	for takes, proves := range map[int64]bool{1: false, 4: true} {
		r := newRig(t, clash)
		r.send("a", 0, ch(1), func(ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: -3100 * us, Hi: -2900 * us} })
		r.send("b", 0, ch(2), offsetWithin(100))
		r.send("b", 100+takes, heard(r.send("c", 100, heard(r.send("a", 100)))))
		r.send("b", 1000, ch(1))
		r.send("a", 999, ch(3))
		r.beat(1100, "a", "b")
		if r.finish(); slices.Contains(r.certainties(), true) != proves {
			t.Errorf("with a chain of %d ms:\n%s", takes, r.transcript())
		}
	}
}

// a and b are ahead, and their frames as late, so that they drag the relay's HLC. a hands the channel to b through it.
func TestALongWalkUnderDraggedHLCsFindsTheHandover(t *testing.T) {
	t.Parallel()
	for _, ahead := range []int64{500, 990, 1010, 5000} {
		for _, stamps := range []func(*event.Event){plainly, untimed} {
			r := newRig(t, clash)
			r.send("a", ahead, ch(1), arrived(ahead+1))
			r.send("b", ahead, ch(2), arrived(ahead+1))
			held := []*event.Event{r.draft("c", 100, heard(r.send("a", ahead+100, ch(3), arrived(ahead+101))), arrived(101), stamps)}
			for range 1000 {
				held = append(held, r.draft("c", 100, arrived(101)))
			}
			r.send("b", ahead+101, ch(1), heard(r.saveAll(held)), stamps, arrived(ahead+102))
			r.send("a", ahead+300, arrived(ahead+301))
			r.send("b", ahead+300, arrived(ahead+301))
			if r.finish(); len(r.certainties()) > 0 {
				t.Errorf("with clocks %d ms ahead, a handover is a violation:\n%s", ahead, r.transcript())
			}
		}
	}
}
