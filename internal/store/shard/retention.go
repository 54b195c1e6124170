package shard

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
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
	// overdraftSteps is how far the processes in its way may grow a full shard, before it goes on without them.
	overdraftSteps = 4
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
	indexed                uint64
}

func (k *mark) bytes() uint64 { return k.logged + k.historyEnd + k.verdictEnd }

// retention decides what expires. It counts bytes and time by the log alone, so
// that every replica decides alike.
type retention struct {
	now, triedAt, rest time.Duration
	logged, budget     uint64
	// indexed is what saving events has added to the history spool, as opposed to copying them forward.
	indexed uint64
	// expired is the newest mark that has expired, and marks are the later ones.
	expired mark
	marks   []mark
	// sightings are of the processes in the way of the oldest mark.
	sightings []sighting
	// filledTo is what was charged when the shard was found full, or 0 while it has room.
	filledTo uint64
	// littered says that processes have been forgotten whose last events may still be in the spool.
	// sweptTo is the time of the latest mark that is to expire for that reason, or 0.
	littered bool
	sweptTo  time.Duration
	losses   []loss
	rebate   rebate
}

func (m *Machine) totalBytes() uint64 {
	return m.retention.logged + m.spools[historySpool].End() + m.spools[verdictSpool].End()
}

func (m *Machine) keptBytes() uint64 { return m.totalBytes() - m.retention.expired.bytes() }

// chargedBytes is what counts against the budget. A present process's last events are copied
// forward for ever. No expiry frees those, so they must never be enough to fill it.
func (m *Machine) chargedBytes() uint64 {
	bytes := m.rebatedBytes()
	return bytes - min(m.unchargedBytes(), bytes)
}

func (m *Machine) spooledBytes() uint64 {
	return m.spools[historySpool].End() - m.retention.expired.historyEnd
}

func (m *Machine) unchargedBytes() uint64 {
	spooled := m.spooledBytes()
	return spooled - min(spooled, m.retention.budget/2)
}

// overflows reports whether more has been copied forward than the budget is charged for.
func (m *Machine) overflows() bool { return m.retention.budget > 0 && m.unchargedBytes() > 0 }

// excuseRefused keeps a full shard from taking its own refusals for silence. Those in the way are admitted.
func (m *Machine) excuseRefused(elapsed time.Duration) {
	if !m.filled(steps) {
		return
	}
	admitted := map[string]bool{}
	for _, s := range m.retention.sightings {
		admitted[s.process] = true
	}
	m.detector.Excuse(elapsed, func(process string) bool { return !admitted[process] })
}

// filled reports whether so many steps of the disk budget are in use.
func (m *Machine) filled(n uint64) bool {
	return m.retention.budget > 0 && m.chargedBytes() >= m.retention.budget/steps*n
}

// needsRoom reports whether the disk budget calls for an expiry. The whole index counts towards that, since expiry frees it.
func (m *Machine) needsRoom() bool {
	r := &m.retention
	copied := m.spooledBytes() - (r.indexed - r.expired.indexed)
	return r.budget > 0 && m.keptBytes()-min(m.unchargedBytes(), copied) >= r.budget/steps*expireAt
}

// retain runs at every tick.
func (m *Machine) retain(t *entry.Tick) error {
	r := &m.retention
	r.now += t.Elapsed
	m.setBudget(t.Disk)
	newest := r.expired
	if len(r.marks) > 0 {
		newest = r.marks[len(r.marks)-1]
	}
	grown := t.Disk > 0 && m.totalBytes()-newest.bytes() >= t.Disk/steps
	aged := t.Retain > 0 && r.now-newest.at >= max(t.Retain/steps, time.Second, min(time.Duration(m.history.Processes())*stepPerProcess, t.Retain))
	if (grown || aged) && len(r.marks) < maxMarks {
		m.mark()
	}
	m.dropLosses(t)
	m.sweep(t)
	defer m.noteFill()
	for m.expiryDue(t) {
		if done, err := m.expire(r.marks[0], t); !done {
			return err
		}
	}
	return nil
}

// expiryDue judges age by the second mark, because a chunk that straddles the
// first goes with it. What another shard has yet to copy expires only for want of room.
func (m *Machine) expiryDue(t *entry.Tick) bool {
	r := &m.retention
	if waited := r.now - r.triedAt; waited < r.rest && (waited < hurriedRest || !m.filled(sealAt)) {
		return false
	}
	return len(r.marks) > 0 && m.needsRoom() || r.sweeping() && r.now-r.sweptTo >= sweepAfter ||
		len(r.marks) > 1 && t.Retain > 0 && r.now-r.marks[1].at >= max(t.Retain, t.Uncopied)
}

// mark keeps the present entry, which may have frames after its tick.
func (m *Machine) mark() {
	r := &m.retention
	r.marks = append(r.marks, mark{
		at: r.now, nextEntry: m.outcome.Index, logged: r.logged, epoch: m.history.Mark(), verdict: m.verdicts.Mark(),
		historyEnd: m.spools[historySpool].Roll(), verdictEnd: m.spools[verdictSpool].Roll(), indexed: r.indexed,
	})
}

// expire tries to drop everything before the oldest mark.
func (m *Machine) expire(k mark, t *entry.Tick) (done bool, err error) {
	r, retain := &m.retention, t.Retain
	// The last events of one that left after the mark would have to be moved, though they are too old to keep.
	m.forget(max(min(r.now-k.at, cmp.Or(retain, r.now)), m.keptForOthers(t)), t)
	var in obstacle
	overdue := retain > 0 && r.now-k.at-retain > m.detector.LeastSilence()
	// To wait helps only if some predicate will get further.
	yields := func(process uint32, pos uint64) (busy bool) {
		if in.process, in.pos = process, pos; overdue || m.filled(expireAt) {
			in.laggards, busy = m.detector.Laggards(process, pos)
		}
		return !m.filled(sealAt) || busy || len(in.laggards) > 0
	}
	progress, moved, err := m.history.Expire(history.Expiry{
		Epoch: k.epoch, Gentle: !m.needsRoom(), Sparing: m.overflows(), Yields: yields, Needs: m.detector.Needs, Expired: m.detector.Expire,
	})
	r.triedAt, r.rest = r.now, time.Duration(moved)*movedRest
	switch progress {
	case history.Done:
		if err := m.detector.Reshelve(k.historyEnd); err != nil {
			return false, err
		}
		m.streams.Keep(m.detector.Keeps)
		// An earlier release expired all that a child inherited at once.
		expired, _ := m.verdicts.Bounds()
		m.verdicts.Expire(max(k.verdict, expired))
		m.spools[historySpool].Drop(k.historyEnd)
		m.spools[verdictSpool].Drop(k.verdictEnd)
		r.rebate.expire(r.expired.bytes(), k.bytes())
		r.expired, r.marks, r.sightings = k, r.marks[1:], nil
	case history.Blocked:
		r.rest = blockedRest
		m.press(in, r.now-k.at, overdue)
	}
	return progress == history.Done, err
}

// press acts on the processes that keep history of the given age from expiring. They are
// the last to be refused, since their events are the cure, and are sealed if they stay silent.
// overdue says that the history has outlived its time by more than anyone is waited for.
func (m *Machine) press(in obstacle, age time.Duration, overdue bool) {
	silence := max(age/2, minSilence)
	awaited := in.laggards
	if m.filled(steps) {
		silence = min(silence, fullSilence)
		// To admit them one after another would clear the budget more slowly than their backlogs grow.
		in.laggards = append(m.detector.LaterLaggards(in.process, in.pos), awaited...)
		slices.Sort(in.laggards)
		in.laggards = slices.Compact(in.laggards)
	}
	switch {
	case m.filled(sealAt):
		m.moveStragglers(in, silence)
	case overdue:
		m.moveStragglers(in, m.detector.LeastSilence())
	default:
		m.moveStragglers(in, 0)
	}
	favoured, spent := map[string]Next{}, m.overdraftSpent()
	for _, name := range in.laggards {
		info, _ := m.detector.Process(name)
		favoured[name] = Next{info.Incarnation, info.NextSeq}
		if spent {
			m.detector.ForcePast(name, in.process, in.pos, true)
		}
	}
	if m.filled(sealAt) {
		for _, name := range awaited {
			m.detector.GiveUp(name, silence)
		}
	}
	m.gauges.laggards.Store(&favoured)
}

func (r *retention) append(b []byte) []byte {
	b = varint.AppendUints(b, uint64(r.now), uint64(r.triedAt), uint64(r.rest), r.logged, r.budget, uint64(len(r.marks)))
	for _, k := range append([]mark{r.expired}, r.marks...) {
		b = varint.AppendUints(b, uint64(k.at), k.nextEntry, k.logged, k.epoch, k.verdict, k.historyEnd, k.verdictEnd, k.indexed)
	}
	littered := uint64(0)
	if r.littered {
		littered = 1
	}
	return varint.AppendUints(appendLosses(appendSightings(b, r.sightings), r.losses), littered, uint64(r.sweptTo), r.filledTo, r.indexed, r.rebate.bytes, r.rebate.before)
}

func (r *retention) read(in *varint.Reader) {
	r.now, r.triedAt, r.rest = time.Duration(in.Uint()), time.Duration(in.Uint()), time.Duration(in.Uint())
	r.logged, r.budget = in.Uint(), in.Uint()
	marks := make([]mark, 1+in.Count())
	for i := range marks {
		marks[i] = mark{time.Duration(in.Uint()), in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint(), in.Uint()}
	}
	r.expired, r.marks = marks[0], marks[1:]
	r.sightings, r.losses = readSightings(in), readLosses(in)
	r.littered, r.sweptTo, r.filledTo, r.indexed = in.Uint() != 0, time.Duration(in.Uint()), in.Uint(), in.Uint()
	r.rebate = rebate{in.Uint(), in.Uint()}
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
	bytes, rebated, budget, events, age atomic.Uint64
	full, overdrawn, backlog            atomic.Bool
	// crowded says that what is copied forward has taken the shard past its budget.
	crowded atomic.Bool
	// laggards is kept up to date only while the budget is nearly used up.
	laggards atomic.Pointer[map[string]Next]
	descent  atomic.Pointer[Descent]
	eras     atomic.Pointer[Eras]
}

func (m *Machine) showGauges() {
	g, r := &m.gauges, &m.retention
	g.bytes.Store(m.keptBytes())
	g.rebated.Store(m.rebatedBytes())
	g.budget.Store(r.budget)
	g.events.Store(m.events)
	g.age.Store(uint64(r.now - r.expired.at))
	g.full.Store(m.filled(steps))
	g.overdrawn.Store(m.overdrawn())
	g.crowded.Store(m.crowded())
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
// will let history expire. A new name's last events would stay for as long as it does,
// so a crowded shard takes only those that the rules list.
func (m *Machine) Admits(process string) bool {
	return !m.bars(process) && (!m.gauges.full.Load() || m.Obstructs(process) && !m.gauges.overdrawn.Load())
}

// Crowded reports whether the processes' last events have taken the shard past its budget.
func (m *Machine) Crowded() bool { return m.gauges.crowded.Load() }

func (m *Machine) bars(process string) bool {
	return m.Crowded() && !m.streams.Has(process) && !m.lists(process)
}

func (m *Machine) lists(process string) (listed bool) {
	m.inspect(func(d *detect.Detector) { listed = d.Lists(process) })
	return listed
}
