package clock

import (
	"fmt"
	"hash/fnv"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Labels are worked out whenever a page is read, and checkpoints hold them. The digest is what this test gives at dd2160c0, so never renew it.
func TestTheSixthReleasesFramesKeepTheirLabels(t *testing.T) {
	t.Parallel()
	// That release saved a new follower as zeros: its flags, Draggers, 16 times and the end of Early.
	saved := serial.Writer(1, nil)
	for range 19 {
		serial.Ints(saved, new(int64))
	}
	var start Follower
	c := serial.Reader(1, 1, saved.Bytes())
	start.Visit(c)
	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
	digest := fnv.New64a()
	for _, d := range draws {
		_, labels := followFrom(t, start, d.stream(), event.MaxFrameEvents, func(*Follower) {})
		fmt.Fprintln(digest, labels)
	}
	if got, want := digest.Sum64(), uint64(0x95563ab4785f1763); got != want {
		t.Errorf("the labels' digest is %#x, and was %#x", got, want)
	}
}

// A message from a came 2.5 ms early, and a later one in time. That release then kept only the drag.
func TestTheSixthReleasesSlightContradictionIsKept(t *testing.T) {
	bug := knownbug.Open(t, "upgrade-forgets-contradiction")
	claim := event.Range{Lo: -ms / 10, Hi: ms / 10}
	f := Follower{Lapses: true, Claims: true, OffsetLo: claim.Lo, OffsetHi: claim.Hi, Drag: 5 * ms / 2, HLC: origin}
	var c Clock
	f.Next(&Events{Process: NameOf("b"), Records: []event.Record{{Time: origin + ms}}, Measured: &event.Measurement{}}, epsilon, &c)
	if !c.Belies(&Clock{Name: NameOf("a"), Traits: Claims, Offset: claim}) {
		bug.Shows("the two offsets are believed")
	}
}

func TestAContradictionThatLapsesForDatesStillProvesNothing(t *testing.T) {
	f := Follower{Lapses: true, Claims: true, OffsetLo: -ms, OffsetHi: ms}
	for _, e := range []struct{ reading, arrived, shift int64 }{{100 * ms, 0, 100 * ms}, {30_100 * ms, 40_000 * ms, 0}} {
		var c Clock
		f.Next(&Events{Records: []event.Record{{Time: origin + e.reading}}, Measured: &event.Measurement{Arrived: origin + e.arrived}}, epsilon, &c)
		if c.Is(Credible) || c.Shift != e.shift {
			t.Errorf("%+v is shifted by %d, and credible: %t", e, c.Shift, c.Is(Credible))
		}
	}
}
