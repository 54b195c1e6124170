package shard

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// visitor is a process that no rule names. It sends a few events, and no more.
func visitor(name string) *event.Frame {
	var e event.Encoder
	for seq := range uint64(3) {
		e.Add(&event.Event{Stream: event.Stream{Process: name, Incarnation: 1}, Seq: seq + 1, Time: int64(seq)})
	}
	return new(e.Cut(nil))
}

// seqs returns the first seq of a process from a position on, and how many follow it.
func (m *member) seqs(process string, pos uint64) (first, count uint64, err error) {
	err = m.Events(process, pos, func(ev *event.Event) error {
		if count == 0 {
			first = ev.Seq
		}
		if count++; ev.Seq != first+count-1 || ev.Process != process {
			return fmt.Errorf("event %d of the read is %+v", count, ev)
		}
		return nil
	})
	return first, count, err
}

func (m *member) violations() map[string]bool {
	found := map[string]bool{}
	m.read(func(v *verdict.Verdict) {
		if v.Status == verdict.Violated {
			found[fmt.Sprint(v.Processes, v.Intervals[0].Seq, v.Intervals[1].Seq, v.Proven)] = true
		}
	})
	return found
}

func TestRestartsLeaveNoTrace(t *testing.T) {
	t.Parallel()
	steady, flaky := newMember(t), newMember(t)
	n := newNetwork(topology.Ring(5), 16, steady, flaky)
	n.limits = entry.Tick{Disk: 1 << 20}
	for step := range 60 {
		n.towers[2].paused = step%20 > 14
		for _, m := range []*member{steady, flaky} {
			m.propose(func(b *entry.Builder) {
				b.Frame(visitor(fmt.Sprint("visitor-", step/2)), 0, nil)
				b.Put(entry.Put{Key: "k", Value: []byte{byte(step)}, IfVersion: uint64(step / 2)})
				b.Rules(n.rules(uint64(1 + step/25)))
			})
		}
		if n.run(100*time.Millisecond, steady, flaky); step%3 == 0 {
			flaky.checkpoint()
		}
		n.run(100*time.Millisecond, steady, flaky)
		flaky.restart()
	}
	steady.checkpoint()
	flaky.checkpoint()
	last, sum := steady.Verdicts().Digest()
	flakyLast, flakySum := flaky.Verdicts().Digest()
	if last != flakyLast || sum != flakySum || !bytes.Equal(steady.saved.State, flaky.saved.State) {
		t.Errorf("one member is at verdict %d with sum %x, and the other at %d with %x", last, sum, flakyLast, flakySum)
	}
	if last < 1000 || steady.saved.Oldest == 0 {
		t.Errorf("%d verdicts and expiry up to entry %d test too little", last, steady.saved.Oldest)
	}
}

func TestAPausedProcessIsJudgedFromHistory(t *testing.T) {
	t.Parallel()
	var found [2]map[string]bool
	for i, pause := range []bool{false, true} {
		m := newMember(t)
		n := newNetwork(topology.Ring(4), 16, m)
		n.limits.Retain = time.Hour
		n.run(time.Second, m)
		n.towers[1].paused = pause
		n.run(8*time.Second, m)
		n.towers[1].paused = false
		n.run(time.Second, m)
		found[i] = m.violations()
		if first, count, err := m.seqs("tower-1", 777); first != 778 || count != 20_000-777 || err != nil {
			t.Errorf("read %d events from seq %d: %v", count, first, err)
		}
	}
	if len(found[0]) < 1000 || !maps.Equal(found[0], found[1]) {
		t.Errorf("%d violations without the pause, and %d with it", len(found[0]), len(found[1]))
	}
}

func TestIdleProcessesDoNotHoldBackExpiry(t *testing.T) {
	t.Parallel()
	const visitors = 200
	for name, limits := range map[string]entry.Tick{"disk": {Disk: 1 << 20}, "retain": {Retain: 3 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t)
			n := newNetwork(topology.Ring(4), 16, m)
			n.limits = limits
			m.propose(func(b *entry.Builder) {
				for i := range visitors {
					b.Frame(visitor(fmt.Sprint("visitor-", i)), 0, nil)
				}
			})
			for range 40 {
				if n.run(time.Second, m); m.stored() > 1<<20 || m.Usage().Full || len(m.saved.State) > 64<<10 {
					t.Fatalf("%d bytes are stored, with a state of %d: %+v", m.stored(), len(m.saved.State), m.Usage())
				}
			}
			m.restart()
			if _, count, err := m.seqs("visitor-199", 0); count != 3 || err != nil {
				t.Errorf("the idle process has %d events: %v", count, err)
			}
			first, end := m.Extent("tower-0")
			if _, count, err := m.seqs("tower-0", first); count != end-first || count < 6000 || err != nil {
				t.Errorf("%d events are kept, from %d to %d: %v", count, first, end, err)
			}
			if _, _, err := m.seqs("tower-0", first-1); !errors.Is(err, history.ErrExpired) {
				t.Errorf("an expired event gave %v", err)
			}
			if _, err := m.Verdicts().NewReader(0, nil, nil).Read(nil); !errors.Is(err, history.ErrExpired) || len(m.violations()) == 0 {
				t.Errorf("an expired verdict gave %v", err)
			}
		})
	}
}

func TestNothingYoungerThanRetainExpires(t *testing.T) {
	const retain, beat = 20 * time.Second, 500 * time.Millisecond
	m := newMember(t)
	newNetwork(topology.Ring(3), 16, m)
	var slow event.Encoder
	for seq := uint64(1); seq <= 400; seq++ {
		slow.Add(&event.Event{Stream: event.Stream{Process: "slow", Incarnation: 1}, Seq: seq, Time: int64(seq) * int64(beat)})
		m.propose(func(b *entry.Builder) {
			b.Frame(new(slow.Cut(nil)), 0, nil)
			b.Tick(entry.Tick{Elapsed: beat, Retain: retain})
		})
		first, _ := m.Extent("slow")
		_, count, err := m.seqs("slow", first)
		if kept := time.Duration(count) * beat; err != nil || first > 0 && kept < retain || kept > 4*retain {
			t.Fatalf("at seq %d, %v is kept: %v", seq, kept, err)
		}
	}
}

func TestUndecidedHistoryOutlastsRetain(t *testing.T) {
	m := newMember(t)
	n := newNetwork(topology.Ring(4), 16, m)
	n.limits.Retain = time.Second
	n.run(time.Second, m)
	n.towers[1].paused = true
	n.run(10*time.Second, m)
	if first, _ := m.Extent("tower-2"); first > 2000 {
		t.Fatalf("a neighbour's history is gone up to %d", first)
	}
	n.towers[1].paused = false
	n.run(4*time.Second, m)
	if info, _ := m.Process("tower-1"); info.Sealed || m.Usage().Age > 4*time.Second {
		t.Errorf("after catching up: %+v, %+v", info, m.Usage())
	}
}

func TestASilentProcessIsSealedBeforeAnyoneIsRefused(t *testing.T) {
	m := newMember(t)
	n := newNetwork(topology.Ring(4), 16, m)
	n.limits.Disk = 1 << 20
	n.run(time.Second, m)
	n.towers[1].paused = true
	for range 400 {
		if n.run(50*time.Millisecond, m); !m.Admits("tower-0") {
			t.Fatalf("refused at %+v", m.Usage())
		}
	}
	n.towers[1].paused = false
	n.run(round, m)
	for i, f := range m.outcome.Frames {
		if sealed := m.outcome.Results[i].Status == admission.Sealed; sealed != (f.Process == "tower-1") {
			t.Fatalf("%s got %+v", f.Process, m.outcome.Results[i])
		}
	}
}

// The few events that wait for it are copied forward, so it is in nobody's way.
func TestASilentProcessWithASlowNeighbourFillsNoBudget(t *testing.T) {
	t.Parallel()
	m := newCoreMember(t)
	n := newNetwork(topology.FromEdges([][2]string{{"busy", "eager"}, {"silent", "slow"}}), 16, m)
	n.limits.Disk = 1 << 20
	tower := func(name string) *tower { return &n.towers[slices.Index(n.graph.Names, name)] }
	n.run(round, m)
	tower("silent").paused = true
	n.run(4*round, m)
	tower("slow").paused = true
	for range 1200 {
		if n.run(50*time.Millisecond, m); !m.Admits("busy") {
			t.Fatalf("refused at %+v", m.Usage())
		}
	}
	if info, _ := m.Process("silent"); info.Sealed {
		t.Errorf("the silent process is %+v", info)
	}
}

func TestAFullShardAdmitsOnlyTheProcessThatItWaitsFor(t *testing.T) {
	m := newMember(t)
	n := newNetwork(topology.Ring(40), 16, m)
	n.limits.Disk = 1 << 20
	n.run(round, m)
	n.towers[1].paused = true
	for range 400 {
		if n.run(round, m); m.Usage().Full {
			break
		}
	}
	for _, name := range n.graph.Names {
		if m.Admits(name) != (name == "tower-1") {
			t.Errorf("%s is admitted: %t, at %+v", name, m.Admits(name), m.Usage())
		}
	}
	n.towers[1].paused = false
	if n.run(500*time.Millisecond, m); m.Usage().Full {
		t.Errorf("still full: %+v", m.Usage())
	}
}

func TestCommandsThatLoseOrMakeNoSenseChangeNothing(t *testing.T) {
	m := newMember(t)
	if o := m.propose(func(b *entry.Builder) { b.Frame(visitor("v"), 0, nil) }); !o.Early || len(o.Results) > 0 {
		t.Errorf("before any rules: %+v", o)
	}
	n := newNetwork(topology.Ring(3), 2, m)
	for version, wantStale := range []bool{true, true, false} {
		if o := m.propose(func(b *entry.Builder) { b.Rules(n.rules(uint64(version))) }); o.Stale != wantStale {
			t.Errorf("version %d of the rules: %+v", version, o)
		}
	}
	if o := m.propose(func(b *entry.Builder) { b.Rules(entry.Rules{Version: 9, Source: []byte("?")}) }); o.Err == nil || m.Rules().Version != 2 {
		t.Errorf("bad rules: %+v", o)
	}
	for _, value := range []string{"first", "second"} {
		o := m.propose(func(b *entry.Builder) { b.Put(entry.Put{Key: "k", Value: []byte(value)}) })
		if got, version := m.Get("k"); string(got) != "first" || version != 1 || o.Stale != (value == "second") {
			t.Errorf("after the %s put: %q at version %d, %+v", value, got, version, o)
		}
	}
	if o := m.propose(func(b *entry.Builder) { b.Frame(visitor("v"), 99, nil) }); o.Results[0].Status != admission.Malformed {
		t.Errorf("an unknown handle: %+v", o)
	}
	if m.take([]byte{entry.Version, 0, 0, 0xff}); m.outcome.Err == nil {
		t.Error("a malformed entry went unnoticed")
	}
	if err := m.Apply(m.index+1, []byte{entry.Version + 1}); err == nil {
		t.Error("an entry in a later format was passed over")
	}
}

func TestAPatternThatMatchesTooManyProcessesIsRefused(t *testing.T) {
	m := newMember(t)
	newNetwork(topology.Ring(3), 2, m)
	o := m.propose(func(b *entry.Builder) {
		for i := range rules.MaxPairGroup + 1 {
			b.Frame(visitor(fmt.Sprint("v", i)), 0, nil)
		}
		b.Rules(entry.Rules{Version: 2, Source: []byte("{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [v*], when: a.x == b.x}]}")})
	})
	if o.Err == nil || m.Rules().Version != 1 {
		t.Errorf("the rules are at version %d: %v", m.Rules().Version, o.Err)
	}
}

func TestAPendingChangeThatIsPostponedAgainIsNotRefusedForItsSize(t *testing.T) {
	m := newMember(t)
	newNetwork(topology.Ring(3), 2, m)
	o := m.propose(func(b *entry.Builder) {
		for i := range rules.MaxPairGroup + 1 {
			b.Frame(visitor(fmt.Sprint("v", i)), 0, nil)
		}
		now := entry.Rules{Version: 2, Source: []byte("{epsilon: 5ms, rules: [{name: q, over: pairs, processes: [w*], when: a.x == b.x}]}")}
		later := entry.Rules{Version: 3, From: 1 << 62, Source: []byte("{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [v*], when: a.x == b.x}]}")}
		now.Request, later.Request, later.Pending = 7, 7, true
		b.Rules(now)
		b.Rules(later)
	})
	if o.Err != nil || m.Rules().Version != 3 {
		t.Errorf("the rules are at version %d: %v", m.Rules().Version, o.Err)
	}
}

func TestDamageToTheIndexStopsTheMachine(t *testing.T) {
	m := newMember(t)
	newNetwork(topology.Ring(3), 16, m).run(time.Second, m)
	m.checkpoint()
	for _, name := range m.disk.Names() {
		if strings.Contains(name, "history") {
			m.disk.FlipBit(name, 10)
		}
	}
	if _, _, err := m.seqs("tower-0", 0); !errors.Is(err, vfs.ErrDamaged) || !errors.Is(m.Flush(), vfs.ErrDamaged) {
		t.Errorf("the reader got %v, and the replica %v", err, m.Flush())
	}
}

func TestReadersRunBesideExpiryAndRestarts(t *testing.T) {
	m := newMember(t)
	n := newNetwork(topology.Ring(4), 16, m)
	n.limits.Disk = 256 << 10
	stop := make(chan struct{})
	var readers sync.WaitGroup
	readers.Go(func() {
		for {
			first, _ := m.Extent("tower-0")
			expired, _ := m.Verdicts().Bounds()
			_, _, eventsErr := m.seqs("tower-0", first)
			_, verdictsErr := m.Verdicts().NewReader(expired, nil, nil).Read(func(*verdict.Verdict) {})
			m.Report(1)
			for _, err := range []error{eventsErr, verdictsErr} {
				if err != nil && !errors.Is(err, history.ErrExpired) && !errors.Is(err, history.ErrClosed) && !errors.Is(err, io.EOF) {
					t.Error(err)
				}
			}
			select {
			case <-stop:
				return
			default:
			}
		}
	})
	for range 10 {
		n.run(time.Second, m)
		m.restart()
	}
	close(stop)
	readers.Wait()
}

func TestExtraStepsShortenABacklogAndChangeNoViolation(t *testing.T) {
	t.Parallel()
	pause := 10 * time.Second
	if testing.Short() {
		pause = 3 * time.Second
	}
	catchUp := func(extra entry.Steps) (entries int, violations map[string]bool) {
		m := newMember(t)
		// Its events pay for less work than the pairs of its many neighbours need.
		n := newNetwork(topology.Hexagonal(9).WithHubs(9, 8, 1), 1, m)
		n.towers[0].paused = true
		n.run(pause, m)
		for behind := true; behind; entries++ {
			behind = m.propose(func(b *entry.Builder) {
				for _, f := range n.towers[0].unsent {
					b.Frame(&f, 0, nil)
				}
				n.towers[0].unsent = nil
				b.Steps(extra)
			}).Backlog
		}
		return entries, m.violations()
	}
	slow, want := catchUp(0)
	quick, got := catchUp(9)
	if slow < 20 || quick > slow/10+2 || len(want) == 0 || !maps.Equal(got, want) {
		t.Errorf("%d violations after %d entries, and %d after %d with extra steps", len(want), slow, len(got), quick)
	}
}
