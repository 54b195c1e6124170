package sdk_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/sdk"
)

// quiet leaves out the heartbeats of idle processes.
var quiet = sdk.WithHeartbeat(time.Hour)

// shifted is a clock whose two readings can each be moved.
type shifted struct{ wall, mono atomic.Int64 }

func (s *shifted) read() (wall, mono int64) {
	wall, mono = sdk.SystemClock()
	return wall + s.wall.Load(), mono + s.mono.Load()
}

func TestStateIsCanonical(t *testing.T) {
	c := newCluster(t, 1)
	p := c.connect("a")
	must(t, p.Set(sdk.String("role", "léader"), sdk.Bool("up", true), sdk.Float("load", 0.5), sdk.Int("n", -3)))
	must(t, flush(p))
	var got []string
	for f := range c.events("a")[0].State.Fields() {
		got = append(got, fmt.Sprint(f.Name, "=", f.Any()))
	}
	if want := []string{"load=0.5", "n=-3", "role=léader", "up=true"}; !slices.Equal(got, want) {
		t.Errorf("saved %v, want %v", got, want)
	}
}

func TestBadStateEndsTheOldOne(t *testing.T) {
	c := newCluster(t, 1)
	p := c.connect("a")
	var want []int64
	for cause, fields := range map[string][]sdk.Field{
		"twice":  {sdk.Int("n", 1), sdk.Int("n", 2)},
		"finite": {sdk.Float("x", math.NaN())},
		"UTF-8":  {sdk.String("x", "\xff")},
		"limit":  {sdk.String("x", strings.Repeat("x", event.MaxStateBytes))},
	} {
		save(t, p, 1)
		if err := p.Set(fields...); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("Set returned %v, want a mention of %q", err, cause)
		}
		must(t, flush(p))
		want = append(want, 1, -1)
	}
	c.wantStates("a", want...)
}

func TestStampAfterReceiveMakesAnEvent(t *testing.T) {
	c := newCluster(t, 1)
	a, relay := c.connect("a", quiet), c.connect("relay", quiet)
	save(t, a, 1)
	save(t, relay, 1)
	before, older := relay.Stamp(), a.Stamp()
	if again := relay.Stamp(); again.Seq() != before.Seq() {
		t.Error("a stamp with nothing received made an event")
	}
	save(t, a, 2)
	newer := a.Stamp()
	for _, s := range []sdk.Stamp{newer, older, before, {}} {
		relay.Receive(s)
	}
	after := relay.Stamp()
	must(t, flush(relay))
	got := c.events("relay")[after.Seq()-1].Received
	if len(got) != 1 || got[0].Process != "a" || got[0].Seq != newer.Seq() || got[0].Full {
		t.Errorf("the stamped event received %+v, want only a's event %d, in compact form", got, newer.Seq())
	}
}

func TestStampIsRecordedWholeWhenItMatters(t *testing.T) {
	c := newCluster(t, 1)
	clock := &shifted{}
	clock.wall.Store(int64(time.Hour))
	ahead, receiver := c.connect("ahead", sdk.WithClock(clock.read)), c.connect("receiver")
	save(t, ahead, 1)
	save(t, receiver, 1)
	cutOff, err := sdk.Connect([]string{newCluster(t, 1).addrs[0]}, "cut-off", quiet)
	must(t, err)
	defer cutOff.Abandon()
	for _, s := range []sdk.Stamp{ahead.Stamp(), cutOff.Stamp()} {
		receiver.Receive(s)
		seq := receiver.Stamp().Seq()
		must(t, flush(receiver))
		ev := c.events("receiver")[seq-1]
		if got := ev.Received[0]; !got.Full || got.Time != s.Time() || !got.HLC.Less(ev.HLC) {
			t.Errorf("the stamp of %s was saved as %+v", s.Process(), got)
		}
	}
}

func TestHubKeepsEverySender(t *testing.T) {
	const senders = 1500
	c := newCluster(t, 1)
	client, err := sdk.Dial(c.addrs, quiet)
	must(t, err)
	hub := c.connect("hub", quiet)
	for i := range senders {
		p, err := client.Process(fmt.Sprint(i))
		must(t, err)
		hub.Receive(p.Stamp())
		hub.Receive(p.Stamp())
	}
	must(t, flush(hub))
	must(t, client.Close())
	heard := map[string]bool{}
	for _, ev := range c.events("hub") {
		for _, s := range ev.Received {
			heard[s.Process] = true
		}
	}
	if len(heard) != senders {
		t.Errorf("stamps of %d senders were saved, want %d", len(heard), senders)
	}
}

func TestConcurrentCallsKeepTheStreamOrdered(t *testing.T) {
	c := newCluster(t, 1)
	processes := []*sdk.Process{c.connect("0"), c.connect("1")}
	var wg sync.WaitGroup
	for i := range 4 {
		wg.Go(func() {
			for n := range 5000 {
				if err := processes[i%2].Set(sdk.Int("n", int64(n))); err != nil {
					t.Error(err)
				}
				processes[1-i%2].Receive(processes[i%2].Stamp())
			}
		})
	}
	wg.Wait()
	must(t, processes[0].Close())
	must(t, processes[1].Close())
	mine, theirs := c.events("0"), c.events("1")
	for _, ev := range mine {
		for _, s := range ev.Received {
			if named := theirs[s.Seq-1]; !named.HLC.Less(ev.HLC) || s.Full && (s.HLC != named.HLC || s.Time != named.Time) {
				t.Fatalf("event %+v has a stamp that does not fit %+v", ev, named)
			}
		}
	}
	if n := len(c.states("0")); n != 10_000 {
		t.Errorf("%d states were saved", n)
	}
}

func bigSteps(events []event.Event) (steps []time.Duration) {
	for _, ev := range events {
		if step := time.Duration(ev.Step).Round(time.Hour); step != 0 {
			steps = append(steps, step)
		}
	}
	return steps
}

// Field report 4: eight hours ahead and back, between two flushes.
func TestStepIsSeenAtTheEvent(t *testing.T) {
	c, clock := newCluster(t, 1), &shifted{}
	p := c.connect("a", sdk.WithClock(clock.read))
	for n, offset := range []time.Duration{0, 8 * time.Hour, 0} {
		clock.wall.Store(int64(offset))
		must(t, p.Set(sdk.Int("n", int64(n))))
	}
	must(t, p.Close())
	events := c.events("a")
	if got := bigSteps(events); !slices.Equal(got, []time.Duration{8 * time.Hour, -8 * time.Hour}) {
		t.Errorf("steps are %v", got)
	}
	for _, ev := range events {
		measured := time.Duration(ev.Measured.Bounds[0].Mid()).Round(time.Hour)
		if offset := time.Until(time.Unix(0, ev.Time)).Round(time.Hour); ev.Measured.N == 0 || measured != offset {
			t.Errorf("event %d is %v ahead, but was measured as %+v", ev.Seq, offset, ev.Measured)
		}
	}
}

func TestPreemptionIsNoStep(t *testing.T) {
	c := newCluster(t, 1)
	var readings, now int64
	p := c.connect("a", sdk.WithClock(func() (wall, mono int64) {
		wall = 1.8e18 + now
		if readings++; readings%3 == 0 {
			now += int64(time.Hour)
		}
		return wall, now
	}))
	save(t, p, upTo(100)...)
	if steps := bigSteps(c.events("a")); len(steps) > 0 {
		t.Errorf("steps are %v", steps)
	}
}

// Field report 5. The store refuses any HLC that does not rise.
func TestFrozenAndAbsurdClocks(t *testing.T) {
	c := newCluster(t, 1)
	for i, wall := range []int64{1.8e18, math.MinInt64, min(time.Now().AddDate(69, 0, 0).UnixNano(), event.MaxTime)} {
		name := fmt.Sprint(i)
		save(t, c.connect(name, sdk.WithClock(func() (int64, int64) { return wall, 0 })), upTo(70_000)...)
		c.wantStates(name, upTo(70_000)...)
	}
	// A clock that is further ahead is refused, and the program is told.
	p := c.connect("last", sdk.WithClock(func() (int64, int64) { return math.MaxInt64, 0 }))
	await.Until(t, "it is refused", func() bool {
		brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		return strings.Contains(fmt.Sprint(p.Set(sdk.Int("n", 1)), p.Flush(brief)), "70 years")
	})
}

// Field report 7: the process wakes with both clocks stale.
func TestStaleClocksShowInTheBounds(t *testing.T) {
	c, lost := newCluster(t, 1), int64(0)
	var wake atomic.Bool
	p := c.connect("a", sdk.WithClock(func() (int64, int64) {
		wall, mono := sdk.SystemClock()
		if lost == 0 && wake.Load() {
			lost = int64(50 * time.Millisecond)
			time.Sleep(time.Duration(lost))
			return wall, mono
		}
		return wall - lost, mono - lost
	}))
	save(t, p, 1)
	wake.Store(true)
	save(t, p, 2)
	_, stale, _ := p.LastState()
	eventually(t, "a frame that follows the acknowledgement", func() bool {
		events := c.events("a")
		m := events[len(events)-1].Measured
		return m.Acked >= stale && m.Bounds[0].Hi < -int64(40*time.Millisecond)
	})
	if b := c.events("a")[stale-1].Measured.Bounds[0]; b.Lo > -int64(49*time.Millisecond) {
		t.Errorf("the bounds of the stale event, %+v, exclude its offset", b)
	}
}

func FuzzStamp(f *testing.F) {
	p := newCluster(f, 1).connect("sender")
	for _, s := range []sdk.Stamp{{}, p.Stamp()} {
		b, _ := s.MarshalBinary()
		var back sdk.Stamp
		if err := back.UnmarshalBinary(b); err != nil || back != s {
			f.Fatalf("%+v came back as %+v, %v", s, back, err)
		}
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var s, back sdk.Stamp
		if s.UnmarshalBinary(b) != nil {
			return
		}
		b, _ = s.MarshalBinary()
		if err := back.UnmarshalBinary(b); err != nil || back != s {
			t.Fatalf("%+v came back as %+v, %v", s, back, err)
		}
	})
}

// A range that spanned the whole slew would hold 0, and pass for that of a good clock.
func TestASlewDoesNotWidenTheBoundsOfABacklog(t *testing.T) {
	const slewEach = 20 * time.Millisecond
	c := newCluster(t, 1)
	var slewed atomic.Int64
	p := c.connect("a", sdk.WithClock(func() (int64, int64) {
		wall, mono := sdk.SystemClock()
		by := slewed.Load()
		return wall + by, mono + by
	}))
	for n := range int64(1000) {
		slewed.Add(int64(slewEach))
		must(t, p.Set(sdk.Int("n", n)))
	}
	must(t, p.Close())
	var before event.Event
	for _, ev := range c.events("a") {
		if !ev.HasState {
			continue
		}
		if ev.Measured.N == 0 || ev.Measured.Bounds[0] == before.Measured.Bounds[0] {
			t.Fatalf("events %d and %d, with %v of slew between, are measured as %+v", before.Seq, ev.Seq, slewEach, ev.Measured.Bounds[0])
		}
		before = ev
	}
}

func TestASlewAfterItsLastEventDoesNotWidenAFramesBounds(t *testing.T) {
	for name, paused := range map[string]bool{"idle": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			if widenedBySlew(t, paused) {
				t.Error("its bounds span the slew")
			}
		})
	}
}

func widenedBySlew(t *testing.T, paused bool) bool {
	t.Helper()
	const slew = int64(time.Minute)
	c := newCluster(t, 1)
	c.nodes[0].kill()
	var slewed, readings atomic.Int64
	p := c.connect("a", sdk.WithHeartbeat(time.Hour), sdk.WithClock(func() (int64, int64) {
		defer readings.Add(1)
		wall, mono := sdk.SystemClock()
		by := slewed.Load()
		return wall + by, mono + by
	}))
	must(t, p.Set(sdk.Int("n", 1)))
	for before, began := readings.Load(), time.Now(); readings.Load() == before && time.Since(began) < 5*time.Second; {
		time.Sleep(10 * time.Millisecond)
	}
	p.Status() // This waits for a glance that is under way.
	if paused {
		// No timer runs between this event and the slew.
		time.Sleep(300 * time.Millisecond)
		must(t, p.Set(sdk.Int("n", 2)))
	}
	slewed.Store(slew)
	c.nodes[0].down.Store(false)
	must(t, flush(p))
	events := c.events("a")
	state := events[slices.IndexFunc(events, func(ev event.Event) bool { return ev.HasState })]
	if state.Measured.N == 0 {
		t.Fatal("it is not measured")
	}
	return state.Measured.Bounds[0].Width() > slew/2
}

// A frame has one date, which would not fit both ends of an outage while the cluster's time slews.
func TestABacklogIsCutIntoSeconds(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].kill()
	p := c.connect("a", sdk.WithHeartbeat(time.Hour))
	must(t, p.Set(sdk.Int("n", 1)))
	time.Sleep(1100 * time.Millisecond)
	must(t, p.Set(sdk.Int("n", 2)))
	c.nodes[0].down.Store(false)
	must(t, p.Close())
	if events := c.events("a"); events[0].Measured == events[1].Measured {
		t.Errorf("both events are measured as %+v", events[0].Measured)
	}
}
