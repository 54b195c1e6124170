package towers

import "time"

// Step moves a tower's wall clock, and leaves its monotonic clock alone. The
// clock stays wrong until Mend.
func (f *Fleet) Step(tower int, by time.Duration) {
	f.adjust(tower, func(p *pace) { p.step, p.wild = p.step+int64(by), true })
}

// Drift makes both of a tower's clocks gain that share of true time, or lose it
// if it is negative, until Mend.
func (f *Fleet) Drift(tower int, share float64) {
	f.adjust(tower, func(p *pace) { p.drift, p.wild = share, true })
}

// Freeze stops both of a tower's clocks until Mend or Drift. The tower goes on.
func (f *Fleet) Freeze(tower int) { f.Drift(tower, frozen) }

// Mend steps a tower's wall clock to the right time, and ends a Drift or Freeze.
func (f *Fleet) Mend(tower int) {
	f.adjust(tower, func(p *pace) { p.step, p.drift, p.wild = f.centre.Load()-p.offset, 0, false })
}

// Offset is how far a tower's wall clock is now ahead of the true clock.
func (f *Fleet) Offset(tower int) time.Duration {
	p := f.towers[tower].clock.pace.Load()
	return time.Duration(p.offsetAt(Now()) + p.step)
}

func (f *Fleet) adjust(tower int, change func(*pace)) {
	t := f.towers[tower]
	t.worker.do(func() { t.clock.adjust(change) })
}

// Hold makes a tower take a channel, tell nobody, and keep it until Resume.
// Its heartbeats go on. The tower must not be paused.
func (f *Fleet) Hold(tower, channel int) {
	t := f.towers[tower]
	t.worker.do(func() {
		t.worker.take(t, int32(channel), Now(), 0)
		t.worker.due[t.slot] = never
	})
}

// Pause stops a tower until Resume, as SIGSTOP would: its clocks run, but the
// SDK is held as soon as it reads one. That holds the tower's whole connection,
// so each tower should have its own.
func (f *Fleet) Pause(tower int) {
	t, gate := f.towers[tower], make(chan struct{})
	t.worker.do(func() {
		t.worker.due[t.slot] = never
		t.clock.gate.CompareAndSwap(nil, &gate)
	})
}

// Resume ends a Pause or Hold. The changes that the tower missed are not made up.
func (f *Fleet) Resume(tower int) {
	t := f.towers[tower]
	t.worker.do(func() {
		t.release()
		if t.worker.due[t.slot] == never && !t.worker.stopped {
			t.worker.due[t.slot] = t.schedule.after(Now(), t.worker.pace)
		}
	})
}

func (t *tower) release() {
	if gate := t.clock.gate.Swap(nil); gate != nil {
		close(*gate)
	}
}
