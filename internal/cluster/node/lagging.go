package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/node/lag"
	"github.com/skewmon/skewmon/internal/cluster/transport"
)

// A replica may fall behind in its judge, its disk or its link, and only the others can show it all three.
// Its readers are then served from another. If it falls further, its senders are turned away too:
// they would hold up their neighbours' predicates. See journal/measurements/worst-verdict-at-a-fault.md.
//
// Only the last of the three does that, though. Verdicts wait for the second anyway, and with all the senders the first would soon be the slower.
//
// One that is only slow gives the other two its lead, its senders and the calls that verdicts wait for. See journal/decisions/slow-machine.md.

const (
	// A replica trails if it has not released the verdicts that another had trailsAfter ago,
	// and is outpaced if it has not applied the entries that another had outpacedAfter ago.
	trailsAfter, outpacedAfter = 75 * time.Millisecond, 300 * time.Millisecond
	// A judge that lags by hopelessAfter is about to have frames refused, so its senders leave however the others do.
	hopelessAfter = time.Second
	// A busy replica asks the others how far they are every compareEvery. One with little
	// load asks only when in doubt, and every doubtEvery, as its link may be what is slow.
	compareEvery, doubtEvery = 40 * time.Millisecond, 150 * time.Millisecond
)

var progressCall = shardCall[none, progress]{"progress", outpacedAfter}

// progress is how far a replica is.
type progress struct {
	Applied, Saved uint64
	// Candidate says that it is a follower, and fit to lead.
	Candidate bool
	// Delay is nil from the fifth release.
	Delay *lag.Standing
}

func (h *held) progress(context.Context, none) (progress, error) {
	if !h.Ready() {
		return progress{}, errNotServing
	}
	delay := h.delay.Load()
	if h.last.Load() {
		// It has forgotten its mean, and the others must not take it for one that could stand in for them.
		delay = &lag.Standing{Slow: true}
	}
	return progress{h.Replica.Status().Applied, h.Saved(), h.keepsPace() && !h.Leads(), delay}, nil
}

// slow reports whether the shard does better with its other replicas alone.
func (h *held) slow() bool {
	own := h.delay.Load()
	return own != nil && own.Slow
}

// lagWatch is the state of watchLag.
type lagWatch struct {
	*held
	entries, verdicts lag.Gauge
	delays            lag.Delay
	// told has the newest answer of each peer that gave one when last asked.
	told map[*peer]*lag.Standing
	// worse has the peers which then said that they were not ready, slow, or behind this replica.
	worse map[*peer]bool
	// Each peer is asked by itself, so that a frozen one hides nothing. asked has those that have yet to answer.
	asked   map[*peer]bool
	askedAt time.Time
	answers chan peerProgress
	// candidate counts as fit to take over until candidateUntil.
	candidate      *peer
	candidateUntil time.Time
}

type peerProgress struct {
	from *peer
	progress
	unready bool
}

// watchLag keeps trails, outpaced and last up to date.
func (h *held) watchLag(ctx context.Context) {
	w := lagWatch{
		held: h, entries: lag.Gauge{Limit: outpacedAfter}, verdicts: lag.Gauge{Limit: trailsAfter},
		asked: map[*peer]bool{}, told: map[*peer]*lag.Standing{}, worse: map[*peer]bool{}, answers: make(chan peerProgress),
	}
	for checks := time.Tick(compareEvery); ; {
		select {
		case answer := <-w.answers:
			w.hear(answer, time.Now())
		case due := <-checks:
			now := time.Now()
			w.compare(now)
			w.weigh(now.Sub(due), now)
			if w.due() {
				w.ask(ctx)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (w *lagWatch) due() bool {
	busy := w.ownWish.Load() != 0 || w.slow()
	return busy || time.Since(w.askedAt) >= doubtEvery && (w.Replica.Lags() || !w.keepsPace())
}

func (w *lagWatch) ask(ctx context.Context) {
	w.askedAt = time.Now()
	for _, p := range w.n.replicasOf(w.shard) {
		if p == nil || w.asked[p] || !p.link.State().Lively {
			continue
		}
		w.asked[p] = true
		w.n.tasks.Go(func() {
			out, err := progressCall.askAt(ctx, w.n, p, addressed[none]{Shard: w.shard}) // No answer counts as no progress.
			select {
			case w.answers <- peerProgress{p, out.Reply, errors.As(err, new(transport.RemoteError))}:
			case <-ctx.Done():
			}
		})
	}
}

func (w *lagWatch) hear(answer peerProgress, now time.Time) {
	delete(w.asked, answer.from)
	w.told[answer.from] = answer.Delay
	w.worse[answer.from] = answer.unready || answer.Delay != nil && (answer.Delay.Slow || answer.Applied < w.Replica.Status().Applied)
	life := 2*outpacedAfter + w.roundTrip()
	w.entries.Hear(answer.Applied, now, life)
	w.verdicts.Hear(answer.Saved, now, life)
	if answer.Candidate {
		w.candidate, w.candidateUntil = answer.from, now.Add(life)
	} else if answer.from == w.candidate {
		w.candidateUntil = now
	}
}

func (w *lagWatch) compare(now time.Time) {
	outpaced := w.entries.Behind(w.Replica.Status().Applied, now)
	if outpaced {
		w.outpacedAt.Store(socktime.Now())
	}
	w.outpaced.Store(outpaced)
	w.last.Store(outpaced && (w.JudgeLag() > hopelessAfter || !w.anotherIsWorse()))
	trails := w.verdicts.Behind(w.Saved(), now)
	w.trails.Store(trails)
	w.late.SetTrailing(trails)
	// A head start that nobody takes only lengthens an election.
	w.Replica.SetReluctant(outpaced || !w.keepsPace() && now.Before(w.candidateUntil))
}

func (w *lagWatch) anotherIsWorse() bool {
	v := w.n.view.Load()
	return slices.ContainsFunc(w.seats(v).Holders, func(id uint64) bool {
		return w.worse[v.peers[id]] && v.peers[id].link.State().Lively
	})
}

// weigh keeps slow up to date. Under a light load nobody is asked, and nobody is slow.
func (w *lagWatch) weigh(overslept time.Duration, now time.Time) {
	if down := !w.Ready() || overslept > outpacedAfter; down || w.outpaced.Load() {
		w.delays.Excuse(down, now)
	}
	if now.Sub(w.askedAt) > outpacedAfter {
		clear(w.told)
	}
	was := w.slow()
	w.delays.Worked(lag.Work{Entries: w.Replica.Status().Applied, Busy: w.Replica.Busy(), At: now, Queued: w.JudgeLag(), Backlog: w.late.Crowded(socktime.Now())})
	// A machine that stands still for a moment sees no other get ahead, but its timers are late.
	w.delays.Look(max(overslept, w.entries.Late(now)), w.others(), now)
	w.delay.Store(new(w.delays.Standing))
	if w.slow() && !was {
		w.log.Info("this replica is slower than the others, and leaves them what it can", "late_by", w.delays.Mean.Round(time.Millisecond))
		// A session of copies would stay with the replica that has its frames.
		w.exporter.Reset()
	}
}

// others returns the standings of the shard's other holders, or nothing unless all have given theirs.
func (w *lagWatch) others() (standings []lag.Standing) {
	v := w.n.view.Load()
	for _, id := range w.seats(v).Holders {
		switch p := v.peers[id]; {
		case id == w.id:
		case w.told[p] == nil || !p.link.State().Lively:
			return nil
		default:
			standings = append(standings, *w.told[p])
		}
	}
	return standings
}
