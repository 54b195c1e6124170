package track

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	millisecond = int64(time.Millisecond)
	cuedEpsilon = 5 * millisecond
	// No packet takes under cuedTrip, so every frame is coarse.
	cuedTrip = 3 * millisecond / 2
)

// cuedEvent is an event of a process that flushes on each reply, and whose clock is right until it freezes.
type cuedEvent struct {
	event.Event
	// lost is how far its clock is behind.
	lost int64
}

func cuedEvents(rng *rand.Rand) (events []cuedEvent) {
	const start = 1000 * millisecond
	freezeAt, freeze := start+200*millisecond+rng.Int64N(5*millisecond), 3*millisecond+rng.Int64N(millisecond<<rng.IntN(5))
	awake := func(t int64) int64 {
		if t > freezeAt {
			return max(t, freezeAt+freeze+rng.Int64N(millisecond))
		}
		return t
	}
	read := func(t int64) int64 { return t - min(max(t-freezeAt, 0), freeze) }
	at, hi := start, cuedTrip
	var arrived int64
	var acked uint64
	for left := start; left < start+300*millisecond; left += 5 * millisecond {
		heard := max(awake(left+cuedTrip+rng.Int64N(millisecond/4)), at+1)
		arrived = max(arrived, heard+cuedTrip+rng.Int64N(millisecond<<rng.IntN(3)))
		m := event.Measurement{N: 1, Acked: acked, Arrived: arrived}
		m.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: read(heard) - arrived, Hi: hi}}
		if read(heard)-left >= hi-cuedEpsilon/10 {
			m.Checked = left + m.Bounds[0].Lo
		}
		for at < heard {
			at = min(awake(at+1+rng.Int64N(millisecond)), heard)
			events = append(events, cuedEvent{event.Event{Stream: event.Stream{Process: "p"}, Seq: uint64(len(events) + 1), Time: read(at), Measured: m}, at - read(at)})
		}
		hi = min(hi, read(heard)-left)
		for events[acked].Measured.Arrived+5*millisecond < left {
			acked++
		}
	}
	return events
}

// addCued saves events in frames that end with their measurement, or where cuts says, and calls added after each.
func addCued(t *testing.T, events []cuedEvent, cuts func() bool, added func(*Track)) *Track {
	t.Helper()
	history := &MemoryHistory{}
	store := NewStore(history, time.Duration(cuedEpsilon))
	var encoder event.Encoder
	for i := range events {
		encoder.Add(&events[i].Event)
		if i+1 < len(events) && events[i+1].Measured == events[i].Measured && !cuts() {
			continue
		}
		offer := Offer{Frame: new(encoder.Cut(nil))}
		offer.Frame.Measured = events[i].Measured
		store.Add(&offer)
		if offer.Status != Saved {
			t.Fatal(offer.Status, offer.Err)
		}
		history.Record(*offer.Frame, offer.Result)
		added(offer.Track)
	}
	return store.Lookup("p")
}

// highest returns the lowest upper bound that counts for an event's clock.
func highest(e At) int64 {
	if then := e.Clock().Then(); then != nil {
		return min(then.Spread.Hi, e.Clock().Spread.Hi)
	}
	return e.Clock().Spread.Hi
}

func TestNoEventIsReleasedUntilItsClockShowsAnyFreezeBeforeIt(t *testing.T) {
	t.Parallel()
	hiding, frames, prompt := 0, 0, 0
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 1))
		events := cuedEvents(rng)
		var atRelease []int64
		addCued(t, events, func() bool { return false }, func(track *Track) {
			for pos := uint64(len(atRelease)); track.IsReady(pos); pos++ {
				e, truth := track.At(pos), &events[pos]
				shown := cuedTrip - truth.lost + 2*millisecond
				if highest(e) > shown && !e.Has(Bad) {
					t.Fatalf("seed %d: event %d is %d behind, and was released with a bound of %d", seed, pos, truth.lost, highest(e))
				}
				if truth.Measured.Bounds[0].Hi > shown {
					hiding++
				}
				atRelease = append(atRelease, highest(e))
			}
			if newest := &events[track.count-1]; newest.lost == 0 && newest.Seq > 350 {
				frames++
				if len(atRelease) == int(newest.Seq) || events[len(atRelease)].Time > newest.Measured.Checked {
					prompt++
				}
			}
		})
		// A file is framed otherwise, and may be judged only when all of it has been read.
		track := addCued(t, events, func() bool { return rng.IntN(4) == 0 }, func(*Track) {})
		for pos, want := range atRelease {
			if e := track.At(uint64(pos)); highest(e) != want || !track.IsReady(e.Pos()) {
				t.Fatalf("seed %d: event %d was released with a bound of %d, and in other frames it is held, or has %d", seed, pos, want, highest(e))
			}
		}
	}
	t.Logf("%d events hid a freeze. Before it, %d of %d frames left only their unchecked events held.", hiding, prompt, frames)
	if hiding == 0 || frames == 0 || prompt < frames*95/100 {
		t.Fail()
	}
}

// Its clock has drifted a little since the outage began, and no frame began after an acknowledgement.
func TestABacklogOnASlowNetworkIsReadyAsItIsSaved(t *testing.T) {
	t.Parallel()
	const perFrame, outage, catchingUp, frames = 50, 20, 60, 120
	var events []cuedEvent
	for n := range int64(frames) {
		from := (1000 + n*perFrame) * millisecond
		m := event.Measurement{N: 1, Acked: uint64(min(n, outage) * perFrame), Arrived: from + (perFrame+2)*millisecond}
		m.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -cuedTrip, Hi: cuedTrip}}
		if n >= outage {
			m.Bounds[0] = event.Bound{Ref: event.CarriedRef, Range: bounds.Moved(m.Bounds[0].Range, -millisecond)}
			m.Arrived += 3000 * millisecond
		}
		if n >= catchingUp {
			m.Bounds[0].Ref, m.Checked = 2, from-10*millisecond
		}
		if n%25 == 0 && n > 0 {
			m.Bounds[0].Lo -= 2 * cuedEpsilon
		}
		for i := range int64(perFrame) {
			events = append(events, cuedEvent{Event: event.Event{Stream: event.Stream{Process: "p"}, Seq: uint64(len(events) + 1), Time: from + i*millisecond, Measured: m}})
		}
	}
	addCued(t, events, func() bool { return false }, func(track *Track) {
		if held := track.count - track.ready; held > 8*perFrame {
			t.Fatalf("%d of %d events are held", held, track.count)
		}
	})
}
