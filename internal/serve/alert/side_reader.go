package alert

import (
	"errors"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// sideReader follows the violations of some subjects from a cursor of its own, until it meets the term's. Their episodes
// come from a predecessor that had read more or less than the one whose cursor the term goes on from.
type sideReader struct {
	Cursor string
	// Keys are those of subjects, or of a rule for all its groups.
	Keys [][]byte

	verdicts api.Subscription
}

// sideReaderOf returns nil if the term's own reader follows the violations of a subject, which has the key.
func (t *tracker) sideReaderOf(rule string, key []byte) *sideReader {
	if len(t.sideReaders) == 0 {
		return nil
	}
	if r := t.sideReaderByKey[string(key)]; r != nil {
		return r
	}
	return t.sideReaderByKey[string(subject{Rule: rule}.appendKey(nil))]
}

func (t *tracker) setSideReaders(readers []*sideReader) {
	t.sideReaders, t.sideReaderByKey = readers, map[string]*sideReader{}
	for _, r := range readers {
		for _, key := range r.Keys {
			t.sideReaderByKey[string(key)] = r
		}
	}
}

func (r *sideReader) close() {
	if r.verdicts != nil {
		r.verdicts.Close()
	}
}

// readAside gives each side reader a turn, and reports whether any has more to read.
func (t *term) readAside(now time.Time) (behind bool) {
	for _, r := range slices.Clone(t.tracker.sideReaders) {
		more, err := t.advance(r, now)
		refusal, refused := errors.AsType[*api.Error](err)
		lost := refused && (refusal.Code == api.CodeExpired || refusal.Code == api.CodeConflict)
		if lost {
			t.tracker.resume(true)
		}
		if lost || r.Cursor == t.verdicts.Cursor() {
			r.close()
			t.tracker.setSideReaders(slices.DeleteFunc(t.tracker.sideReaders, func(other *sideReader) bool { return other == r }))
		} else {
			behind = behind || more || err != nil
		}
	}
	return behind
}

func (t *term) advance(r *sideReader, now time.Time) (more bool, err error) {
	if r.verdicts == nil {
		verdicts, err := t.cluster.Subscribe(r.Cursor, api.Filter{}.WithoutQuiet())
		if err != nil {
			return false, err
		}
		r.verdicts = verdicts
	}
	began := time.Now()
	for more = true; more && err == nil && time.Since(began) < sendEvery; {
		more, err = r.verdicts.Read(func(v *verdict.Verdict) { t.tracker.observeFrom(r, v, r.verdicts.Cursor, now) })
	}
	r.Cursor = r.verdicts.Cursor()
	return more, err
}

// cursorOf returns how far a state has followed an episode's subjects, and the keys by which to follow them on.
func (s *savedState) cursorOf(e *savedEpisode) (cursor string, keys [][]byte) {
	if e.State.Wide {
		keys = append(keys, subject{Rule: e.State.Rule}.appendKey(nil))
	} else {
		for _, sub := range slices.Concat(e.Active, e.Cleared) {
			keys = append(keys, sub.key())
		}
	}
	for _, r := range s.SideReaders {
		if slices.ContainsFunc(r.Keys, among(keys)) {
			return r.Cursor, keys
		}
	}
	return s.Cursor, keys
}

func among(keys [][]byte) func([]byte) bool {
	return func(key []byte) bool {
		return slices.ContainsFunc(keys, func(other []byte) bool { return slices.Equal(key, other) })
	}
}

// followFrom has the state follow some subjects from a cursor.
func (s *savedState) followFrom(cursor string, keys [][]byte) {
	for _, r := range s.SideReaders {
		r.Keys = slices.DeleteFunc(r.Keys, among(keys))
	}
	if cursor == s.Cursor {
		return
	}
	i := slices.IndexFunc(s.SideReaders, func(r *sideReader) bool { return r.Cursor == cursor })
	if i < 0 {
		i, s.SideReaders = len(s.SideReaders), append(s.SideReaders, &sideReader{Cursor: cursor})
	}
	s.SideReaders[i].Keys = append(s.SideReaders[i].Keys, keys...)
}
