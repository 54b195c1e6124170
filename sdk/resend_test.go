package sdk_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/sdk"
)

func TestASealedProcessResendsItsBuffer(t *testing.T) {
	// The state in force is in the newest saved chunk or long before it, and the buffer spans one chunk or several.
	for _, test := range []struct{ relays, unsaved int64 }{{0, 2}, {3 * event.KeyEvents, 2}, {0, 3 * event.MaxFrameEvents}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := newCluster(t, 1)
			var observed []event.Event
			p, peer := c.connect("a", sdk.WithIncarnation(1), sdk.WithObserver(func(ev *sdk.Event) { observed = append(observed, ev.Clone()) })), c.connect("b")
			save(t, p, 0)
			for i := range test.relays {
				p.Receive(peer.Stamp())
				if p.Stamp(); i%event.KeyEvents == 0 {
					must(t, flush(p))
				}
			}
			must(t, flush(p))
			// The state in force opens the new incarnation.
			want := []int64{0, 0}
			var given sdk.Stamp
			c.sealDuring(p, func() {
				p.Receive(peer.Stamp())
				given = p.Stamp()
				for n := range test.unsaved {
					must(t, p.Set(sdk.Int("n", 1+n)))
					want = append(want, 1+n)
				}
			})
			must(t, errors.Join(p.Set(sdk.Int("n", -1)), p.Close()))
			c.wantStates("a", append(want, -1)...)
			saved := c.events("a")
			if slices.ContainsFunc(saved, func(ev event.Event) bool { return ev.Incarnation == given.Incarnation() && ev.Seq == given.Seq() }) {
				t.Error("a stamp that was given out names a saved event")
			}
			second := func(events []event.Event) (resent []event.Event) {
				for _, ev := range events {
					if ev.Incarnation == 2 {
						resent = append(resent, event.Event{Seq: ev.Seq, Time: ev.Time, HLC: ev.HLC, HasState: ev.HasState, Received: append([]event.Stamp(nil), ev.Received...)})
					}
				}
				return resent
			}
			relayed := func(ev event.Event) bool { return ev.Time == given.Time() && len(ev.Received) == 1 }
			if got, shown := second(saved), second(observed); !reflect.DeepEqual(got, shown) || !slices.ContainsFunc(got, relayed) {
				t.Errorf("%d events were saved, %d were observed, and they differ or lack the relay", len(got), len(shown))
			}
		})
	}
}

// The process is sealed, and the time up to some event of its buffer is closed.
func TestAResendLeavesOutOnlyWhatIsTooOld(t *testing.T) {
	for _, test := range []struct{ dropped, kept int64 }{{0, 2}, {2, 2}, {2*event.MaxFrameEvents + 7, 2 * event.KeyEvents}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := newCluster(t, 1)
			p, peer := c.connect("a", sdk.WithIncarnation(1)), c.connect("b")
			save(t, p, 0)
			c.cutOff(p)
			for n := range test.dropped {
				must(t, p.Set(sdk.Int("n", 1+n)))
			}
			p.Receive(peer.Stamp())
			// The state in force opens the new incarnation.
			closed, want := p.Stamp().Time(), []int64{0, test.dropped}
			for n := range test.kept {
				must(t, p.Set(sdk.Int("n", -1-n)))
				want = append(want, -1-n)
			}
			c.change(func(all map[string]*history) { all["a"].sealed = true })
			c.nodes[0].refuseWith(func(f *event.Frame) (o wire.Outcome) {
				var d event.Decoder
				if d.Open(f); f.Process == "a" && f.Seq == 1 && d.Next() && d.Head.Time < closed {
					o.Code, o.TooOldBy = wire.TooOld, time.Duration(closed-d.Head.Time)
				}
				return o
			})
			if err := flush(p); errors.Is(err, sdk.ErrSealed) != (test.dropped > 0) {
				t.Errorf("Flush returned %v", err)
			}
			save(t, p, 7)
			c.wantStates("a", append(want, 7)...)
		})
	}
}

// A retirement can close time that is yet to come, so that several incarnations in turn are too old.
func TestAStateThatIsOnlyRepeatedIsNoLoss(t *testing.T) {
	c := newCluster(t, 1)
	p := c.connect("a", sdk.WithIncarnation(1))
	save(t, p, 1)
	c.nodes[0].refuseWith(func(f *event.Frame) (o wire.Outcome) {
		if f.Incarnation > 1 && f.Incarnation < 5 {
			o.Code, o.TooOldBy = wire.TooOld, time.Hour
		}
		return o
	})
	c.change(func(all map[string]*history) { all["a"].sealed = true })
	await.Until(t, "an incarnation that is saved", func() bool { s := p.Status(); return s.Incarnation > 1 && s.Saved > 0 })
	must(t, flush(p))
	c.wantStates("a", 1, 1)
}

func TestCloseResendsWhatASealRefused(t *testing.T) {
	c := newCluster(t, 1)
	p := c.connect("a", quiet)
	save(t, p, 1)
	c.change(func(all map[string]*history) { all["a"].sealed = true })
	must(t, errors.Join(p.Set(sdk.Int("n", 2)), p.Set(sdk.Int("n", 3)), p.Close()))
	c.wantStates("a", 1, 2, 3)
	if events := c.events("a"); !events[len(events)-1].Last {
		t.Error("the stream is not sealed")
	}
}
