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
	// ownEpisodes is how many subjects of a rule get an episode each within one
	// Config.Repeat, and maxOwnEpisodes how many such episodes it may have open.
	ownEpisodes, maxOwnEpisodes = 10, 100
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
	// active says that it has not cleared, and gone that the rules no longer have it.
	active, gone bool
	// raised is when it was last in trouble.
	raised time.Time
}

// book holds the open episodes of one kind.
//
// Trouble with a new subject always leads to an episode that the receiver has not
// heard of: its own, or a storm that is yet to be sent. Only the rate of those is limited.
type book struct {
	kind Kind
	// unlikely says that its violations are, and that each rule is one subject.
	unlikely bool
	config   *Config
	scope    *scope
	episodes []*episode
	members  map[string]*member
}

func newBook(kind Kind, config *Config) *book {
	return &book{kind: kind, config: config, members: map[string]*member{}}
}

// raise notes trouble with a subject, and returns its episode. Trouble that is not
// lasting keeps the episode open only for Config.Hold.
func (b *book) raise(key []byte, s subject, since int64, lasting bool, now time.Time) *episode {
	m := b.members[string(key)]
	if m == nil || m.leftStorm(now, b.config.Hold) {
		m = b.join(s, b.episodeFor(s, since, now))
	}
	m.set(m.active || lasting && !m.gone)
	m.raised, m.episode.lively = now, now
	return m.episode
}

// leftStorm reports whether the subject's part in a storm is over, though others keep that open.
func (m *member) leftStorm(now time.Time, hold time.Duration) bool {
	return m.episode.Storm && m.episode.Announced && !m.active && now.Sub(m.raised) >= hold
}

func (b *book) join(s subject, e *episode) *member {
	m := &member{subject: s, episode: e, gone: !b.scope.has(s)}
	if s.Wide {
		m.Processes = nil
	}
	b.members[string(s.appendKey(nil))] = m
	e.members++
	e.Subjects = max(e.Subjects, e.members)
	return m
}

// episodeFor opens an episode, unless the rule has opened too many lately and has a
// storm that is still gathering. Its ID rests on the verdicts alone, so a new leader
// that reads them again finds the same.
func (b *book) episodeFor(s subject, since int64, now time.Time) *episode {
	var gathering *episode
	own, lately := 0, 0
	for _, e := range b.episodes {
		switch {
		case e.Rule != s.Rule:
		case !e.Storm && now.Sub(e.opened) < b.config.Repeat:
			own, lately = own+1, lately+1
		case !e.Storm:
			own++
		case !e.Announced:
			gathering = e
		}
	}
	storm := lately >= ownEpisodes || own >= maxOwnEpisodes
	if storm && gathering != nil {
		return gathering
	}
	id := sha256.Sum256(s.appendKey(fmt.Append(nil, b.kind, since)))
	e := &episode{opened: now, Episode: Episode{
		ID: fmt.Sprintf("%x", id[:8]), Kind: b.kind, Rule: s.Rule, Since: api.Time(since), Storm: storm,
		Processes: s.Processes[:min(len(s.Processes), namesShown)],
	}}
	if b.unlikely {
		e.ID, e.Likely = fmt.Sprintf("%x", id[8:16]), new(false)
	}
	b.episodes = append(b.episodes, e)
	return e
}

// gathers reports whether a storm must wait, because its rule had one sent lately.
func (b *book) gathers(storm *episode, now time.Time) bool {
	return storm.Storm && !storm.Announced && slices.ContainsFunc(b.episodes, func(e *episode) bool {
		return e.Storm && e.Rule == storm.Rule && now.Sub(e.announced) < b.config.Repeat
	})
}

// setScope clears the subjects that the rules no longer have. Their predicates may
// wait long for a process that has been switched off, and so say nothing more.
func (b *book) setScope(s *scope) {
	b.scope = s
	for _, m := range b.members {
		m.gone = !s.has(m.subject)
		m.set(m.active && !m.gone)
	}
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

func (b *book) clearAll() {
	for _, m := range b.members {
		m.set(false)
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
		m := b.join(s, e)
		m.set(true)
		m.raised = now
	}
	for _, s := range saved.Cleared {
		b.join(s, e)
	}
}
