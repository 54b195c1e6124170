package alert

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// pollEvery is the step of the loop. Polling costs less than waking for each
	// verdict, and gathers the start of a storm into one message.
	pollEvery = 200 * time.Millisecond
	// sendEvery is the least time between two messages, and so between retries.
	sendEvery = time.Second
	saveEvery = 10 * time.Second
	// The status is asked for a few times within Config.WaitFor and Config.Hold, but within these limits.
	minStatusEvery, maxStatusEvery = time.Second, 10 * time.Second
	// Its lists have listed entries, or mostListed if that cuts one short.
	listed, mostListed = 1000, 100_000
	clusterTimeout     = 5 * time.Second
	// A write waits for the judge's backlog, and one that fails ends the term.
	writeTimeout = 30 * time.Second
)

// courier serves one receiver.
type courier struct {
	*Alerter
	cluster Cluster
	to      *receiver
	batch   batch
	log     *slog.Logger
	// unsettled is what ended terms may have sent after a successor had taken over.
	unsettled []Episode
	// stalled is why the last term ended, until one has saved. refused is why the receiver lacks some episodes.
	stalled, refused error
}

// term is a courier's state while its node leads.
type term struct {
	*courier
	tracker  *tracker
	verdicts api.Subscription
	// version and turn are those of the saved state and of the turn, and heeded that of the last note.
	version, turn, heeded uint64
	heededAt              time.Time
	// unconfirmed is the last message, until it is known that this node still led when it arrived.
	unconfirmed []Episode

	nextSend, nextSave, nextPoll time.Time
}

func (c *courier) run(ctx context.Context) {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for last := ""; next(ctx, ticker); {
		c.leaveNote(ctx)
		if set, _ := c.cluster.Rules(); set == nil || !c.cluster.LeadsControl() {
			c.noteFailure(nil, nil)
			continue
		}
		err := c.lead(ctx, ticker)
		if err == nil || ctx.Err() != nil {
			continue
		}
		if c.noteFailure(err, c.refused); err.Error() != last {
			last = err.Error()
			c.log.Warn("alerting starts again from its saved state", "error", err)
		}
	}
}

// noteFailure tells the status and the gauge, which receivers on one host share.
func (c *courier) noteFailure(stalled, undelivered error) {
	c.stalled, c.refused = stalled, undelivered
	var failure *string
	if err := cmp.Or(stalled, undelivered); err != nil {
		failure = new(fmt.Sprintf("alerts to %s cannot go out: %v", c.to.name, err))
	}
	switch was, gauge := c.to.failure.Swap(failure), c.undelivered.WithLabelValues(c.to.name); {
	case failure != nil && was == nil:
		gauge.Inc()
	case failure == nil && was != nil:
		gauge.Dec()
	}
}

func next(ctx context.Context, ticker *time.Ticker) bool {
	select {
	case <-ctx.Done():
		return false
	case <-ticker.C:
		return true
	}
}

func (c *courier) lead(ctx context.Context, ticker *time.Ticker) error {
	t := &term{courier: c, tracker: newTracker(&c.config)}
	if err := t.resume(ctx); err != nil {
		return err
	}
	defer func() {
		t.close()
		c.unsettled = append(c.unsettled, t.unconfirmed...)
	}()
	for c.cluster.LeadsControl() {
		c.leaveNote(ctx)
		if err := t.step(ctx); err != nil || !next(ctx, ticker) {
			return err
		}
	}
	return nil
}

// resume picks up where the last leader left off.
func (t *term) resume(ctx context.Context) error {
	limited, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	if err := t.cluster.Sync(limited); err != nil {
		t.log.Debug("alerting resumes without hearing from every shard", "error", err)
	}
	_, t.turn = t.cluster.Get(t.to.turnKey())
	if err := t.takeTurn(ctx); err != nil {
		return err
	}
	saved, err := t.savedState(ctx)
	if err != nil {
		return err
	}
	return t.goOnFrom(saved)
}

func (t *term) goOnFrom(saved []byte) error {
	cursor, err := t.tracker.restore(saved, time.Now())
	if err != nil {
		return err
	}
	t.tracker.passOn = t.to.passOn
	t.tracker.resume(false)
	if t.verdicts, err = t.cluster.Subscribe(cursor, api.Filter{}.WithoutQuiet()); err != nil {
		t.verdicts, err = t.subscribeAgain(cursor, err)
	}
	return err
}

func (t *term) close() {
	t.verdicts.Close()
	for _, r := range t.tracker.sideReaders {
		r.close()
	}
}

// subscribeAgain goes on as near as it can to a cursor that has expired, or that is
// ahead of a shard that was restored. It returns any other failure.
func (t *term) subscribeAgain(cursor string, failure error) (api.Subscription, error) {
	e, ok := errors.AsType[*api.Error](failure)
	if !ok || e.Code != api.CodeExpired && e.Code != api.CodeConflict {
		return nil, failure
	}
	if e.Code == api.CodeExpired {
		t.tracker.noteLoss(expiredUnread, "", time.Now().UnixNano(), time.Now())
	}
	t.tracker.resume(true)
	t.nextPoll = time.Time{}
	return t.cluster.SubscribeKept(cursor, t.tracker.trail, api.Filter{}.WithoutQuiet())
}

func (t *term) step(ctx context.Context) error {
	var status *api.Status
	if time.Now().After(t.nextPoll) {
		if status = t.status(ctx, listed); t.tracker.wantsMore(status) {
			status = t.status(ctx, mostListed)
		}
		t.nextPoll = time.Now().Add(min(max(min(t.config.WaitFor, t.config.Hold)/4, minStatusEvery), maxStatusEvery))
	}
	now := time.Now()
	inForce, _ := t.cluster.RulesInForce()
	newest, _ := t.cluster.Rules()
	t.tracker.setRules(now, inForce, newest)
	behind, err := t.read(now)
	if err != nil {
		again, err := t.subscribeAgain(t.verdicts.Cursor(), err)
		if err != nil {
			return err
		}
		t.verdicts.Close()
		t.verdicts, behind = again, true
	}
	if status != nil {
		t.tracker.poll(status, behind, now)
	}
	if !behind {
		t.heedNote(ctx, now)
	}
	sent, err := t.send(ctx, now)
	if err == nil && (sent || now.After(t.nextSave)) {
		t.nextSave = now.Add(saveEvery)
		return t.save(ctx)
	}
	return err
}

func (t *term) status(ctx context.Context, limit int) *api.Status {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	return new(t.cluster.Status(ctx, limit))
}

// read takes what is decided, but stops in time to send while far behind.
func (t *term) read(now time.Time) (more bool, err error) {
	cursor := t.verdicts.Cursor
	for more = true; more && err == nil && time.Since(now) < sendEvery; {
		// A read replaces what the subscription knew of earlier verdicts.
		t.tracker.trail = t.cluster.Trail(t.verdicts, t.tracker.trail)
		more, err = t.verdicts.Read(func(v *verdict.Verdict) { t.tracker.observe(v, cursor, now) })
		t.tracker.trail = t.cluster.Trail(t.verdicts, t.tracker.trail)
	}
	behindAside := t.readAside(now)
	return more || behindAside, err
}

// send reports whether it delivered a message. It fails only if the term is over.
func (t *term) send(ctx context.Context, now time.Time) (bool, error) {
	if now.Before(t.nextSend) || t.to.resting(now) || t.tracker.violated.growing(now) {
		return false, nil
	}
	all := t.tracker.due(now)
	due := t.batch.choose(all)
	if len(due) == 0 {
		return false, nil
	}
	for _, e := range due {
		// A stray is another leader's, and has its labels.
		if e.Status == firing && !e.Announced && !e.Labelled {
			e.Labels, e.Labelled = t.tracker.scope.rule(e.Rule).Labels, true
		}
	}
	// A successor must know of every episode that the receiver may, or it would never resolve it.
	write := t.takeTurn
	if slices.ContainsFunc(due, func(e *episode) bool { return !e.Announced && e.failed.IsZero() }) {
		write = t.save
	}
	if err := write(ctx); err != nil {
		return false, err
	}
	episodes := make([]Episode, len(due))
	for i, e := range due {
		episodes[i] = e.Episode
		episodes[i].URL = e.link(t.pageURL(t.cluster))
	}
	// Even one that fails may have arrived.
	t.unconfirmed = slices.Clone(episodes)
	for i, e := range due {
		episodes[i].Annotations = t.tracker.scope.rule(e.Rule).Annotations
	}
	err := t.deliver(ctx, t.to, episodes)
	t.nextSend = time.Now().Add(sendEvery)
	t.batch.adapt(due, err, now)
	switch {
	case err == nil:
		t.tracker.delivered(due, now)
	case t.refused == nil && ctx.Err() == nil:
		t.log.Warn("alerts cannot be delivered, and will be retried", "error", err)
	}
	if slices.ContainsFunc(all, (*episode).hasFailed) {
		t.noteFailure(nil, cmp.Or(err, t.refused))
	} else {
		t.noteFailure(nil, nil)
	}
	return err == nil, nil
}

// save also takes a turn. Under load each write waits long, so the two wait together.
func (t *term) save(ctx context.Context) error {
	state, err := t.tracker.save(t.verdicts.Cursor(), time.Now())
	if errors.Is(err, errOverBudget) {
		return t.takeTurn(ctx)
	} else if err != nil {
		return err
	}
	saved := make(chan error)
	go func() { saved <- t.put(ctx, t.to.key(), state, t.version) }()
	err = cmp.Or(t.takeTurn(ctx), <-saved)
	if t.version++; err == nil {
		t.noteFailure(nil, t.refused)
	}
	return err
}
