package alert

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"
)

// A leader that is paused does not know that it has been deposed, so it writes to the log
// before each message. It may still be paused between that and the message's arrival. It
// then finds out by its next write, and leaves a note for its successor, who has the last word.

var errDeposed = errors.New("this node no longer leads")

func (r *receiver) turnKey() string { return r.key() + "/turn" }
func (r *receiver) noteKey() string { return r.key() + "/note" }

func (c *courier) put(ctx context.Context, key string, value []byte, ifVersion uint64) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return c.cluster.Put(ctx, key, value, ifVersion)
}

// takeTurn fails if another leader has taken one since this term's last.
func (t *term) takeTurn(ctx context.Context) error {
	if err := t.put(ctx, t.to.turnKey(), []byte{1}, t.turn); err != nil {
		return err
	}
	if t.turn++; !t.cluster.LeadsControl() {
		return errDeposed
	}
	// No other leader can have spoken before those arrived.
	t.unconfirmed = nil
	return nil
}

// readNote ignores one that it cannot read, which the next write replaces.
func (c *courier) readNote() (sent []Episode, version uint64) {
	note, version := c.cluster.Get(c.to.noteKey())
	_ = json.Unmarshal(note, &sent)
	return sent, version
}

// leaveNote tells whoever leads of the last message of a term that has ended. It is tried until it succeeds.
func (c *courier) leaveNote(ctx context.Context) {
	if len(c.unsettled) == 0 {
		return
	}
	earlier, version := c.readNote()
	if note, err := encodeNote(slices.Concat(earlier, c.unsettled)); err == nil && c.put(ctx, c.to.noteKey(), note, version) == nil {
		c.unsettled = nil
	}
}

// heedNote corrects what a note tells of, and clears it once the corrections have been delivered.
func (t *term) heedNote(ctx context.Context, now time.Time) {
	switch sent, version := t.readNote(); {
	case len(sent) == 0:
	case version != t.heeded:
		t.heeded, t.heededAt = version, now
		t.tracker.correct(sent)
	case len(t.tracker.strays) == 0 && !slices.ContainsFunc(t.tracker.due(now), func(e *episode) bool { return e.told.Before(t.heededAt) }):
		_ = t.put(ctx, t.to.noteKey(), []byte("[]"), version) // It is tried again.
	}
}
