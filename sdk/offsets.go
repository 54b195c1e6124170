package sdk

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/model/event"
)

// OffsetSource bounds the wall clock minus true time at the moment of the call.
// A clock of which nothing is known has the widest range of Durations.
type OffsetSource func(ctx context.Context) (lo, hi time.Duration, err error)

const (
	readOffsetEvery   = time.Second
	readOffsetTimeout = 5 * time.Second
	// offsetExpires is the age at which a reading is void, since its source hangs and ignores its context.
	offsetExpires = int64(readOffsetEvery + readOffsetTimeout)
	// vouchFor is how long the offset in one event is made to hold.
	vouchFor = int64(250 * time.Millisecond)
	// wanderPerMillion is how fast a disciplined clock is taken to wander between readings.
	wanderPerMillion = 50
	// unbounded stands for no knowledge. It is about 36 years.
	unbounded = event.MaxTime / 4
)

// offsetReading held at some instant after at.
type offsetReading struct {
	event.Range
	at int64
}

// offsetReader reads a source in the background, so that Set never waits for it.
type offsetReader struct {
	newest atomic.Pointer[offsetReading]
	stop   context.CancelFunc
}

func readOffsets(source OffsetSource) (*offsetReader, error) {
	ctx, stop := context.WithCancel(context.Background())
	r := &offsetReader{stop: stop}
	if err := r.read(ctx, source); err != nil {
		stop()
		return nil, err
	}
	go func() {
		for sleep(ctx, readOffsetEvery) {
			// A failure shows as an unbounded offset, and so as uncertain verdicts.
			_ = r.read(ctx, source)
		}
	}()
	return r, nil
}

func (r *offsetReader) read(ctx context.Context, source OffsetSource) error {
	ctx, cancel := context.WithTimeout(ctx, readOffsetTimeout)
	defer cancel()
	at := socktime.Now()
	lo, hi, err := source(ctx)
	if err != nil || lo > hi {
		lo, hi = math.MinInt64, math.MaxInt64
	}
	r.newest.Store(&offsetReading{event.Range{Lo: clampOffset(int64(lo)), Hi: clampOffset(int64(hi))}, at})
	return err
}

func clampOffset(x int64) int64 { return min(max(x, -unbounded), unbounded) }

// voucher decides which of a process's events carry an offset. Each offset must
// hold until the next, so it allows for wander, and is renewed when that
// allowance runs out or the clock steps.
type voucher struct {
	// until is the monotonic time up to which the last offset holds.
	until int64
	// stepped is the size of the steps since the reading in use, the last at the instant steppedAt.
	stepped, steppedAt int64
}

func (v *voucher) vouch(ev *event.Event, mono int64, offsets *offsetReader) {
	if ev.HasOffset = ev.Seq == 1 || ev.Step != 0 || mono > v.until; !ev.HasOffset {
		return
	}
	reading, now := offsets.newest.Load(), socktime.Now()
	if reading.at > v.steppedAt {
		v.stepped = 0
	}
	if ev.Step != 0 {
		v.stepped, v.steppedAt = clampOffset(v.stepped+max(ev.Step, -ev.Step)), now
	}
	slack := v.stepped + leastStep + (now-reading.at+vouchFor)/(1e6/wanderPerMillion)
	ev.Offset, v.until = event.Range{Lo: clampOffset(reading.Lo - slack), Hi: clampOffset(reading.Hi + slack)}, mono+vouchFor
	if now-reading.at > offsetExpires {
		ev.Offset = event.Range{Lo: -unbounded, Hi: unbounded}
	}
}
