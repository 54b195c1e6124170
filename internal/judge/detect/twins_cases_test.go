package detect_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// burst returns the frames of so many changes, spread over a time in nanoseconds.
func (r *rig) burst(process string, changes int, during event.Range, state func() func(*event.Event)) (frames []event.Frame) {
	var encoder event.Encoder
	for i := range changes {
		at := during.Lo + during.Width()*int64(i)/int64(changes)
		encoder.Add(r.draft(process, 0, state(), func(ev *event.Event) { ev.Time = t0 + at }))
		if encoder.Full() || i == changes-1 {
			frames = append(frames, encoder.Cut(nil))
		}
	}
	return frames
}

func (all twins) send(process string, at int64, parts ...func(*event.Event)) {
	all[0].Helper()
	all.save([]event.Frame{frameOf(all[0].draft(process, at, parts...))})
}

func (all twins) pass(d time.Duration) {
	all[0].Helper()
	for ; d > 0; d -= 50 * time.Millisecond {
		all[2].restore()
		all.apply(func(r *rig) { r.Tick(50 * time.Millisecond) })
	}
}

func starOf(spokes int) string {
	var edges []string
	for i := range spokes {
		edges = append(edges, fmt.Sprintf("[hub, n%d]", i))
	}
	return "topology: [" + strings.Join(edges, ", ") + "]\n"
}

// Channel 2046 shares its place in an index with the states that match nothing, and channel 0 gives those.
func TestAJoinIsChargedTheSameWhateverItsWorkerJoinedBefore(t *testing.T) {
	t.Parallel()
	const spokes = 60
	for seed := range uint64(6) {
		random := rand.New(rand.NewPCG(seed, 1))
		all := newTwins(t, "epsilon: 5ms\n"+starOf(spokes)+"rules:\n  - {name: r, over: neighbours, when: a.ch > 0 && b.ch > 0 && a.ch == b.ch}\n")
		often := func(channel int64, once int) func() func(*event.Event) {
			return func() func(*event.Event) {
				if random.IntN(once) == 0 {
					return ch(channel)
				}
				return ch(3000 + random.Int64N(40_000))
			}
		}
		var reached [spokes]int64
		for now := 500 * ms; now <= 2000*ms; now += 500 * ms {
			frames := all[0].burst("hub", 1000, event.Range{Lo: now - 500*ms, Hi: now}, often(2046, 1<<(seed%3+2)))
			for i := range reached {
				during := event.Range{Lo: reached[i], Hi: now - random.Int64N(400*ms)}
				frames = append(frames, all[0].burst(fmt.Sprint("n", i), 10+random.IntN(100), during, often(0, 1+random.IntN(8)))...)
				reached[i] = during.Hi
			}
			all.save(frames)
			all.pass(200 * time.Millisecond)
		}
	}
}

func TestARestartJustAfterForIsRemovedChangesNoVerdict(t *testing.T) {
	all := newTwins(t, strings.Replace(clash, "over:", "for: 100ms, over:", 1))
	all.send("a", 0, ch(1))
	all.send("b", 0, ch(1))
	for at := int64(200); at <= 4000; at += 200 {
		if at == 1600 {
			all.apply(func(r *rig) {
				r.config.Rules = parse(t, clash)
				r.SetRules(r.config.Rules, t0+at*ms)
			})
		}
		all.send("a", at)
		all.send("b", at)
		all.pass(200 * time.Millisecond)
	}
}

func TestFastClocksAreDoubtedInTheSameOrderAfterARestart(t *testing.T) {
	all := newTwins(t, "epsilon: 5ms\nrules:\n  - {name: r, over: pairs, processes: ['p*'], when: a.ch == b.ch}\n")
	arrived := func(at int64) func(*event.Event) { return func(ev *event.Event) { ev.Measured.Arrived = t0 + at*ms } }
	for at := int64(0); at <= 3000; at += 500 {
		for i := range int64(20) {
			all.send(fmt.Sprint("p", i), at, ch(i), arrived(at+1))
		}
		all.pass(500 * time.Millisecond)
	}
	var held []event.Frame
	for i := range int64(8) {
		sent := all[0].draft(fmt.Sprint("p", 7-i), 8100, arrived(9000))
		held = append(held, frameOf(sent))
		all.send("witness", 3100+i, ch(0), heard(sent), arrived(3101+i))
	}
	all.pass(100 * time.Millisecond)
	all.save(held)
	all.pass(2 * time.Second)
}

func TestACutOutlastsARestart(t *testing.T) {
	t.Parallel()
	f := field{graph: topology.Hexagonal(16), channels: 7, talk: 1, slack: 2 * ms, flush: 10 * ms}
	batches, _ := f.frames(200 * ms)
	all := newTwins(t, ruleOverAll(f, "p.ch > 1"))
	for _, frames := range batches {
		all.save(frames)
		all[2].restore()
	}
}
