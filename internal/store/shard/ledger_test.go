package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// sloppy is a process that mostly sends what it should. It believes that all is saved
// until it is told otherwise.
type sloppy struct {
	last    event.Event
	encoder event.Encoder
	hlc     int64
	// mute says that it gives no HLC for now.
	mute bool
	sent []event.Frame
}

func (p *sloppy) restart() {
	p.last.Incarnation, p.last.Seq, p.encoder = p.last.Incarnation+1, 0, event.Encoder{}
}

// resume goes on from what is saved.
func (p *sloppy) resume(m *member) {
	info, _ := m.Process(p.last.Process)
	p.last.Incarnation, p.last.Seq, p.encoder = max(info.Incarnation, 1), info.NextSeq-1, event.Encoder{}
	if info.Sealed {
		p.restart()
	}
}

func (p *sloppy) frame(rng *rand.Rand) event.Frame {
	const rarely = 150
	odd := func() bool { return rng.IntN(rarely) == 0 }
	switch dice := rng.IntN(rarely); {
	case dice == 0 && len(p.sent) > 0:
		return p.sent[rng.IntN(len(p.sent))]
	case dice == 1:
		p.restart()
	case dice == 2:
		p.last.Seq, p.encoder = p.last.Seq-min(p.last.Seq, 3)+rng.Uint64N(5), event.Encoder{}
	case dice < rarely/4:
		p.encoder.Rekey()
	}
	if rng.IntN(12) == 0 {
		p.mute = !p.mute
	}
	if odd() || p.mute && rng.IntN(30) == 0 {
		p.hlc -= 5e6
	}
	for range 1 + rng.IntN(3) {
		p.last.Seq, p.last.Time, p.hlc = p.last.Seq+1, p.last.Time+1e6, p.hlc+1e6
		if p.last.HLC = (event.HLC{L: p.hlc}); p.mute {
			p.last.HLC = event.HLC{}
		}
		p.last.Last = odd()
		p.encoder.Add(&p.last)
	}
	f := p.encoder.Cut(nil)
	switch rng.IntN(rarely) {
	case 0:
		f.Body[rng.IntN(len(f.Body))] ^= 1 << rng.IntN(8)
	case 1:
		f.Measured = event.Measurement{N: 1, Bounds: [event.MaxBounds]event.Bound{{Ref: 1, Range: event.Range{Lo: 2, Hi: 1}}}}
	}
	p.sent = append(p.sent, f)
	return f
}

// sloppyEntry has a frame of each process, and perhaps something that seals one. ahead is a
// replica that has applied all earlier entries.
func sloppyEntry(rng *rand.Rand, processes []sloppy, ahead *member) []byte {
	var b entry.Builder
	b.Start(entry.ID{Origin: 1 + uint64(rng.IntN(30)/29)})
	version, victim := ahead.Rules().Version, processes[rng.IntN(len(processes))].last.Process
	info, _ := ahead.Process(victim)
	switch dice := rng.IntN(200); {
	case version == 0 || dice == 0:
		source := fmt.Appendf(nil, "epsilon: 5ms\nmax_silence: %s\nrules: [{name: r, over: pairs, processes: [p0, p1, p2], when: has(a.x)}]", []string{"20ms", "1s", "1h"}[rng.IntN(3)])
		b.Rules(entry.Rules{Version: version + 1, Source: source})
	case dice < 3:
		b.Silence(entry.Silence{Process: victim, Incarnation: info.Incarnation, NextSeq: info.NextSeq})
	case dice < 7:
		b.Tick(entry.Tick{Elapsed: time.Duration(rng.IntN(3000)) * time.Millisecond, Disk: 4 << 10 * rng.Uint64N(2)})
	case dice < 60:
		b.Tick(entry.Tick{Elapsed: time.Duration(rng.IntN(25)) * time.Millisecond})
	case dice < 62:
		b.Retire(entry.Retire{Process: victim, Incarnation: info.Incarnation})
	case dice < 66:
		b.Contest(entry.Contest{Process: victim, For: time.Second})
	}
	for i := range processes {
		if rng.IntN(4) > 0 {
			f := processes[i].frame(rng)
			b.Frame(&f, ahead.Handle(f.Stream), nil)
		}
	}
	return b.Bytes()
}

func TestAFrameThatTheLedgerIsCertainOfIsSaved(t *testing.T) {
	t.Parallel()
	saved, certain := 0, 0
	seeds := uint64(40)
	if testing.Short() {
		seeds = 5
	}
	for seed := range seeds {
		rng, ahead, behind := rand.New(rand.NewPCG(seed, 1)), newMember(t), newMember(t)
		ledger, processes := NewLedger(behind.Machine, fromFirstOrigin), make([]sloppy, 3)
		for i := range processes {
			processes[i].last = event.Event{Stream: event.Stream{Process: fmt.Sprint("p", i), Incarnation: 1}, Time: 1_790_000_000e9}
			processes[i].hlc = processes[i].last.Time
		}
		var log [][]byte
		for range 1000 {
			data := sloppyEntry(rng, processes, ahead)
			log = append(log, data)
			ahead.take(data)
			_, sure := ledger.Read(ahead.index, data)
			for i, r := range ahead.outcome.Results {
				f := &ahead.outcome.Frames[i]
				switch {
				case r.Status == admission.Saved && sure[i]:
					saved, certain = saved+1, certain+1
				case r.Status == admission.Saved:
					saved++
				case sure[i]:
					t.Fatalf("seed %d, entry %d: %v from seq %d was certain, and is %v: %v", seed, ahead.index, f.Stream, f.Seq, r.Status, r.Err)
				case f.Process == "" && r.Status == admission.Stale:
					// The tick before it has expired its handle.
				case rng.IntN(2) == 0:
					processes[slices.IndexFunc(processes, func(p sloppy) bool { return p.last.Process == f.Process })].resume(ahead)
				}
			}
			// The ledger's own machine lags, by more for some seeds than for others.
			for catchUp := rng.Uint64N(1+seed%5*4) == 0; catchUp && behind.index < ahead.index; {
				behind.take(log[behind.index])
				ledger.Confirm(&behind.outcome)
			}
		}
	}
	if t.Logf("%d of %d saved frames were certain", certain, saved); certain < saved/4 {
		t.Error("too few were certain")
	}
}

// beats returns a key frame of a process's heartbeats.
func beats(process string, seq, count uint64) *event.Frame {
	var e event.Encoder
	for i := range count {
		e.Add(&event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: seq + i, Time: 1_790_000_000e9 + int64(seq+i)*1e6})
	}
	return new(e.Cut(nil))
}

// ledgerRig has a ledger for origin 1, whose machine applies nothing until it is told to.
type ledgerRig struct {
	*member
	ledger  *Ledger
	waiting [][]byte
}

func newLedgerRig(t *testing.T) *ledgerRig {
	r := &ledgerRig{member: newMember(t)}
	r.ledger = NewLedger(r.Machine, fromFirstOrigin)
	r.commit(1, func(b *entry.Builder) {
		b.Rules(entry.Rules{Version: 1, Source: []byte("epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [a, b], when: has(a.x)}]")})
	})
	return r
}

// commit reports whether any frame of the entry is certain.
func (r *ledgerRig) commit(origin uint64, fill func(*entry.Builder)) bool {
	var b entry.Builder
	b.Start(entry.ID{Origin: origin})
	fill(&b)
	r.waiting = append(r.waiting, b.Bytes())
	_, certain := r.ledger.Read(r.index+uint64(len(r.waiting)), b.Bytes())
	return slices.Contains(certain, true)
}

func (r *ledgerRig) send(origin uint64, f *event.Frame, handle entry.Handle) bool {
	return r.commit(origin, func(b *entry.Builder) { b.Frame(f, handle, nil) })
}

// apply returns what became of the last frame.
func (r *ledgerRig) apply() (last admission.Status) {
	for ; len(r.waiting) > 0; r.waiting = r.waiting[1:] {
		r.take(r.waiting[0])
		r.ledger.Confirm(&r.outcome)
		for _, result := range r.outcome.Results {
			last = result.Status
		}
	}
	return last
}

func TestTheLedgerAllowsForAFrameWhoseHandleItsMachineLacks(t *testing.T) {
	r := newLedgerRig(t)
	r.send(1, beats("a", 1, 1), 0)
	r.send(2, beats("a", 2, 5), 1)
	r.send(1, beats("a", 2, 1), 0)
	r.apply()
	if certain, status := r.send(1, beats("a", 3, 9), 0), r.apply(); certain || status != admission.Duplicate {
		t.Errorf("a frame that is %v was certain: %t", status, certain)
	}
}

func TestTheLedgerAllowsForASealByTheDiskBudget(t *testing.T) {
	r := newLedgerRig(t)
	r.send(1, beats("a", 1, 1), 0)
	for seq := uint64(1); seq < 30_000; seq += 500 {
		r.apply()
		r.send(1, beats("b", seq, 500), 0)
		r.commit(1, func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: 200 * time.Millisecond, Disk: 16 << 10}) })
	}
	if certain, status := r.send(1, beats("a", 2, 1), 0), r.apply(); certain || status != admission.Sealed {
		t.Errorf("a frame that is %v was certain: %t", status, certain)
	}
}

func fromFirstOrigin(id entry.ID) bool { return id.Origin == 1 }
