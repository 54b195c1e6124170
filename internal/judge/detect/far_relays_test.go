package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// behindTwoLateRelays returns the verdict after a, which is 3 s fast, has written through c and d to e. Only e's frames are prompt.
// d has had so many events since its HLC was dragged.
func behindTwoLateRelays(t *testing.T, events int, receipt ...func(*event.Event)) verdict.Status {
	r := newRig(t, clash)
	r.beginOn(arrived(1), "a", "b")
	r.send("d", 1, heard(r.send("far", day, arrived(1))), arrived(2))
	for range events {
		r.offer(frameOf(r.draft("d", 2, arrived(3))))
	}
	first := r.send("c", 100, heard(r.send("a", 3100, arrived(3101))), arrived(3500))
	second := r.send("d", 101, heard(first), arrived(3500))
	r.send("e", 102, append([]func(*event.Event){heard(second), arrived(103)}, receipt...)...)
	r.beatOn(arrived(5001), 5000, "a", "b")
	r.finish()
	return r.statusAt(4000)
}

func TestALeadCountsBehindLateRelaysWhateverTheSearchOnSavingReads(t *testing.T) {
	t.Parallel()
	short, long, sdk := behindTwoLateRelays(t, 10), behindTwoLateRelays(t, 10_000), behindTwoLateRelays(t, 10, untimed, sharpBounds)
	if short != verdict.Uncertain || long != verdict.Uncertain || sdk != verdict.Uncertain {
		t.Errorf("the skewed time is %v, %v behind a relay with many events, and %v if the prompt one is the SDK", short, long, sdk)
	}
}

// dragAll has the processes' HLCs begin a day ahead.
func (r *rig) dragAll(processes ...string) {
	for _, process := range processes {
		r.streams[process] = event.Stamp{HLC: event.HLC{L: t0 + day*ms}}
	}
}

func (r *rig) accuses(process string) bool {
	return slices.ContainsFunc(r.Hearsay().Sightings, func(s track.Sighting) bool { return s.Sent.Process == process })
}

// deliver workers a store's deadlines to the other, and reports whether it had any.
func (r *rig) deliver(home *rig) bool {
	deadlines := r.Undelivered()
	for _, d := range deadlines {
		if home.Heeds(d) {
			home.Impose(d)
		}
		r.Delivered(d.Sent.Stream, d.Serial)
	}
	return len(deadlines) > 0
}

// chatter has origins write to relays, and those to each other. It returns each process's events, and the
// most by which any of its readings is past the arrival of an event that follows it. Only origins are fast.
func chatter(r *rig, random *rand.Rand, names []string, origins int) (events [][]*event.Event, leads []int64) {
	events, leads = make([][]*event.Event, len(names)), make([]int64, len(names))
	fast, late := make([]int64, len(names)), make([]int64, len(names))
	for i := range len(names) - 1 {
		if late[i] = random.Int64N(5000); i < origins {
			fast[i] = late[i] * random.Int64N(2)
		}
	}
	var all []*event.Event
	for at := int64(0); at < 6000; at += random.Int64N(200) {
		from, to := random.IntN(len(names)), origins+random.IntN(len(names)-origins)
		if from == to || from < origins && to == len(names)-1 {
			continue
		}
		sent := r.draft(names[from], at+fast[from], arrived(at+late[from]+1))
		// Stamps without times start no search.
		received := r.draft(names[to], at, heard(sent), untimed, arrived(at+late[to]+1))
		events[from], events[to], all = append(events[from], sent), append(events[to], received), append(all, sent, received)
	}
	by := map[string]int64{}
	lower := func(process string, to int64) {
		if known, ok := by[process]; !ok || to < known {
			by[process] = to
		}
	}
	for _, ev := range slices.Backward(all) {
		lower(ev.Process, ev.Measured.Arrived)
		for _, s := range ev.Received {
			lower(s.Process, by[ev.Process])
		}
		i := slices.Index(names, ev.Process)
		leads[i] = max(leads[i], ev.Time-by[ev.Process])
	}
	return events, leads
}

func TestExactlyTheClocksThatChainsShowFarAheadAreAccusedInAnyOrderOfSaving(t *testing.T) {
	t.Parallel()
	names, shown := []string{"o0", "o1", "o2", "o3", "r0", "r1", "r2", "r3", "prompt"}, 0
	seeds := fewerIfShort(100)
	for seed := range seeds {
		random, homes := rand.New(rand.NewPCG(seed, 1)), map[string]int{}
		for _, name := range names {
			homes[name] = random.IntN(1 + int(seed%2))
		}
		shards := []*rig{newRig(t, clash), newRig(t, clash)}
		for i, r := range shards {
			r.config.Cores, r.config.Copied = 2, func(process string) bool { return homes[process] != i }
			r.restore()
		}
		shards[0].dragAll(names...)
		events, leads := chatter(shards[0], random, names, 4)
		for slices.ContainsFunc(events, func(left []*event.Event) bool { return len(left) > 0 }) {
			i := random.IntN(len(names))
			home, n := homes[names[i]], min(random.IntN(24), len(events[i]))
			var offers []track.Offer
			for _, ev := range events[i][:n] {
				offers = append(offers, track.Offer{Frame: new(frameOf(ev))})
			}
			shards[home].offerAll(offers)
			events[i] = events[i][n:]
			shards[home].restore()
			if random.IntN(3) == 0 {
				shards[home].deliver(shards[1-home])
			}
		}
		for more := true; more; {
			more = shards[0].deliver(shards[1]) || shards[1].deliver(shards[0])
		}
		for i, name := range names {
			// Deadlines are rounded down by up to 68 ms.
			if accused := shards[homes[name]].accuses(name); leads[i] > 1000*ms && !accused || leads[i] < 932*ms && accused {
				t.Errorf("seed %d: %s is shown %d ms ahead, and is accused: %v", seed, name, leads[i]/ms, accused)
			} else if accused {
				shown++
			}
		}
	}
	if shown < int(seeds)/2 {
		t.Errorf("only %d clocks were shown ahead", shown)
	}
}

// c's clock is right or an hour slow. It has written to e for 20 minutes before any of that is saved.
func TestALongBacklogOfARelayAccusesOnlyTheClockThatIsAhead(t *testing.T) {
	t.Parallel()
	const length = 1_200_000
	for _, slow := range []int64{0, 3_600_000} {
		r := newRig(t, clash)
		r.dragAll("fast", "good", "c", "e")
		var backlog []*event.Event
		for at := int64(0); at < length; at += 250 {
			sent := r.draft("good", at, arrived(at+1))
			if r.offer(frameOf(sent)); at == length/3 {
				sent = r.send("fast", at+1100, arrived(at+1101))
			}
			backlog = append(backlog, r.draft("c", at-slow, heard(sent), untimed, arrived(length)))
			r.offer(frameOf(r.draft("e", at, heard(backlog[len(backlog)-1]), sharpBounds)))
		}
		if size := len(r.Checkpoint(nil)); size > 40<<10 {
			t.Errorf("the checkpoint has %d bytes", size)
		}
		r.restore()
		for _, ev := range backlog {
			r.offer(frameOf(ev))
		}
		if !r.accuses("fast") || r.accuses("good") {
			t.Errorf("behind a relay that is %d ms slow, it has seen %+v", slow, r.Hearsay().Sightings)
		}
	}
}

func TestALeadCountsBehindARelayThatNeverSavesItsMessage(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*rig){
		"it restarts":     func(r *rig) { r.send("c", 3600, restarted, arrived(3601)) },
		"it falls silent": func(r *rig) { r.pass(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, clash)
			r.dragAll("a", "c", "e")
			r.beginOn(arrived(1), "a", "b")
			sent := r.draft("a", 3100, arrived(3101))
			received := r.draft("c", 100, heard(sent), arrived(3500))
			r.send("e", 102, heard(r.draft("c", 101)), untimed, sharpBounds)
			r.save(sent)
			r.save(received)
			stop(r)
			r.beatOn(arrived(5001), 5000, "a", "b")
			r.finish()
			r.expectAt(4000, verdict.Uncertain)
		})
	}
}

func TestAFalseStampOfAComingEventAccusesNobodyBehindIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	r.dragAll("a", "c", "e")
	sent := r.draft("a", 5000, arrived(5001))
	received := r.draft("c", 5001, heard(sent), arrived(5002))
	forged := *received
	forged.Time = t0
	// Beside a stamp with no time, it starts no search.
	r.send("e", 1, heard(r.send("b", 0, sharpBounds)), untimed, heard(&forged), sharpBounds)
	r.save(sent)
	r.save(received)
	if seen := r.Hearsay().Sightings; len(seen) > 0 {
		t.Errorf("it has seen %+v", seen)
	}
}

func TestDeadlinesForAProcessThatNeverComesAreDropped(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	r.dragAll("e")
	for i := range int64(1000) {
		r.offer(frameOf(r.draft("e", i, heard(r.draft(fmt.Sprint("ghost-", i), i)), untimed, sharpBounds)))
	}
	before := len(r.Checkpoint(nil))
	r.Tick(2 * time.Hour)
	r.send("f", 7_200_000, sharpBounds)
	if after := len(r.Checkpoint(nil)); after > before/10 {
		t.Errorf("the checkpoint had %d bytes, and still has %d", before, after)
	}
}
