package outbox

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// rig is an outbox with one stream, a clock, and a log that the test drives.
type rig struct {
	*Outbox
	now          time.Duration
	leader, term uint64
	refusal      error
	lags         bool
	backlog      int64
	proposed     [][]byte
	// sent and saved count the stream's events, one to a frame.
	sent, saved uint64
	outcomes    map[uint64][]wire.Code
}

func newRig() *rig {
	return &rig{Outbox: New(1), leader: 1, term: 1, outcomes: map[uint64][]wire.Code{}}
}

func (r *rig) Leader() (id, term uint64) { return r.leader, r.term }

func (r *rig) Lags() bool     { return r.lags }
func (r *rig) Backlog() int64 { return r.backlog }

func (r *rig) Propose(data []byte) error {
	if r.refusal == nil {
		r.proposed = append(r.proposed, data)
	}
	return r.refusal
}

func (r *rig) Done(seq uint64, o wire.Outcome) { r.outcomes[seq] = append(r.outcomes[seq], o.Code) }

func (r *rig) add(size int, urgent bool) {
	r.sent++
	f := event.Frame{Stream: event.Stream{Process: "p"}, Seq: r.sent, Count: 1, Body: make([]byte, size)}
	r.Add(&f, 0, r, urgent, func() time.Duration { return r.now })
}

func (r *rig) step(elapsed time.Duration) {
	r.now += elapsed
	r.Step(r, r.now)
}

// apply judges the oldest proposal as a shard would.
func (r *rig) apply() {
	var d entry.Decoder
	_ = d.Open(r.proposed[0])
	r.proposed = r.proposed[1:]
	var outcomes []wire.Outcome
	for f, ok := d.Next().(*entry.Frame); ok; f, ok = d.Next().(*entry.Frame) {
		outcome := wire.Outcome{Code: wire.Skipped}
		if f.Seq <= r.saved+1 {
			r.saved, outcome = max(r.saved, f.Seq), wire.Outcome{Code: wire.Saved}
		}
		outcomes = append(outcomes, outcome)
	}
	r.Applied(d.ID, func(i int) wire.Outcome { return outcomes[i] }, r.now)
}

func (r *rig) want(t *testing.T, seq uint64, codes ...wire.Code) {
	t.Helper()
	if !slices.Equal(r.outcomes[seq], codes) {
		t.Fatalf("frame %d got %v, want %v", seq, r.outcomes[seq], codes)
	}
}

func TestLostAndReorderedProposalsRefuseNothing(t *testing.T) {
	for seed := range uint64(300) {
		r, random := newRig(), rand.New(rand.NewPCG(seed, 0))
		for range 600 {
			switch n, roll := len(r.proposed), random.IntN(100); {
			case roll < 25:
				r.add(10, false)
			case roll < 45:
				r.step(time.Millisecond)
			case roll < 46:
				r.term++
			case n == 0:
			case roll < 49:
				r.proposed = r.proposed[1:]
			case roll < 51:
				r.proposed[0], r.proposed[n-1] = r.proposed[n-1], r.proposed[0]
			default:
				r.apply()
			}
		}
		for r.Bytes() > 0 {
			for r.step(10 * time.Millisecond); len(r.proposed) > 0; {
				r.apply()
			}
		}
		for seq := range r.sent {
			r.want(t, seq+1, wire.Saved)
		}
	}
}

func TestANewLeaderGetsTheBatchesAtOnce(t *testing.T) {
	r := newRig()
	r.add(10, false)
	r.step(0)
	r.proposed, r.leader = nil, 0
	r.add(10, false)
	r.step(time.Millisecond)
	r.leader, r.term = 2, 2
	if r.step(0); len(r.proposed) != 2 {
		t.Fatalf("%d batches were proposed", len(r.proposed))
	}
}

func TestAReplicaThatLagsIsNotSentItsBacklogAgain(t *testing.T) {
	r := newRig()
	r.lags, r.backlog = true, Limit
	r.add(1, false)
	for r.now < laggingRetry {
		r.step(10 * time.Millisecond)
	}
	if len(r.proposed) != 1 {
		t.Fatalf("a batch was proposed %d times while it waited to be applied", len(r.proposed))
	}
	if r.step(10 * time.Millisecond); len(r.proposed) != 2 {
		t.Error("a batch that may be lost was not proposed again")
	}
}

func TestABatchThatTheLogHoldsIsNotProposedAgainWhileItsCommitIsSlow(t *testing.T) {
	r := newRig()
	r.add(100_000, false)
	r.step(0)
	r.backlog = int64(len(r.proposed[0]))
	for r.now < laggingRetry {
		r.step(10 * time.Millisecond)
	}
	if len(r.proposed) != 1 {
		t.Errorf("it was proposed %d times", len(r.proposed))
	}
}

func TestABatchThatIsCommittedIsNotProposedAgain(t *testing.T) {
	r := newRig()
	r.add(1, false)
	r.step(0)
	r.Committed(entry.ID{Origin: 1, Number: 1}, nil)
	r.step(time.Second)
	if len(r.proposed) != 1 {
		t.Errorf("it was proposed %d times while it waited to be applied", len(r.proposed))
	}
}

func TestALogThatIsSteadilySlowGetsEachBatchOnce(t *testing.T) {
	r := newRig()
	for _, takes := range []time.Duration{firstRetry * 3 / 4, firstRetry * 5 / 4, 2 * firstRetry, 2 * firstRetry} {
		r.add(1, false)
		r.step(0)
		r.step(takes)
		r.apply()
	}
	if r.Rewinds() > 0 {
		t.Errorf("batches went again %d times", r.Rewinds())
	}
}

func TestBatchesThatAreNotInTheLogGoAgainSoon(t *testing.T) {
	r := newRig()
	r.add(1, false)
	for r.now < 3*time.Second {
		r.step(10 * time.Millisecond)
	}
	r.proposed = nil
	if r.step(lostRetry + 10*time.Millisecond); len(r.proposed) != 1 {
		t.Error("a batch that has long been lost was not proposed again")
	}
}

type rationed struct{ *rig }

func (rationed) Rationed() {}

func TestAFullOutboxStillTakesRationedFrames(t *testing.T) {
	r := newRig()
	r.add(2*Limit, false)
	r.Add(&event.Frame{Seq: 2, Count: 1}, 0, rationed{r}, false, func() time.Duration { return 0 })
	r.want(t, 2)
}

func TestARealSkipIsRefused(t *testing.T) {
	r := newRig()
	r.sent++
	r.add(10, false)
	r.step(0)
	r.apply()
	r.want(t, 2, wire.Skipped)
}

func TestAFullOutboxAdmitsOnlyUrgentFramesAndThenNone(t *testing.T) {
	r := newRig()
	for r.Bytes() < Limit {
		r.add(100<<10, false)
	}
	r.want(t, r.sent)
	r.add(10, false)
	r.want(t, r.sent, wire.Overloaded)
	for r.Bytes() < 2*Limit {
		r.add(100<<10, true)
		r.want(t, r.sent)
	}
	r.add(10, true)
	r.want(t, r.sent, wire.Overloaded)
}

func TestWithoutALeaderFramesAreHeldAndThenRefused(t *testing.T) {
	r := newRig()
	r.leader = 0
	r.add(10, false)
	r.step(leaderWait)
	r.want(t, 1)
	r.step(time.Millisecond)
	r.add(10, false)
	r.want(t, 1, wire.Unavailable)
	r.want(t, 2, wire.Unavailable)
	if r.Bytes() != 0 {
		t.Errorf("%d bytes are still held", r.Bytes())
	}
}

func TestAFullDiskRefusesOnlyWhatCannotBeInTheLog(t *testing.T) {
	r := newRig()
	r.add(10, false)
	r.step(0)
	r.refusal = replica.ErrDisk
	r.add(10, false)
	r.step(0)
	r.want(t, 2, wire.Overloaded)
	r.step(answerWait + 1)
	r.want(t, 1, wire.Unavailable)
}

func TestOverloadKeepsTheQueueToAboutASecondOfWork(t *testing.T) {
	const frameBytes, framesPerSecond = 10 << 10, 100
	r := newRig()
	for range 20 * framesPerSecond {
		for range 3 {
			if r.add(frameBytes, false); len(r.outcomes[r.sent]) > 0 {
				r.sent--
				delete(r.outcomes, r.sent+1)
			}
			r.step(time.Second / framesPerSecond / 3)
		}
		r.apply()
	}
	if seconds := float64(r.Bytes()) / frameBytes / framesPerSecond; seconds > 1.2 || r.saved < 19*framesPerSecond {
		t.Errorf("%.1f s of work is queued, and %d frames are saved", seconds, r.saved)
	}
}
