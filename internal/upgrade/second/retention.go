package second

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
	"github.com/skewmon/skewmon/internal/upgrade/format/history"
)

const (
	// entryOverhead is what the write-ahead log adds to each entry.
	entryOverhead = 32
	// streamOverhead is about what a stream adds to the checkpoints, of which there are two while one
	// is written. It is charged to the stream's first entry, or a budget would hold names without end.
	streamOverhead = 300
	// History expires in steps of this fraction of either limit.
	steps = 16
	// Each step, and the checkpoint after it, goes over every process, and nothing is judged meanwhile.
	// A short --retain therefore takes longer steps where there are many, but none longer than itself.
	stepPerProcess = 500 * time.Microsecond
	// Expiry starts at expireAt steps of the disk budget. If a silent process is
	// in its way, that one is sealed at sealAt steps, before anyone is refused.
	expireAt, sealAt = 13, 15
	// maxMarks bounds the open files while nothing can expire.
	maxMarks = 4 * steps
	// minSilence spares a process that merely lags, however small the budget.
	minSilence = 2 * time.Second
	// fullSilence is the longest that anyone is waited for while all are refused.
	fullSilence = 5 * time.Second
	// Expiry rests after finding undecided history in its way, and for each frame
	// that it moved, so that it leaves most of the time to ingestion. From sealAt
	// on, no rest is longer than hurriedRest.
	blockedRest, movedRest, hurriedRest = time.Second, 20 * time.Microsecond, 200 * time.Millisecond
)

// mark is a point in the log. Everything before it expires together.
type mark struct {
	at time.Duration
	// nextEntry is the oldest entry to keep, and logged the size of all before.
	nextEntry, logged uint64
	epoch, verdict    uint64
	// The spools each start a file here.
	historyEnd, verdictEnd uint64
}

func (k *mark) bytes() uint64 { return k.logged + k.historyEnd + k.verdictEnd }

// retention decides what expires. It counts bytes and time by the log alone, so
// that every replica decides alike.
type retention struct {
	now, triedAt, rest time.Duration
	logged, budget     uint64
	// expired is the newest mark that has expired, and marks are the later ones.
	expired mark
	marks   []mark
}

func (m *Machine) totalBytes() uint64 {
	return m.retention.logged + m.spools[historySpool].End() + m.spools[verdictSpool].End()
}

func (m *Machine) keptBytes() uint64 { return m.totalBytes() - m.retention.expired.bytes() }

// chargedBytes is what counts against the budget. A present process's last events are copied
// forward for ever. No expiry frees those, so they must never be enough to fill it.
func (m *Machine) chargedBytes() uint64 {
	spooled := m.spools[historySpool].End() - m.retention.expired.historyEnd
	return m.keptBytes() - spooled + min(spooled, m.retention.budget/2)
}

// filled reports whether so many steps of the disk budget are in use.
func (m *Machine) filled(n uint64) bool {
	return m.retention.budget > 0 && m.chargedBytes() >= m.retention.budget/steps*n
}

// retain runs at every tick.
func (m *Machine) retain(t *entry.Tick) error {
	r := &m.retention
	r.now, r.budget = r.now+t.Elapsed, t.Disk
	newest := r.expired
	if len(r.marks) > 0 {
		newest = r.marks[len(r.marks)-1]
	}
	grown := t.Disk > 0 && m.totalBytes()-newest.bytes() >= t.Disk/steps
	aged := t.Retain > 0 && r.now-newest.at >= max(t.Retain/steps, time.Second, min(time.Duration(m.history.Processes())*stepPerProcess, t.Retain))
	if (grown || aged) && len(r.marks) < maxMarks {
		m.mark()
	}
	for m.expiryDue(t.Retain) {
		if done, err := m.expire(r.marks[0], t.Retain); !done {
			return err
		}
	}
	return nil
}

// expiryDue judges age by the second mark, because a chunk that straddles the
// first goes with it.
func (m *Machine) expiryDue(retain time.Duration) bool {
	r := &m.retention
	if waited := r.now - r.triedAt; waited < r.rest && (waited < hurriedRest || !m.filled(sealAt)) {
		return false
	}
	return len(r.marks) > 0 && m.filled(expireAt) || len(r.marks) > 1 && retain > 0 && r.now-r.marks[1].at >= retain
}

// mark keeps the present entry, which may have frames after its tick.
func (m *Machine) mark() {
	r := &m.retention
	r.marks = append(r.marks, mark{
		at: r.now, nextEntry: m.outcome.Index, logged: r.logged, epoch: m.history.Mark(), verdict: m.verdicts.Mark(),
		historyEnd: m.spools[historySpool].Roll(), verdictEnd: m.spools[verdictSpool].Roll(),
	})
}

// expire tries to drop everything before the oldest mark.
func (m *Machine) expire(k mark, retain time.Duration) (done bool, err error) {
	r := &m.retention
	// The last events of one that left after the mark would have to be moved, though they are too old to keep.
	m.forget(min(r.now-k.at, cmp.Or(retain, r.now)))
	var laggards []string
	// To wait helps only if some predicate will get further.
	yields := func(process uint32, pos uint64) (busy bool) {
		if m.filled(expireAt) {
			laggards, busy = m.detector.Laggards(process, pos)
		}
		return !m.filled(sealAt) || busy || len(laggards) > 0
	}
	progress, moved, err := m.history.Expire(history.Expiry{
		Epoch: k.epoch, Gentle: !m.filled(expireAt), Yields: yields, Needs: m.detector.Needs, Expired: m.detector.Expire,
	})
	r.triedAt, r.rest = r.now, time.Duration(moved)*movedRest
	switch progress {
	case history.Done:
		m.streams.Keep(m.detector.Keeps)
		m.verdicts.Expire(max(k.verdict, m.lineage.inherited))
		m.spools[historySpool].Drop(k.historyEnd)
		m.spools[verdictSpool].Drop(k.verdictEnd)
		r.expired, r.marks = k, r.marks[1:]
	case history.Blocked:
		r.rest = blockedRest
		m.press(laggards, r.now-k.at)
	}
	return progress == history.Done, err
}

// press acts on the processes that keep history of the given age from expiring. They are
// the last to be refused, since their events are the cure, and are sealed if they stay silent.
func (m *Machine) press(laggards []string, age time.Duration) {
	silence := max(age/2, minSilence)
	if m.filled(steps) {
		silence = min(silence, fullSilence)
	}
	favoured := map[string]bool{}
	for _, name := range laggards {
		favoured[name] = true
		if m.filled(sealAt) {
			m.detector.GiveUp(name, silence)
		}
	}
	m.gauges.laggards.Store(&favoured)
}

func (r *retention) append(b []byte) []byte {
	b = varint.AppendUints(b, uint64(r.now), uint64(r.triedAt), uint64(r.rest), r.logged, r.budget, uint64(len(r.marks)))
	for _, k := range append([]mark{r.expired}, r.marks...) {
		b = varint.AppendUints(b, uint64(k.at), k.nextEntry, k.logged, k.epoch, k.verdict, k.historyEnd, k.verdictEnd)
	}
	return b
}

func (r *retention) read(in *varint.Reader) {
	r.now, r.triedAt, r.rest = time.Duration(in.Uint()), time.Duration(in.Uint()), time.Duration(in.Uint())
	r.logged, r.budget = in.Uint(), in.Uint()
	marks := make([]mark, 1+in.Count())
	for i := range marks {
		marks[i] = mark{time.Duration(in.Uint()), in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint()}
	}
	r.expired, r.marks = marks[0], marks[1:]
}

// Usage is how much a shard holds.
type Usage struct {
	// Bytes is the size of the kept entries, their index and the kept verdicts.
	// Budget is the leader's limit on it, or 0.
	Bytes, Budget uint64
	// Age is the log time that the kept history spans.
	Age time.Duration
	// Events counts all that were ever saved.
	Events uint64
	// Full says that the budget is used up, because nothing can expire.
	Full bool
}

// gauges let the hot paths of the node read without waiting for an entry.
type gauges struct {
	bytes, budget, events, age atomic.Uint64
	full, overdrawn, backlog   atomic.Bool
	// laggards is kept up to date only while the budget is nearly used up.
	laggards atomic.Pointer[map[string]bool]
	descent  atomic.Pointer[Descent]
}

func (m *Machine) showGauges() {
	g, r := &m.gauges, &m.retention
	g.bytes.Store(m.keptBytes())
	g.budget.Store(r.budget)
	g.events.Store(m.events)
	g.age.Store(uint64(r.now - r.expired.at))
	g.full.Store(m.filled(steps))
	g.overdrawn.Store(m.filled(steps + 1))
	g.backlog.Store(m.outcome.Backlog)
	m.showDescent()
}

// Usage returns how much the shard holds.
func (m *Machine) Usage() Usage {
	g := &m.gauges
	return Usage{g.bytes.Load(), g.budget.Load(), time.Duration(g.age.Load()), g.events.Load(), g.full.Load()}
}

// Backlog reports whether the detector had work left after the last entry.
func (m *Machine) Backlog() bool { return m.gauges.backlog.Load() }

// Admits reports whether the disk budget has room for a process's frames. One
// that predicates wait for may overdraw it a little, since its events are what
// will let history expire.
func (m *Machine) Admits(process string) bool {
	if !m.gauges.full.Load() {
		return true
	}
	laggards := m.gauges.laggards.Load()
	return laggards != nil && (*laggards)[process] && !m.gauges.overdrawn.Load()
}
