package detect_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const us = ms / 1000

// voice scripts one clock of a duet. Its functions take the true time in milliseconds, give
// microseconds, and may be nil.
type voice struct {
	// fast is the clock's error. With steps, it reports each change of that by over half a millisecond.
	fast  func(at int64) int64
	steps bool
	// out and back are the trips to a node and from it. The clock is measured while back is not negative.
	out, back func(at int64) int64
	// claims is the middle of the offset that it reports, give or take claimed.
	claims  func(at int64) int64
	claimed int64
	restart int64
}

func valueAt(f func(int64) int64, at, otherwise int64) int64 {
	if f == nil {
		return otherwise
	}
	return f(at)
}

// event fills in what the voice says at a time, given when it last spoke and the error of the cluster's time.
func (v voice) event(at, last, clusterFast int64) func(*event.Event) {
	return func(ev *event.Event) {
		if at == v.restart && at > 0 {
			restarted(ev)
		}
		fast, out, back := valueAt(v.fast, at, 0), valueAt(v.out, at, 100), valueAt(v.back, at, -1)
		if ev.Time += fast * us; v.steps && max(fast-v.fast(last), v.fast(last)-fast) > 500 {
			ev.Step = (fast - v.fast(last)) * us
		}
		if back >= 0 {
			measured(fast-out, fast+back)(ev)
			ev.Measured.Wall = clusterFast * ms
		}
		if v.claims != nil {
			offset(v.claims(at)-v.claimed, v.claims(at)+v.claimed)(ev)
		}
		ev.Measured.Arrived = t0 + (at+clusterFast)*ms + out*us
	}
}

// duet has a hold channel 7 up to a time, and b from overlap milliseconds before that.
// With reversed, it is b that holds it first.
type duet struct {
	a, b                     voice
	clusterFast              int64
	every, handover, overlap int64
	// closes says that the first holder ends at the handover.
	reversed, closes bool
	// wideUntil, if not 0, is when epsilon is lowered from 25 ms.
	wideUntil int64
	// want lists the allowed outcomes, out of proven, possible, uncertain and clear.
	want string
}

func (d duet) perform(r *rig) {
	const hold = 400
	every, names := max(d.every, 50), []string{"a", "b"}
	spans := []event.Range{{Lo: d.handover - hold, Hi: d.handover}, {Lo: d.handover - d.overlap, Hi: d.handover - d.overlap + hold}}
	if d.reversed {
		slices.Reverse(spans)
	}
	times := []int64{spans[0].Lo, spans[0].Hi, spans[1].Lo, spans[1].Hi}
	for at := int64(0); at <= d.handover+3*hold+2*every; at += every {
		times = append(times, at)
	}
	slices.Sort(times)
	last, first := int64(0), slices.IndexFunc(spans, func(s event.Range) bool { return s.Hi == d.handover })
	for n, at := range slices.Compact(times) {
		for i, v := range []voice{d.a, d.b} {
			parts := []func(*event.Event){v.event(at, last, d.clusterFast)}
			switch at {
			case spans[i].Lo:
				parts = append(parts, ch(7))
			case 0, v.restart, spans[i].Hi:
				parts = append(parts, ch(int64(i)))
			}
			if d.closes && i == first && at >= d.handover {
				if parts = append(parts, ends); at > d.handover {
					continue
				}
			}
			// Restoring after every event would take seconds.
			if ev := r.draft(names[i], at, parts...); n%16 == 0 {
				r.save(ev)
			} else if result := r.offer(frameOf(ev)); result.Status != track.Saved {
				r.Fatal(result)
			}
		}
		last = at
	}
	r.finish()
}

// outcome says what became of the handover.
func (d duet) outcome(r *rig) string {
	got, at := "nothing", t0+(d.handover+d.clusterFast)*ms
	for _, v := range r.verdicts {
		switch {
		case v.Status == verdict.Violated && v.Proven:
			return "proven"
		case v.Status == verdict.Violated:
			return "possible"
		case v.From <= at && at < v.To:
			got = v.Status.String()
		}
	}
	return got
}

// largeDuet has so many members that its pairs have no predicates of their own.
const largeDuet = "epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, processes: [a, b, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t], when: a.ch == b.ch}\n"

func (d duet) play(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{"pair": clash, "wide": everyone, "large": largeDuet} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, source)
			if d.wideUntil != 0 {
				r = newRig(t, strings.Replace(source, "5ms", "25ms", 1))
				r.apply(source, d.wideUntil)
			}
			d.perform(r)
			if got := d.outcome(r); !slices.Contains(strings.Fields(d.want), got) {
				t.Fatalf("the handover is %s, want %s:\n%s", got, d.want, r.transcript())
			}
		})
	}
}
