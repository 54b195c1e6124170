package ferry

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// squeeze makes the home's disk limit expire a process's events, up to a position at least.
func (c *crossing) squeeze(process string, past uint64) {
	c.t.Helper()
	for range 10 {
		c.commit(c.home, func(b *entry.Builder) {
			b.Tick(entry.Tick{Elapsed: time.Second, Disk: 64 << 10, Spare: c.homeSpare, Uncopied: time.Hour})
		})
	}
	if first, _ := c.home.Machine.Extent(process); first < past {
		c.t.Fatalf("the home has the process from position %d", first)
	}
}

func (c *crossing) eachVerdict(visit func(*verdict.Verdict)) {
	reader := c.importer.Group.Machine.Verdicts().NewReader(0, nil, nil)
	for more := true; more; {
		var err error
		if more, err = reader.Read(visit); err != nil {
			c.t.Fatal(err)
		}
	}
}

// statusAt returns that of the span that covers a time in milliseconds, or "none".
func (c *crossing) statusAt(ms int64) string {
	status := "none"
	c.eachVerdict(func(v *verdict.Verdict) {
		if v.From <= ms*1e6 && ms*1e6 < v.To {
			status = strings.TrimSpace(fmt.Sprint(v.Status, " ", v.Reason))
		}
	})
	return status
}

// For want of room only its last events are left, and the violation is not among them.
func TestAShardThatWasAwayHasAGapWhereAProcessCameAndWent(t *testing.T) {
	t.Parallel()
	// The first rule takes shard 0, which leaves the second to shard 1.
	const all = `{epsilon: 5ms, rules: [{name: other, over: pairs, processes: [p, q], when: a.x == b.x}, {name: r, over: all, processes: ['web-*'], when: p.x == 7}]}`
	// Run i begins at i seconds, and all but the last are brief.
	for name, test := range map[string]struct {
		rules        string
		runs, copied uint64
	}{
		"in its only run": {webPairs, 1, 0}, "under an all rule": {all, 1, 0},
		"in the first of many runs": {webPairs, 4, 0}, "after a run that was copied": {webPairs, 2, 1}, "in many runs after that": {webPairs, 5, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrossing(t, test.rules)
			s := event.Stream{Process: c.member()}
			for s.Incarnation = 1; s.Incarnation < test.runs; s.Incarnation++ {
				last := eventAt(s, 2, int64(1000*s.Incarnation+100), 0)
				last.Last = true
				c.save(c.home, frameOf(eventAt(s, 1, int64(1000*s.Incarnation+1), 8), last))
				if s.Incarnation == test.copied {
					c.catchUp()
				}
				c.squeeze(s.Process, 0)
				if s.Incarnation > test.copied {
					c.hold(c.home, event.Stream{Process: "flood", Incarnation: s.Incarnation}, 1, 30_000, 1)
					c.squeeze("flood", 1)
				}
			}
			c.hold(c.home, s, 1, 100, 7)
			c.hold(c.home, s, 101, 30_000, 8)
			c.commit(c.home, func(b *entry.Builder) { b.Retire(entry.Retire{Process: s.Process, Incarnation: s.Incarnation}) })
			c.squeeze(s.Process, 100)
			c.hold(c.importer.Group, event.Stream{Process: c.memberOf(1), Incarnation: 1}, 1, 40_000, 7)
			c.run()
			c.verdictsTo(int64(1000*test.runs + 29_900))
			for run := uint64(1); run <= test.runs; run++ {
				want := "uncertain gap"
				if run <= test.copied {
					want = "clear"
				}
				if got := c.statusAt(int64(1000*run + 50)); got != want {
					t.Errorf("run %d is %q", run, got)
				}
			}
			if got := c.statusAt(int64(1000*test.runs + 29_800)); got != "clear" {
				t.Errorf("the time that was kept is %q", got)
			}
		})
	}
}

// churn has so many come and go that their last events alone would outgrow the home's budget.
// It returns the time of each that was saved. The first few of a crowd may lie in time that was closed when the last one was forgotten.
func (c *crossing) churn() (saved map[string]int64) {
	saved = map[string]int64{}
	for crowd := range 4 {
		times := map[string]int64{}
		data := c.home.Build(func(b *entry.Builder) {
			for i := 2000 * crowd; i < 2000*(crowd+1); i++ {
				if s := (event.Stream{Process: fmt.Sprint("web-", i), Incarnation: 1}); c.layout.Home(s.Process) == 0 {
					only := eventAt(s, 1, int64(100*i), uint64(i+1))
					only.Last, times[s.Process] = true, only.Time
					b.Frame(frameOf(only), 0, nil)
				}
			}
		})
		err := c.home.Commit(c.t.Context(), data, func(o *shard.Outcome) {
			for i, r := range o.Results {
				if name := o.Frames[i].Process; r.Status == admission.Saved {
					saved[name] = times[name]
				} else if !errors.Is(r.Err, admission.ErrTooOld) {
					c.t.Errorf("%s got %+v", name, r)
				}
			}
		})
		if err != nil || len(saved) < 950*(crowd+1) {
			c.t.Fatalf("%d names are saved after crowd %d: %v", len(saved), crowd, err)
		}
		c.squeeze(c.member(), 0)
	}
	return saved
}

// namelessGaps returns their times.
func (c *crossing) namelessGaps() (gaps []event.Range) {
	c.eachVerdict(func(v *verdict.Verdict) {
		if verdict.IsLost(v.Rule, v.Processes) && v.Reason == verdict.Gap {
			gaps = append(gaps, event.Range{Lo: v.From, Hi: v.To})
		}
	})
	return gaps
}

// copyOnce runs the importer until it has all that the home keeps.
func (c *crossing) copyOnce() {
	began := time.Now()
	defer c.run()()
	await.Until(c.t, "the copies", func() bool {
		waited := time.Since(began)
		ago, ever := c.importer.Uncopied(0)
		return ever && ago < waited
	})
}

func TestAShardThatWasAwayHasOneGapForTheNamesThatWereForgotten(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	c.away.Store(int64(time.Hour))
	saved := c.churn()
	c.copyOnce()
	// So would a new leader begin.
	c.importer.complete.at = nil
	c.copyOnce()
	gaps := c.namelessGaps()
	if len(gaps) != 1 {
		t.Fatalf("the gaps are %v", gaps)
	}
	for name, at := range saved {
		if _, known := c.importer.Group.Machine.Process(name); !known && (at < gaps[0].Lo || at > gaps[0].Hi) {
			t.Fatalf("nothing tells of %s, since the gap is %v", name, gaps[0])
		}
	}
}

func TestAShardThatKeptUpHasNoGapForTheNamesThatWereForgotten(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	c.away.Store(int64(time.Hour))
	c.churn()
	c.importer.complete.note(0, &Request{}, time.Now())
	if c.copyOnce(); len(c.namelessGaps()) > 0 {
		t.Errorf("the gaps are %v", c.namelessGaps())
	}
}

func TestAShardThatWasAwayLearnsOfEveryNameThatCameAndWent(t *testing.T) {
	t.Parallel()
	c := newCrossing(t, webPairs)
	c.away.Store(int64(time.Hour))
	c.homeSpare = 1 << 30
	c.churn()
	c.copyOnce()
	if _, known := c.importer.Group.Machine.Process(c.member()); !known || len(c.namelessGaps()) > 0 {
		t.Errorf("the first is known: %t, and the gaps are %v", known, c.namelessGaps())
	}
}

// The home has acknowledged those events, so the importer cannot refuse them as it would its own.
func TestACopyFromTimeThatHasExpiredHereIsLostTime(t *testing.T) {
	t.Parallel()
	for name, relay := range map[string]bool{"a member": false, "a relay": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCrossing(t, webPairs)
			own := event.Stream{Process: c.memberOf(1), Incarnation: 1}
			c.hold(c.importer.Group, own, 1, 40_000, 7)
			c.disk.Store(64 << 10)
			await.Until(t, "the partner's time to expire", func() bool {
				first, _ := c.importer.Group.Machine.Extent(own.Process)
				return first > 1000
			})
			c.disk.Store(0)
			s := event.Stream{Process: c.member(), Incarnation: 1}
			if relay {
				s.Process = c.named("relay-", 0)
			}
			c.hold(c.home, s, 1, 100, 7)
			if _, err := c.importer.copyUnder(t.Context(), 0, places{s.Process: {Relay: relay}}); err != nil {
				t.Fatal(err)
			}
			c.awaitCopy(s, 100)
			gaps := c.namelessGaps()
			if relay && len(gaps) > 0 || !relay && (len(gaps) != 1 || gaps[0].Lo != 1001e6 || gaps[0].Hi < 1100e6) {
				t.Errorf("the gaps are %v", gaps)
			}
		})
	}
}
