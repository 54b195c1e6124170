package detect

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A restore loses whole runs of processes, of which a pattern then knows nothing. One false member
// still clears any other `all` rule, but a count over a pattern cannot be clear in that time, unless
// it has a size. That makes the lost ones doubtful, as it does any that are missing.

// restore is the last time that the cluster was made from a backup.
type restore struct {
	cluster uint64
	lost    event.Range
}

var lostByRestore = condition{status: verdict.Uncertain, reason: verdict.Gap, message: "a restore may have lost members of this time"}

// NoteRestore says that a cluster began at one time from a backup of another. Until it knows when it began, that is 0.
func (d *Detector) NoteRestore(cluster uint64, backedUp, began int64) {
	// Members are given as long to report as at any other time.
	if d.restore.cluster != cluster {
		d.restore = restore{cluster, event.Range{Lo: backedUp - int64(memberPatience), Hi: forever}}
	}
	if began != 0 {
		d.restore.lost.Hi = min(d.restore.lost.Hi, began+int64(memberPatience))
	}
}

// KnowsRestore reports whether NoteRestore can tell it nothing more of a cluster.
func (d *Detector) KnowsRestore(cluster uint64) bool {
	return d.restore.cluster == cluster && d.restore.lost.Hi != forever
}

// coverCount is cover, for time in which a count may have lost members.
func (w *wide) coverCount(h *worker, c *condition, measured bool, to int64) {
	// Under `for`, violated time is clear unless its stretch is long.
	mayClear := c.status == verdict.Clear || c.status == verdict.Violated && w.rule.duration.set
	if mayClear && w.open() && w.roster.size == 0 && w.at < h.lost.Hi {
		w.cover(h, c, measured, min(to, h.lost.Lo))
		w.cover(h, &lostByRestore, false, min(to, h.lost.Hi))
	}
	w.cover(h, c, measured, to)
}

func (r *restore) visit(c *serial.Codec) {
	if c.Since(22) {
		serial.Ints(c, &r.cluster)
		serial.Ints(c, &r.lost.Lo, &r.lost.Hi)
	}
}
