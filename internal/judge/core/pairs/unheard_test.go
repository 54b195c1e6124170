package pairs

import (
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

const talkersEpsilon = 5e6

// talker is a process whose every event sets a state, so that its spell i is that of seq i.
type talker struct {
	track *column.Track
	last  event.Event
	// heard has, for each spell, the newest of the other's seqs that it knew of.
	heard []uint64
}

func TestSpellsBeyondTheUnheardReachWereHeardToEnd(t *testing.T) {
	const origin, length = 1_790_000_000e9, 400e6
	set, err := rules.Parse([]byte("{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [a, b], when: a.ch == b.ch}]}"), "")
	if err != nil {
		t.Fatal(err)
	}
	state, _ := event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int}})
	narrowed := 0
	for seed := range uint64(80) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := column.NewStore(column.Config{Epsilon: talkersEpsilon, Rules: []*rules.Rule{set.Rules[0].Compiled()}, PageEvents: 8 << random.IntN(6)})
		reader, pace, deafness := store.NewReader(), int64(100e3)<<random.IntN(7), 1<<random.IntN(7)
		var both [2]talker
		for i, name := range []string{"a", "b"} {
			both[i] = talker{store.NewTrack(name, []int{0}), event.Event{Stream: event.Stream{Process: name, Incarnation: 1}, HasState: true, State: state}, []uint64{0}}
		}
		for at := int64(origin); at < origin+length; at += 1 + random.Int64N(pace)*random.Int64N(3) {
			i := random.IntN(2)
			p, other := &both[i], &both[1-i].last
			heard := p.heard[p.last.Seq]
			p.last.Seq, p.last.Time, p.last.HLC, p.last.Received = p.last.Seq+1, at, event.HLC{L: at}, nil
			if sent := other.Seq - min(other.Seq, random.Uint64N(4)); sent > heard && random.IntN(deafness) == 0 {
				heard, p.last.Received = sent, []event.Stamp{{Stream: other.Stream, Seq: sent}}
			}
			var encoder event.Encoder
			encoder.Add(&p.last)
			if err := p.track.Add(new(encoder.Cut(nil)), reader); err != nil {
				t.Fatal(err)
			}
			p.heard = append(p.heard, heard)
		}
		for range 100 {
			from := origin + 200e6 + random.Int64N(100e6)
			span := join.Window{From: from, To: from + 1 + random.Int64N(50e6)>>random.IntN(6), Reach: 150e6}
			if reach := checkUnheard(t, reader, &both, span); reach > 1 && reach < span.Reach/4 {
				narrowed++
			}
		}
	}
	if narrowed < 1000 {
		t.Errorf("only %d reaches were narrowed", narrowed)
	}
}

func checkUnheard(t *testing.T, reader *column.Reader, both *[2]talker, span join.Window) (reach int64) {
	var a, b column.View
	reader.View(both[0].track, 0, span.From-span.Reach, span.To, &a)
	reader.View(both[1].track, 0, span.From-span.Reach, span.To, &b)
	reach = unheard(&a, &b, span, talkersEpsilon)
	first, end := a.Between(span.From, span.To)
	for i := first; i < end; i++ {
		start := a.Starts[i]
		for j, ended := range b.Starts[1:len(b.Classes)] {
			skipped := span.From <= start && start-span.Reach <= ended && ended < start-reach
			if closing := uint64(b.First) + uint64(j) + 1; skipped && both[0].heard[a.First+int64(i)] < closing {
				t.Fatalf("%+v: a reach of %d leaves out an end %d before a start that had not heard of it", span, reach, start-ended)
			}
		}
	}
	return reach
}
