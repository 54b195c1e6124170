package first

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/upgrade/first/history"
	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
)

const (
	// entryOverhead is what the write-ahead log adds to each entry.
	entryOverhead = 32
	// History expires in steps of this fraction of either limit.
	steps = 16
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

// filled reports whether so many steps of the disk budget are in use.
func (m *Machine) filled(n uint64) bool {
	return m.retention.budget > 0 && m.keptBytes() >= m.retention.budget/steps*n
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
	aged := t.Retain > 0 && r.now-newest.at >= max(t.Retain/steps, time.Second)
	if (grown || aged) && len(r.marks) < maxMarks {
		m.mark()
	}
	for m.expiryDue(t.Retain) {
		if done, err := m.expire(r.marks[0]); !done {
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
		at: r.now, nextEntry: m.index, logged: r.logged, epoch: m.history.Mark(), verdict: m.verdicts.Mark(),
		historyEnd: m.spools[historySpool].Roll(), verdictEnd: m.spools[verdictSpool].Roll(),
	})
}

// expire tries to drop everything before the oldest mark.
func (m *Machine) expire(k mark) (done bool, err error) {
	r := &m.retention
	progress, moved, err := m.history.Expire(history.Expiry{Epoch: k.epoch, Gentle: !m.filled(expireAt), Needs: m.detector.Needs, Expired: m.detector.Expire})
	r.triedAt, r.rest = r.now, time.Duration(moved)*movedRest
	switch progress {
	case history.Done:
		m.verdicts.Expire(k.verdict)
		m.spools[historySpool].Drop(k.historyEnd)
		m.spools[verdictSpool].Drop(k.verdictEnd)
		r.expired, r.marks = k, r.marks[1:]
	case history.Blocked:
		// Processes that have held back others for long enough in silence are sealed.
		if r.rest = blockedRest; m.filled(sealAt) {
			silence := max((r.now-k.at)/2, minSilence)
			if m.filled(steps) {
				silence = min(silence, fullSilence)
			}
			for _, name := range m.detector.Laggards(0) {
				if m.detector.GiveUp(name, silence); m.filled(steps) {
					m.detector.SealUnanswered(name, fullSilence)
				}
			}
		}
	}
	return progress == history.Done, err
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
