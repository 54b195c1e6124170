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
	// Beyond crowdedBook open episodes, a rule has only one of its own, since they are all saved in one entry of the log.
	crowdedBook = 3000
)

// subject is a predicate, a process that is waited for, or, with no processes, a whole rule.
type subject struct {
	Rule      string
	Processes []string
}

// appendKey ignores the order of the processes, which a change of rules may alter while the predicate goes on.
func (s subject) appendKey(b []byte) []byte {
	names := s.Processes
	if !slices.IsSorted(names) {
		names = append(make([]string, 0, 2), names...)
		slices.Sort(names)
	}
	b = varint.AppendBytes(b, s.Rule)
	from := len(b)
	for _, name := range names {
		b = varint.AppendBytes(b, name)
	}
	if len(names) > namesShown {
		// The key of a large group must be small enough to save.
		sum := sha256.Sum256(b[from:])
		return append(b[:from], sum[:]...)
	}
	return b
}

type member struct {
	subject
	episode *episode
	// active says that it has not cleared, and gone that the rules do not have it. Each
	// changes by itself, since verdicts and rules are learnt in either order.
	active, gone bool
	// polled says that verdicts may not tell whether it is active, so the status does.
	polled bool
	// late says that it had a late violation, and that the status has yet to show whether that may go on.
	late bool
	// nameless says that only its rule and its key have outlived a failover.
	nameless bool
	// raised is when it was last in trouble.
	raised time.Time
	// shards are those that were last known to wait for it. A failover forgets them.
	shards []int
}

// holds reports whether it keeps its episode open.
func (m *member) holds() bool { return m.active && !m.gone }

// book holds the open episodes of one kind.
//
// Trouble with a new subject always leads to an episode that the receiver has not
// heard of: its own, or a storm that is yet to be sent. Only the rate of those is limited.
type book struct {
	kind Kind
	// unlikely says that its violations are, and that each rule is one subject.
	unlikely bool
	config   *Config
	scope    scope
	episodes []*episode
	members  map[string]*member
	// others has the storms of the active subjects of which a failover has left only a fingerprint.
	others map[uint32]*episode
	// sightings wait for their verdicts. presumed has the episodes that have counted one without, by its violationPrint.
	sightings map[string]sighting
	presumed  map[uint32]*episode
	// undecided has the episodes that are, by their rules.
	undecided map[string]*episode
}

func newBook(kind Kind, config *Config) *book {
	return &book{
		kind: kind, config: config, members: map[string]*member{}, others: map[uint32]*episode{},
		sightings: map[string]sighting{}, presumed: map[uint32]*episode{}, undecided: map[string]*episode{},
	}
}

// raise notes trouble with a subject. Trouble that is not lasting keeps its episode open only for Config.Hold.
func (b *book) raise(key []byte, s subject, since int64, lasting bool, now time.Time) *member {
	m := b.recall(key, s, now)
	if m == nil || m.leftStorm(now, b.config.Hold) || m.episode.lingers(now, b.config.Hold) {
		m = b.join(key, s, b.episodeFor(key, s, since, now))
	}
	if lasting {
		m.set(true, m.gone)
		m.polled, m.late = false, false
	}
	m.raised, m.episode.lively = now, now
	return m
}

// leftStorm reports whether the subject's part in a storm is over, though others keep that open.
func (m *member) leftStorm(now time.Time, hold time.Duration) bool {
	return m.episode.Storm && m.episode.Announced && !m.holds() && now.Sub(m.raised) >= hold
}

func (b *book) join(key []byte, s subject, e *episode) *member {
	if b.unlikely {
		s.Processes = nil
	}
	m := &member{subject: s, episode: e, gone: !b.scope.has(s)}
	b.members[string(key)] = m
	if e.members++; !e.Wide || e.Subjects == 0 {
		e.Subjects = max(e.Subjects, e.members)
	}
	return m
}

// episodeFor opens an episode, unless the rule has opened too many lately and has a
// storm that is still gathering. Its ID rests on the verdicts alone, so a new leader
// that reads them again finds the same. The groups of an `all` rule share one episode.
func (b *book) episodeFor(key []byte, s subject, since int64, now time.Time) *episode {
	var gathering *episode
	own, lately, wide := 0, 0, b.scope.wide(s)
	for _, e := range b.episodes {
		switch {
		case e.Rule != s.Rule:
		case wide && e.Wide && !e.lingers(now, b.config.Hold):
			return e
		case !e.Storm && now.Sub(e.opened) < b.config.Repeat:
			own, lately = own+1, lately+1
		case !e.Storm:
			own++
		case !e.Announced:
			gathering = e
		}
	}
	storm := !wide && (lately >= ownEpisodes || own >= maxOwnEpisodes || own > 0 && len(b.episodes) >= crowdedBook)
	if storm && gathering != nil {
		return gathering
	}
	id := sha256.Sum256(append(fmt.Append(nil, b.kind, since), key...))
	e := &episode{opened: now, Wide: wide, Episode: Episode{
		ID: fmt.Sprintf("%x", id[:8]), Kind: b.kind, Rule: s.Rule, Since: api.Time(since), Storm: storm,
		Processes: s.Processes[:min(len(s.Processes), namesShown)], Among: b.kind == Violated && b.scope.counts(s.Rule),
	}}
	if b.unlikely {
		e.ID, e.Likely = fmt.Sprintf("%x", id[8:16]), new(false)
	}
	// It may have been inherited, without its subjects, from a receiver that had read further.
	b.episodes = append(slices.DeleteFunc(b.episodes, func(o *episode) bool { return o.ID == e.ID && o.members == 0 }), e)
	return e
}

// gathers reports whether a storm must wait, because its rule had one sent lately.
func (b *book) gathers(storm *episode, now time.Time) bool {
	return storm.Storm && !storm.Announced && slices.ContainsFunc(b.episodes, func(e *episode) bool {
		return e.Storm && e.Rule == storm.Rule && now.Sub(e.announced) < b.config.Repeat
	})
}

// growing reports whether a new storm has just had news. The judge may take several steps over
// one burst, and what came after the storm's first message would need a second storm.
func (b *book) growing(now time.Time) bool {
	return slices.ContainsFunc(b.episodes, func(e *episode) bool {
		return e.Storm && !e.Announced && now.Sub(e.lively) < 2*pollEvery && now.Sub(e.opened) < sendEvery
	})
}

// setScope lets go of the subjects that the rules no longer have. Their predicates may
// wait long for a process that has been switched off, and so say nothing more.
func (b *book) setScope(s scope, now time.Time) {
	b.scope = s
	for _, m := range b.members {
		gone := !s.has(m.subject)
		if gone {
			b.leaveUndecided(m, now)
		}
		m.set(m.active, gone)
	}
	for rule, e := range b.undecided {
		if !s.wide(subject{Rule: rule}) {
			b.decide(rule, e.Latest, now)
		}
	}
}

func (m *member) set(active, gone bool) {
	if m.holds() {
		m.episode.active--
	}
	if m.active, m.gone = active, gone; m.holds() {
		m.episode.active++
	}
}

// clear notes that a subject is well again, or has ended.
func (b *book) clear(key []byte, ended bool, now time.Time) {
	m := b.members[string(key)]
	if m == nil {
		if e := b.takeOther(key); e != nil {
			e.lively = now
		}
		return
	}
	if ended {
		b.leaveUndecided(m, now)
	}
	if b.kind == Violated && m.holds() {
		// The hold runs from the end of a violation, however long that was.
		m.raised, m.episode.lively = now, now
	}
	m.set(false, m.gone)
	if m.polled, m.late = false, false; m.episode.Wide {
		// Its groups may be many and large, and the episode is found without them.
		delete(b.members, string(key))
	}
}

// forget drops the episodes whose resolution has been delivered.
func (b *book) forget() {
	before := len(b.episodes)
	if b.episodes = slices.DeleteFunc(b.episodes, func(e *episode) bool { return e.closed }); len(b.episodes) < before {
		maps.DeleteFunc(b.members, func(_ string, m *member) bool { return m.episode.closed })
		maps.DeleteFunc(b.undecided, func(_ string, e *episode) bool { return e.closed })
		maps.DeleteFunc(b.presumed, func(_ uint32, e *episode) bool { return e.closed })
	}
}
