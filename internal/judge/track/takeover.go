package track

import "time"

// takeover holds back a new incarnation's events, while the one that it has sealed may yet prove to be alive.
type takeover struct {
	// from is the position of its first event, and left how much longer it waits, or 0.
	from uint64
	left time.Duration
	// ousts lists the incarnations that have lately followed one that had not ended, at most one for each oustsApart.
	ousts []arrival
}

const oustsFor, oustsApart = time.Hour, time.Minute

// rivalPatience lets a client's next heartbeat be refused, and its answer to that reach the log.
// One that had already been silent for so long is not waited for, so few restarts are.
// A sender that is heard from more rarely gets longer, up to mostPatience.
const rivalPatience, mostPatience = 500 * time.Millisecond, 4 * time.Second

// takeoverBy returns what an incarnation that begins now must wait for.
func (t *Track) takeoverBy(incarnation uint64) takeover {
	next := takeover{ousts: t.recentOusts()}
	if info, begun := t.Info(); !begun || t.sealed || incarnation == info.Incarnation {
		return next
	}
	if n := len(next.ousts); n == 0 || t.store.now-next.ousts[n-1].at >= oustsApart {
		next.ousts = append(next.ousts, arrival{t.count, t.store.now})
	}
	if patience := min(max(t.usualPause()*3/2, rivalPatience), mostPatience); t.Silence() < patience {
		next.from, next.left = t.count, patience
	}
	return next
}

func (t *Track) recentOusts() []arrival {
	ousts := t.takeover.ousts
	for len(ousts) > 0 && t.store.now-ousts[0].at > oustsFor {
		ousts = ousts[1:]
	}
	return ousts
}

// Ousted returns the earliest position at which an incarnation that may still live has lately lost the name.
func (t *Track) Ousted() (pos uint64, ok bool) {
	if ousts := t.recentOusts(); len(ousts) > 0 {
		return ousts[0].pos, true
	}
	return 0, false
}

// usualPause is the longest recent time between the newest run's saves, or 0.
func (t *Track) usualPause() (most time.Duration) {
	first := t.runs[len(t.runs)-1].pos
	for i := len(t.arrivals) - 1; i > 0 && t.arrivals[i-1].pos >= first; i-- {
		most = max(most, t.arrivals[i].at-t.arrivals[i-1].at)
	}
	return most
}

// Takeover returns the position from which events wait for word of an older incarnation, if any do.
func (t *Track) Takeover() (from uint64, waits bool) { return t.takeover.from, t.takeover.left > 0 }

// AwaitRival passes time in which an older incarnation could have been heard, and reports whether that ended the wait.
func (t *Track) AwaitRival(elapsed time.Duration) (ended bool) {
	if ended = t.takeover.left <= elapsed; ended {
		t.EndTakeover()
	} else {
		t.takeover.left -= elapsed
	}
	return ended
}

// EndTakeover lets the events that waited be judged.
func (t *Track) EndTakeover() {
	t.takeover.from, t.takeover.left = 0, 0
	t.makeReady()
}
