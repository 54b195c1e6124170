package detect

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/envelope"
	"github.com/skewmon/skewmon/internal/judge/registry"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// SliceRegistries does what growing large would.
func (d *Detector) SliceRegistries() {
	for _, r := range d.rules {
		if r.join != nil && r.join.registry != nil {
			r.join.registry.Slice()
		}
	}
}

// LimitRaisedPairs stands in for rules.MaxRaisedPairs, until the next Restore.
func (d *Detector) LimitRaisedPairs(most int) {
	for j := range d.joins {
		j.room = most
	}
}

// meetAll requires s to meet, without doubt, just those of its class's intervals that it may
// overlap. It returns how many they are.
func meetAll(t *testing.T, g *registry.Registry, r *rule, s *registry.Interval, class []registry.Interval) int {
	var got, want []registry.Interval
	if unseen := g.Meet(s, r.near, r.reach(), r.refute, func(o *registry.Interval) { got = append(got, *o) }); unseen >= s.Start-r.reach() {
		t.Fatalf("%+v is in doubt up to %d", s, unseen)
	}
	for _, o := range class {
		if !o.Precedes(s, r.reach(), r.refute) && !s.Precedes(&o, r.reach(), r.refute) {
			want = append(want, o)
		}
	}
	byStart := func(a, b registry.Interval) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Track, b.Track))
	}
	slices.SortFunc(got, byStart)
	if slices.SortFunc(want, byStart); !slices.Equal(got, want) {
		t.Fatalf("%+v met %+v, want %+v", s, got, want)
	}
	return len(got)
}

// Guests arrive in frames of up to 1.5 s, as at an overloaded node, and some have ended.
func TestGuestsFarApartMeetAllThatTheyMayOverlapWithoutDoubt(t *testing.T) {
	t.Parallel()
	const guests, ended, classes, ms = 150, 30, 30_000, int64(time.Millisecond)
	random, r, g := rand.New(rand.NewPCG(1, 2)), &rule{terms: terms{epsilon: 5 * ms}}, registry.New()
	j := &join{rule: r, registry: g}
	for i := range guests + ended {
		j.guests = append(j.guests, &guest{track: &track.Track{}, begun: true, clocks: envelope.Recent{Open: true}})
		if i >= guests {
			j.guests[i].track.Close()
		}
	}
	history, met, added := map[uint16][]registry.Interval{}, 0, int32(0)
	for g.Front() < 3200*ms {
		each := slices.MinFunc(j.guests[:guests], func(a, b *guest) int { return cmp.Compare(a.label, b.label) })
		for to := each.label + random.Int64N(1500*ms); each.label < to; {
			added++
			s := registry.Interval{Start: each.label, Track: added, Class: holds + uint16(random.IntN(classes)), Closed: random.IntN(20) > 0}
			if s.End = s.Start + 1 + random.Int64N(ms/2); random.IntN(50) == 0 {
				s.End += random.Int64N(3 * registry.Brief)
			}
			met += meetAll(t, g, r, &s, history[s.Class])
			if s.Closed, each.label = true, s.End; !j.register(&Detector{}, &s, 0) {
				t.Fatalf("%+v was not kept", s)
			}
			history[s.Class] = append(history[s.Class], s)
		}
		if g.Front() > 2500*ms && g.Dropped() < g.Front()-1800*ms {
			t.Fatalf("at %d, the guests that ended hold all since %d", g.Front(), g.Dropped())
		}
	}
	if j.register(&Detector{}, &registry.Interval{End: g.Front() + 2*registry.MostAhead, Class: holds, Closed: true}, 0) {
		t.Error("an interval far ahead of all guests was kept")
	}
	if !g.Sliced() || met < 10_000 {
		t.Fatalf("sliced %t, and met %d", g.Sliced(), met)
	}
}
