package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// sender scripts a clock that nothing measures. Its functions take the true time, and all is in milliseconds.
type sender struct {
	fast, delay func(at int64) int64
	// reports says that it reports moves of over 1 ms as steps. It restarts at restart, if that is not 0.
	reports bool
	restart int64
	// claims, if set, gives the offset that it reports, in microseconds.
	claims func(at int64) int64
	// settled is from when the verdict must be want.
	settled int64
	want    string
}

func from(start, size int64) func(int64) int64 {
	return func(at int64) int64 { return size * min(at/start, 1) }
}

// between is size from one time up to another, and otherwise 0.
func between(start, end, size int64) func(int64) int64 {
	return func(at int64) int64 { return from(start, size)(at) - from(end, size)(at) }
}

var never = from(1, 0)

// sawtooth drifts by so much in each second, and is set right at the end of it.
func sawtooth(drift int64) func(int64) int64 {
	return func(at int64) int64 { return at % 1000 * (drift + drift/3) / 1000 * (1 - min(at/4000, 1)) }
}

func (s sender) claim(at int64) func(*event.Event) {
	if s.claims == nil {
		return func(*event.Event) {}
	}
	return offset(s.claims(at)-1, s.claims(at)+1)
}

func (s sender) play(t *testing.T) {
	t.Helper()
	t.Parallel()
	const every, end = 20, 7000
	forBoth(t, func(r *rig) {
		r.send("b", 0, ch(2))
		r.send("a", s.fast(0), ch(1), arrived(1+s.delay(0)), s.claim(0))
		for at := int64(every); at <= end+500; at += every {
			parts := []func(*event.Event){arrived(at + 1 + s.delay(at)), s.claim(at)}
			if move := s.fast(at) - s.fast(at-every); s.reports && max(move, -move) > 1 {
				parts = append(parts, stepped(move))
			}
			if at == s.restart {
				parts = append(parts, restarted, ch(1))
			}
			// Restoring after every event would take seconds.
			if ev := r.draft("a", at+s.fast(at), parts...); at%500 == 0 {
				r.save(ev)
			} else if result := r.offer(frameOf(ev)); result.Status != track.Saved {
				r.Fatal(result)
			}
		}
		r.send("b", end)
		r.finish()
		for _, v := range r.verdicts {
			if v.To > t0+s.settled*ms && v.From < t0+end*ms && v.Status.String() != s.want {
				r.Fatalf("verdicts:\n%s\nwant %s from %d on", r.transcript(), s.want, s.settled)
			}
		}
		if last := r.verdicts[len(r.verdicts)-1]; last.To < t0+end*ms {
			r.Fatalf("verdicts end early:\n%s", r.transcript())
		}
	})
}

func TestReadingsThatGoBackALittleAddUp(t *testing.T) {
	// Each is 4 ms below the one before.
	for name, s := range map[string]sender{
		"a clock that is set back": {
			fast:  func(at int64) int64 { return -24 * min(at/500, 10) },
			delay: never, settled: 1100, want: "uncertain",
		},
		"late reports": {
			fast:  func(at int64) int64 { return -24 * (at % 200 / 180) },
			delay: never, want: "clear",
		},
		"many late reports, on a path that varies and becomes slower": {
			fast:  func(at int64) int64 { return -23 * (at % 60 / 40) },
			delay: func(at int64) int64 { return at/20%7/2*min(at/100, 1) + from(1500, 30)(at) }, want: "clear",
		},
		"late reports in an old trace, posted all at once": {
			fast:  func(at int64) int64 { return -23 * (at % 60 / 40) },
			delay: func(at int64) int64 { return day - at }, want: "clear",
		},
		"late reports, on a path that becomes slower": {
			fast:  func(at int64) int64 { return -24 * (at % 1000 / 980) },
			delay: from(1500, 30), want: "clear",
		},
	} {
		t.Run(name, s.play)
	}
}

func TestAChangeOfDelayUndoesNoStep(t *testing.T) {
	backlog := func(until int64) func(int64) int64 {
		return func(at int64) int64 { return 200 - from(until, 200)(at) }
	}
	for name, s := range map[string]sender{
		"a leap, and a longer lag":       {fast: from(1000, 1500), delay: from(3000, 1700)},
		"a step, and then as much delay": {fast: from(1000, 30), delay: from(2000, 30), reports: true},
		"a step with as much delay":      {fast: from(1000, 30), delay: from(1000, 30), reports: true},
		"a step, and a growing backlog": {
			fast:  from(1000, 30),
			delay: func(at int64) int64 { return min(max(at-1000, 0)/100, 30) }, reports: true,
		},
		"small steps on a slower path": {
			fast:  func(at int64) int64 { return 4 * min(at/500, 5) },
			delay: from(300, 20), reports: true,
		},
		"a leap that is overdone on a slower path": {
			fast:  func(at int64) int64 { return between(1000, 2000, 4000)(at) + from(2000, -20)(at) },
			delay: from(1500, 20),
		},
		"an old reading, and then a step back":      {fast: sum(between(1000, 1020, -40), from(1200, -30)), delay: from(300, 20)},
		"a step back that is partly undone at once": {fast: sum(from(1000, -60), from(1020, 20)), delay: never},
		"a short step back on a slower path":        {fast: from(1000, -30), delay: from(300, 30)},
		"a step back as a backlog ends":             {fast: from(1000, -200), delay: backlog(1000), reports: true},
		"a step back before a backlog ends":         {fast: from(1000, -200), delay: backlog(2000), reports: true},
		"the same, unreported":                      {fast: from(1000, -200), delay: backlog(2000)},
		"going back in a restart after a lag": {
			fast:  from(2000, -200),
			delay: func(at int64) int64 { return from(1000, 200)(at) - from(2000, 200)(at) }, restart: 2000,
		},
	} {
		s.settled, s.want = max(s.restart, 1000)+50, "uncertain"
		t.Run(name, s.play)
	}
}

func TestASlowerPathKeepsNoGoodClockInDoubt(t *testing.T) {
	for name, s := range map[string]sender{
		"steps forward that undo drift":                {fast: sawtooth(-3), delay: from(1500, 20), reports: true},
		"steps back that undo drift":                   {fast: sawtooth(3), delay: from(1500, 20), reports: true},
		"a path that was always slow":                  {fast: sawtooth(3), delay: func(int64) int64 { return 20 }, reports: true},
		"a leap that is undone":                        {fast: between(1000, 2000, 4000), delay: from(1500, 20)},
		"one late report":                              {fast: between(2000, 2020, -40), delay: from(1500, 20)},
		"the same, on a slow path":                     {fast: between(2000, 2020, -40), delay: func(int64) int64 { return 50 }},
		"one very late report, just as the path slows": {fast: between(2000, 2020, -300), delay: from(2000, 20)},
		"late reports in a row":                        {fast: func(at int64) int64 { return between(2000, 4000, -40)(at) * (at % 200 / 180) }, delay: from(1000, 20)},
		"reports a little late, now and then":          {fast: func(at int64) int64 { return -24 * (at % 500 / 480) }, delay: from(1000, 20)},
		"a step back that is undone":                   {fast: between(2000, 3000, -200), delay: from(1500, 20)},
		"a restart that overlaps": {
			fast:  func(at int64) int64 { return from(2000, -300)(at) + from(2020, 300)(at) },
			delay: from(2000, 30), restart: 2000,
		},
	} {
		s.settled, s.want = 5500, "clear"
		t.Run(name, s.play)
	}
}

func TestOffsetsThatDenyAStepDoNotExcuseIt(t *testing.T) {
	varying := func(at int64) int64 { return at / 500 % 2 * 1000 }
	for name, s := range map[string]sender{
		"they vary a little":     {fast: from(1000, 200), claims: varying},
		"after a step back":      {fast: from(1000, -200), claims: varying},
		"after a restart":        {fast: from(1000, 200), claims: never, restart: 2000},
		"after many small steps": {fast: func(at int64) int64 { return 4 * min(at/200, 20) }, claims: varying},
	} {
		s.delay, s.reports, s.settled, s.want = never, true, 1000, "uncertain"
		t.Run(name, s.play)
	}
}

func TestOffsetsCountAgainOnceArrivalsBearThemOut(t *testing.T) {
	for name, fast := range map[string]func(int64) int64{
		"the step set it right": never,
		"it is slewed back":     func(at int64) int64 { return from(1000, max(40-(at-1000)/40, 0))(at) },
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("b", 0, ch(2))
				r.send("a", 0, ch(1), arrived(1), offset(-1, 1))
				for at := int64(100); at <= 5000; at += 100 {
					r.send("a", at+fast(at), arrived(at+1), offset(-1, 1), stepped(map[int64]int64{1000: 40}[at]))
				}
				r.send("b", 5000)
				r.finish()
				if v := r.verdicts[len(r.verdicts)-1]; v.Status.String() != "clear" || v.To < t0+5000*ms {
					r.Fatalf("verdicts:\n%s", r.transcript())
				}
			})
		})
	}
}

func TestAClockThatAloneIsAheadOfItsArrivalIsInDoubt(t *testing.T) {
	for name, s := range map[string]sender{
		"it began there":       {fast: func(int64) int64 { return 200 }, want: "uncertain"},
		"it steps unreported":  {fast: from(1000, 20), settled: 1000, want: "uncertain"},
		"whatever it claims":   {fast: from(1000, 20), claims: never, settled: 1000, want: "uncertain"},
		"it creeps":            {fast: func(at int64) int64 { return at / 100 }, settled: 800, want: "uncertain"},
		"it is slewed back":    {fast: func(at int64) int64 { return max(200-at/10, 0) }, settled: 3000, want: "clear"},
		"it is within epsilon": {fast: from(1000, 5), want: "clear"},
	} {
		s.delay = never
		t.Run(name, s.play)
	}
}
