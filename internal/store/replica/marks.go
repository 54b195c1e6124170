package replica

import (
	"maps"
	"path"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// A snapshot of a disk is the same as a disk that has lagged, to the member that starts on it. But its
// peers may have seen it get further. So each keeps a mark for the others: an entry that was committed,
// and on their disks. No crash takes a log below that.

const (
	// marksFile holds the stamp of the folder, and the marks. In a copy of the folder they count for
	// nothing, since all members may have been restored, from archives that were taken in turn.
	marksFile = "marks"
	markEvery = second
)

// marks holds an entry's index by member.
type marks map[uint64]uint64

func (m marks) append(b []byte) []byte {
	b = varint.AppendUints(b, uint64(len(m)))
	for _, id := range slices.Sorted(maps.Keys(m)) {
		b = varint.AppendUints(b, id, m[id])
	}
	return b
}

func readMarks(r *varint.Reader) marks {
	m := marks{}
	for range r.Count() {
		id := r.Uint()
		m[id] = r.Uint()
	}
	return m
}

// marker is the state behind the marks.
type marker struct {
	marks           marks
	unwritten       bool
	sendAt, writeAt ticks
}

// synced gives the sender's mark.
type synced uint64

func (s synced) deliver(c *Core, from uint64) {
	m, p := &c.marker, c.peers[from]
	if !c.state.members.votes(from) || m.marks[from] == uint64(s) {
		return
	}
	m.marks[from], m.unwritten = uint64(s), true
	// A member is stopped to be backed up, so the first mark after a start is the one that shows that backup to be old.
	if p.markedBoot != p.boot {
		p.markedBoot, m.writeAt = p.boot, 0
	}
}

func (c *Core) tickMarks() {
	if m := &c.marker; c.now >= m.sendAt && c.ready() {
		m.sendAt = c.now + markEvery/4
		for _, id := range c.state.members.voters {
			if id != c.cfg.ID {
				c.send(id, synced(c.state.commit))
			}
		}
	}
}

// stamp differs between the folder and any copy of it, or is 0.
func (c *Config) stamp() uint64 {
	if born := vfs.Birth(c.FS, c.Dir); born != 0 {
		return uint64(born)
	}
	// A chown changes this too, which only costs the marks.
	return uint64(vfs.Changed(c.FS, path.Join(c.Dir, birthFile)))
}

func (c *Core) loadMarks() {
	c.marker.marks = marks{}
	saved, err := vfs.ReadSealed(c.cfg.FS, path.Join(c.cfg.Dir, marksFile))
	if r := varint.NewReader(saved); err == nil {
		if stamp, m := r.Uint(), readMarks(&r); stamp != 0 && stamp == c.cfg.stamp() {
			c.marker.marks = m
		}
	}
}

func (c *Core) marksJob() *Job {
	m := &c.marker
	if !m.unwritten || c.now < m.writeAt || c.raft == nil {
		return nil
	}
	maps.DeleteFunc(m.marks, func(id, _ uint64) bool { return !c.state.members.votes(id) })
	m.unwritten, m.writeAt = false, c.now+markEvery
	cfg, saving := c.cfg, maps.Clone(m.marks)
	return &Job{
		run: func() error {
			data := saving.append(varint.AppendUints(nil, cfg.stamp()))
			return vfs.WriteFile(cfg.FS, path.Join(cfg.Dir, marksFile), vfs.Seal(data))
		},
		done: func(err error) { m.unwritten = m.unwritten || err != nil },
	}
}

// belowMark reports whether a member has less than a peer has seen it hold, and does not know why.
// One that is fit is in a group that has been told to go on without that.
func (r *report) belowMark(reports []*report) bool {
	return !r.fit && r.lost == position{} && slices.ContainsFunc(reports, func(peer *report) bool { return r.end.index < peer.marks[r.id] })
}
