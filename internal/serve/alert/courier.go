package alert

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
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
	// Waits are asked for a few times within Config.WaitFor, but within these limits.
	minWaitsEvery, maxWaitsEvery = time.Second, 10 * time.Second
	waitsListed                  = 1000
	clusterTimeout               = 5 * time.Second
)

// courier serves one receiver.
type courier struct {
	*Alerter
	cluster Cluster
	to      receiver
	log     *slog.Logger
	// failing makes an outage of the receiver one line of the log.
	failing bool
}

// term is a courier's state while its node leads.
type term struct {
	*courier
	tracker  *tracker
	verdicts api.Subscription
	version  uint64

	nextSend, nextSave, nextWaits time.Time
}

func (c *courier) run(ctx context.Context) {
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for last := ""; next(ctx, ticker); {
		if set, _ := c.cluster.Rules(); set == nil || !c.cluster.LeadsControl() {
			c.setFailing(false)
			continue
		}
		if err := c.lead(ctx, ticker); err != nil && ctx.Err() == nil && err.Error() != last {
			last = err.Error()
			c.log.Warn("alerting starts again from its saved state", "error", err)
		}
	}
}

// setFailing adds to the gauge, which receivers on one host share.
func (c *courier) setFailing(failing bool) {
	switch gauge := c.undelivered.WithLabelValues(c.to.name); {
	case failing && !c.failing:
		gauge.Inc()
	case !failing && c.failing:
		gauge.Dec()
	}
	c.failing = failing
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
	defer t.verdicts.Close()
	for c.cluster.LeadsControl() {
		if err := t.step(ctx); err != nil || !next(ctx, ticker) {
			return err
		}
	}
	return nil
}

// resume picks up where the last leader left off. If that place has expired, the
// oldest verdict kept is the nearest.
func (t *term) resume(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	if err := t.cluster.Sync(ctx); err != nil {
		t.log.Debug("alerting resumes without hearing from every shard", "error", err)
	}
	var saved []byte
	saved, t.version = t.cluster.Get(t.to.key())
	cursor, err := t.tracker.restore(saved, time.Now())
	if err != nil {
		return err
	}
	t.verdicts, err = t.cluster.Subscribe(cursor, api.Filter{}.WithoutQuiet())
	if cursorLost(err) {
		t.tracker.lose()
		t.verdicts, err = t.cluster.Subscribe("", api.Filter{}.WithoutQuiet())
	}
	return err
}

// cursorLost reports whether the cursor has expired, or is ahead of a shard that was restored.
func cursorLost(err error) bool {
	e, ok := errors.AsType[*api.Error](err)
	return ok && (e.Code == api.CodeExpired || e.Code == api.CodeConflict)
}

func (t *term) step(ctx context.Context) error {
	now := time.Now()
	if set, version := t.cluster.Rules(); set != nil {
		t.tracker.setRules(set, int64(version.From) <= now.UnixNano())
	}
	if err := t.read(now); cursorLost(err) {
		// Saving no cursor makes the next term start at the oldest verdict.
		t.tracker.lose()
		return errors.Join(err, t.save(ctx, ""))
	} else if err != nil {
		return err
	}
	if now.After(t.nextWaits) {
		t.nextWaits = now.Add(min(max(t.config.WaitFor/4, minWaitsEvery), maxWaitsEvery))
		limited, cancel := context.WithTimeout(ctx, clusterTimeout)
		status := t.cluster.Status(limited, waitsListed)
		cancel()
		t.tracker.setWaits(status.Waiting, len(status.Stale) == 0, now)
	}
	if sent := t.send(ctx, now); sent || now.After(t.nextSave) {
		t.nextSave = now.Add(saveEvery)
		return t.save(ctx, t.verdicts.Cursor())
	}
	return nil
}

// read takes what is decided, but stops in time to send while far behind.
func (t *term) read(now time.Time) (err error) {
	cursor := t.verdicts.Cursor
	for more := true; more && err == nil && time.Since(now) < sendEvery; {
		more, err = t.verdicts.Read(func(v *verdict.Verdict) { t.tracker.observe(v, cursor, now) })
	}
	return err
}

// send reports whether it delivered a message.
func (t *term) send(ctx context.Context, now time.Time) bool {
	due := t.tracker.due(now)
	if len(due) == 0 || now.Before(t.nextSend) {
		return false
	}
	episodes := make([]Episode, len(due))
	for i, e := range due {
		episodes[i] = e.Episode
		episodes[i].URL = e.link(cmp.Or(t.config.PageURL, t.cluster.PageURL()))
	}
	err := t.to.send(ctx, episodes)
	t.nextSend = time.Now().Add(sendEvery)
	result := failed
	switch {
	case err == nil:
		result = delivered
		t.tracker.delivered(due, now)
	case !t.failing && ctx.Err() == nil:
		t.log.Warn("alerts cannot be delivered, and will be retried", "error", err)
	}
	t.setFailing(err != nil)
	t.messages.WithLabelValues(t.to.name, result).Inc()
	return err == nil
}

func (t *term) save(ctx context.Context, cursor string) error {
	state, err := t.tracker.save(cursor)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, clusterTimeout)
	defer cancel()
	t.version++
	return t.cluster.Put(ctx, t.to.key(), state, t.version-1)
}
