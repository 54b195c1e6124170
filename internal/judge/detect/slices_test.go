package detect

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/envelope"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// SliceRegistries does what growing large would.
func (d *Detector) SliceRegistries() {
	for _, r := range d.rules {
		if r.join != nil && r.join.registry != nil {
			r.join.registry.slice()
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
func meetAll(t *testing.T, g *registry, r *rule, s *stay, class []stay) int {
	var got, want []stay
	if unseen := g.meet(r, s, func(o *stay) { got = append(got, *o) }); unseen >= s.start-r.reach() {
		t.Fatalf("%+v is in doubt up to %d", s, unseen)
	}
	for _, o := range class {
		if !o.over(s, r) && !s.over(&o, r) {
			want = append(want, o)
		}
	}
	byStart := func(a, b stay) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.track, b.track)) }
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
	random, r, g := rand.New(rand.NewPCG(1, 2)), &rule{terms: terms{epsilon: 5 * ms}}, newRegistry()
	j := &join{rule: r}
	for i := range guests + ended {
		j.guests = append(j.guests, &guest{track: &track.Track{}, begun: true, clocks: envelope.Recent{Open: true}})
		if i >= guests {
			j.guests[i].track.Close()
		}
	}
	history, met := map[uint16][]stay{}, 0
	for g.front < 3200*ms {
		each := slices.MinFunc(j.guests[:guests], func(a, b *guest) int { return cmp.Compare(a.label, b.label) })
		for to := each.label + random.Int64N(1500*ms); each.label < to; {
			s := stay{start: each.label, track: int32(g.next), class: holds + uint16(random.IntN(classes)), closed: random.IntN(20) > 0}
			if s.end = s.start + 1 + random.Int64N(ms/2); random.IntN(50) == 0 {
				s.end += random.Int64N(3 * briefStay)
			}
			met += meetAll(t, g, r, &s, history[s.class])
			if s.closed, each.label = true, s.end; !g.add(&Detector{}, j, &s) {
				t.Fatalf("%+v was not kept", s)
			}
			history[s.class] = append(history[s.class], s)
		}
		if g.front > 2500*ms && g.dropped < g.front-1800*ms {
			t.Fatalf("at %d, the guests that ended hold all since %d", g.front, g.dropped)
		}
	}
	if g.add(&Detector{}, j, &stay{end: g.front + 2*farAhead, class: holds, closed: true}) {
		t.Error("an interval far ahead of all guests was kept")
	}
	if g.slices == nil || met < 10_000 {
		t.Fatalf("sliced %t, and met %d", g.slices != nil, met)
	}
}
