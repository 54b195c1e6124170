package sdk

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A sealed incarnation takes no more events, so the unsaved ones go on in the next, numbered from 1.
// Stamps that were given out keep the old numbers, under which nothing can be saved any more.

// chunk holds saved frames from a key frame on.
type chunk struct {
	frames []chunkFrame
	bodies []byte
	// changes says that one of its events begins or ends a state.
	changes bool
}

type chunkFrame struct{ count, size int32 }

// past holds what it takes to decode the unsaved frames, and to find the state in which they begin:
// the newest saved chunk, and the newest before it that changes the state.
type past struct{ earlier, newest chunk }

// add copies a frame that has been saved. Decoding waits for a seal, which is rare.
func (p *past) add(f *frame) {
	if f.key {
		if p.newest.changes {
			p.earlier, p.newest = p.newest, p.earlier
		}
		p.newest = chunk{frames: p.newest.frames[:0], bodies: p.newest.bodies[:0]}
	}
	c := &p.newest
	c.frames, c.bodies = append(c.frames, chunkFrame{int32(f.count), int32(len(f.body))}), append(c.bodies, f.body...)
	c.changes = c.changes || f.changes
}

// replay decodes a process's frames in order, and follows its state. It numbers the events by its own count.
type replay struct {
	event.Decoder
	stream event.Stream
	state  event.State
	known  bool
}

func (r *replay) next() bool {
	if !r.Next() {
		return false
	}
	if ev := &r.Head; ev.HasState || ev.Gap {
		r.state, r.known = ev.State, ev.HasState
	}
	return true
}

func (r *replay) open(f *frame) {
	r.Open(&event.Frame{Stream: r.stream, Seq: r.Head.Seq + 1, Count: f.count, Key: f.key, Body: f.body})
}

func (r *replay) skip(f *frame) {
	for r.open(f); r.next(); {
		continue
	}
}

func (r *replay) skipChunk(c *chunk) {
	bodies := c.bodies
	for i, f := range c.frames {
		r.skip(&frame{count: int(f.count), key: i == 0, body: bodies[:f.size]})
		bodies = bodies[f.size:]
	}
}

// resend moves the events from next on to a new incarnation. It reports false unless the buffer has a frame that begins there.
func (p *Process) resend(next uint64) bool {
	p.cutFrame()
	first := slices.IndexFunc(p.queue, func(f frame) bool { return f.seq == next })
	if first < 0 {
		return false
	}
	r := replay{stream: p.ev.Stream}
	r.skipChunk(&p.past.earlier)
	r.skipChunk(&p.past.newest)
	for i := range first {
		r.skip(&p.queue[i])
	}
	p.carryOver(&r, first, 0)
	return true
}

// resendAfter moves the events from some time after the first to a new incarnation, since the cluster can judge no earlier
// ones. It reports false if there are none.
func (p *Process) resendAfter(closed time.Duration) bool {
	if p.cutFrame(); closed <= 0 || p.saved > 0 {
		return false
	}
	// Readings less their steps follow the monotonic clock.
	var began, steps int64
	lost, r := false, replay{stream: p.ev.Stream}
	for i := range p.queue {
		r.open(&p.queue[i])
		for n := 0; r.next(); n++ {
			ev := r.Event()
			if steps += ev.Step; ev.Seq == 1 {
				began = ev.Time - steps
			}
			if ev.Time-steps-began >= int64(closed) {
				p.dropBefore(i, n, lost)
				return true
			}
			lost = lost || ev.Gap || len(ev.Received) > 0 || ev.HasState && (ev.Seq > 1 || !p.repeats)
		}
	}
	return false
}

// dropBefore goes on from an event of a queued frame. lost says that the earlier ones are more than heartbeats.
func (p *Process) dropBefore(first, skipped int, lost bool) {
	if lost {
		p.losses.lose(0)
	}
	r := replay{stream: p.ev.Stream}
	for i := range first {
		r.skip(&p.queue[i])
	}
	p.carryOver(&r, first, skipped)
}

// carryOver begins the next incarnation with the queue from a frame on, less some of its events. The replay has come to that frame.
func (p *Process) carryOver(r *replay, first, skipped int) {
	unsaved, capped := p.queue[first:], max(p.capped-first, 0)
	left := unsaved[0].seq + uint64(skipped) - 1
	p.beginIncarnation(p.ev.Incarnation + 1)
	p.queue, p.capped, p.oldest = unsaved, capped, unsaved[0].mono
	p.ev.Seq -= left
	p.stateSeq -= min(p.stateSeq, left)
	p.reportSeq -= min(p.reportSeq, left)
	p.losses.renumber(left)
	p.recode(r, skipped)
	p.schedule()
}

// recode numbers the queue from 1, but for its first few events. A body has no numbers, so only the frames before the next key frame are written again.
func (p *Process) recode(r *replay, skipped int) {
	var encoder event.Encoder
	rewrites, next := true, uint64(1)
	for i := range p.queue {
		f := &p.queue[i]
		f.seq, f.evidence.Acked = next, 0
		if rewrites = rewrites && (i == 0 || !f.key); rewrites || p.cfg.observe != nil {
			for r.open(f); skipped > 0; skipped-- {
				r.next()
			}
			for seq := f.seq; r.next(); seq++ {
				ev := r.Event()
				ev.Stream, ev.Seq = p.ev.Stream, seq
				if ev.Seq == 1 && r.known && !ev.Last {
					p.repeatState(&ev, r.state)
					f.changes = true
				}
				if rewrites {
					encoder.Add(&ev)
				}
				if p.cfg.observe != nil {
					p.cfg.observe(&ev)
				}
			}
		}
		if rewrites {
			cut := encoder.Cut(nil)
			f.key, f.count, f.body = cut.Key, cut.Count, cut.Body
		}
		next += uint64(f.count)
		p.buffered += len(f.body) + frameOverhead
	}
}

// repeatState has an incarnation's first event give the state that was in force.
func (p *Process) repeatState(ev *event.Event, state event.State) {
	p.repeats = !ev.HasState
	if ev.HasState, ev.State = true, state; p.stateSeq == 0 {
		p.stateSeq, p.stateTime = 1, ev.Time
	}
}
