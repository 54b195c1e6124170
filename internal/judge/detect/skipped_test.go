package detect_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// b hears an old message from c, of whose stream this shard has only a later part.
func TestASkippedRelayEventMattersOnlyIfItMayFollowTheEarlierEnd(t *testing.T) {
	for _, c := range []struct {
		name    string
		release int64
		want    string
	}{{"joined before", 400, "clash possible 402 a/2 b/2"}, {"joined after", 200, "clash uncertain relay 202-202 a/2 b/2"}} {
		t.Run(c.name, func(t *testing.T) {
			home, r := newRig(t, clash), started(t, clash)
			old, joined := home.send("c", 0), false
			home.endChunkAfter(31, "c")
			for at := int64(10); at <= 350; at += 10 {
				f := frameOf(home.draft("c", at))
				memo := home.offer(f).Memo
				if joined = joined || memo != nil; joined {
					r.offerAll([]track.Offer{{Frame: &f, Foreign: memo}})
				}
			}
			r.send("a", c.release-10, ch(7))
			r.send("a", c.release, ch(1))
			r.send("b", c.release+2, ch(7), func(ev *event.Event) { ev.Received = []event.Stamp{{Stream: old.Stream, Seq: old.Seq}} })
			r.send("b", c.release+20, ch(2))
			r.beat(500, "a", "b")
			if got := r.transcript(); !strings.Contains(got, c.want) {
				t.Errorf("want %q in:\n%s", c.want, got)
			}
		})
	}
}
