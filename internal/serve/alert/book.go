package alert

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// ownEpisodes is how many subjects of a rule may have an episode each.
	ownEpisodes = 10
	// savedMembers bounds the uncleared subjects of a book that outlive a failover.
	savedMembers = 500
)

// subject is a predicate, or a process that is waited for.
type subject struct {
	Rule      string
	Processes []string
	// Wide says that the rule has one predicate, whose group may change.
	Wide bool
}

func (s subject) appendKey(b []byte) []byte {
	if b = varint.AppendBytes(b, s.Rule); !s.Wide {
		for _, name := range s.Processes {
			b = varint.AppendBytes(b, name)
		}
	}
	return b
}

type member struct {
	subject
	episode *episode
	active  bool
}

// book holds the open episodes of one kind.
type book struct {
	kind     Kind
	episodes []*episode
	members  map[string]*member
}

func newBook(kind Kind) *book { return &book{kind: kind, members: map[string]*member{}} }

// raise notes trouble with a subject, and returns its episode.
func (b *book) raise(key []byte, s subject, since int64, now time.Time) *episode {
	m := b.members[string(key)]
	if m == nil {
		m = b.join(s, b.episodeFor(s, since))
	}
	m.set(true)
	m.episode.lively = now
	return m.episode
}

func (b *book) join(s subject, e *episode) *member {
	m := &member{subject: s, episode: e}
	if s.Wide {
		m.Processes = nil
	}
	b.members[string(s.appendKey(nil))] = m
	e.members++
	e.Subjects = max(e.Subjects, e.members)
	return m
}

// episodeFor opens an episode, unless the rule has a storm to join. Its ID rests
// on the verdicts alone, so a new leader that reads them again finds the same.
func (b *book) episodeFor(s subject, since int64) *episode {
	open := 0
	for _, e := range b.episodes {
		if e.Rule != s.Rule {
			continue
		}
		if open++; e.Storm {
			return e
		}
	}
	id := sha256.Sum256(s.appendKey(fmt.Append(nil, b.kind, since)))
	e := &episode{Episode: Episode{
		ID: fmt.Sprintf("%x", id[:8]), Kind: b.kind, Rule: s.Rule, Since: api.Time(since), Storm: open >= ownEpisodes,
		Processes: s.Processes[:min(len(s.Processes), namesShown)],
	}}
	b.episodes = append(b.episodes, e)
	return e
}

func (m *member) set(active bool) {
	switch {
	case active && !m.active:
		m.episode.active++
	case !active && m.active:
		m.episode.active--
	}
	m.active = active
}

// clear notes that a subject is well again.
func (b *book) clear(key []byte) {
	if m := b.members[string(key)]; m != nil {
		m.set(false)
	}
}

// clearUnless clears every subject that keep rejects.
func (b *book) clearUnless(keep func(subject) bool) {
	for _, m := range b.members {
		m.set(m.active && keep(m.subject))
	}
}

// forget drops the episodes whose resolution has been delivered.
func (b *book) forget() {
	before := len(b.episodes)
	if b.episodes = slices.DeleteFunc(b.episodes, func(e *episode) bool { return e.Status == resolved }); len(b.episodes) < before {
		maps.DeleteFunc(b.members, func(_ string, m *member) bool { return m.episode.Status == resolved })
	}
}

// savedEpisode is an episode as the next leader finds it.
type savedEpisode struct {
	State           *episode
	Active, Cleared []subject `json:",omitempty"`
}

// save keeps every episode's own subject, but only some of a storm's.
func (b *book) save() []savedEpisode {
	saved, room := make([]savedEpisode, len(b.episodes)), savedMembers
	byEpisode := map[*episode]*savedEpisode{}
	for i, e := range b.episodes {
		saved[i].State, byEpisode[e] = e, &saved[i]
	}
	for _, m := range b.members {
		switch s := byEpisode[m.episode]; {
		case m.active && (room > 0 || len(s.Active) == 0):
			s.Active, room = append(s.Active, m.subject), room-1
		case !m.episode.Storm:
			s.Cleared = append(s.Cleared, m.subject)
		}
	}
	return saved
}

func (b *book) restore(saved savedEpisode, now time.Time) {
	e := saved.State
	e.lively, b.episodes = now, append(b.episodes, e)
	for _, s := range saved.Active {
		b.join(s, e).set(true)
	}
	for _, s := range saved.Cleared {
		b.join(s, e)
	}
}
