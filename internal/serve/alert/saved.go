package alert

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// These keep storms and large groups from using up stateBudget.
const (
	// savedMembers is how many of a book's subjects are saved before those of storms get only
	// a fingerprint, and savedPrints how many get that.
	savedMembers, savedPrints = 500, 1 << 15
	// Past savedNameBytes, a large group is saved only as its key.
	savedNameBytes = 1 << 20
)

// savedEpisode is an episode as the next leader finds it.
type savedEpisode struct {
	State           *episode
	Active, Cleared []savedSubject `json:",omitempty"`
	// Others are the fingerprints of more active subjects, and Whole says that none is left out.
	Others []byte `json:",omitempty"`
	Whole  bool   `json:",omitempty"`
	// Presumed are the violationPrints of those that it has counted without their verdicts.
	Presumed []byte `json:",omitempty"`
	// Idle is how long it had had no news.
	Idle time.Duration `json:",omitempty"`
}

type savedSubject struct {
	subject
	// Key, if set, stands for the processes.
	Key []byte `json:",omitempty"`
}

func (s savedSubject) key() []byte {
	if s.Key != nil {
		return s.Key
	}
	return s.appendKey(nil)
}

func fingerprint(key []byte) uint32 { return crc32.ChecksumIEEE(key) }

// save keeps every episode's own subject, but only some of a storm's.
func (b *book) save(now time.Time) []savedEpisode {
	saved, room, prints, nameBytes := make([]savedEpisode, len(b.episodes)), savedMembers, 0, 0
	byEpisode := map[*episode]*savedEpisode{}
	for i, e := range b.episodes {
		state := *e
		state.Summary = "" // Each message makes it anew.
		saved[i], byEpisode[e] = savedEpisode{State: &state, Idle: now.Sub(e.lively), Whole: !e.partial}, &saved[i]
	}
	named := func(key string, m *member) savedSubject {
		for i := 0; i < len(m.Processes) && nameBytes <= savedNameBytes; i++ {
			nameBytes += len(m.Processes[i]) + len(`"",`)
		}
		if m.nameless || len(m.Processes) > namesShown && nameBytes > savedNameBytes {
			return savedSubject{subject{Rule: m.Rule}, []byte(key)}
		}
		return savedSubject{subject: m.subject}
	}
	addPrint := func(s *savedEpisode, sum uint32) {
		if prints++; prints > savedPrints {
			s.Whole = false
		} else {
			s.Others = binary.LittleEndian.AppendUint32(s.Others, sum)
		}
	}
	for key, m := range b.members {
		switch s := byEpisode[m.episode]; {
		case (m.active || m.late) && (room > 0 || !m.episode.Storm || len(s.Active) == 0 && !m.gone):
			// Without its names, nothing would show that it is gone.
			if sub := named(key, m); sub.Key == nil || !m.gone {
				s.Active, room = append(s.Active, sub), room-1
			}
		case !m.episode.Storm:
			s.Cleared = append(s.Cleared, named(key, m))
		case m.holds(), m.polled && !m.gone:
			addPrint(s, fingerprint([]byte(key)))
		}
	}
	for sum, e := range b.others {
		addPrint(byEpisode[e], sum)
	}
	room = savedPrints
	for sum, e := range b.presumed {
		if room--; room >= 0 {
			byEpisode[e].Presumed = binary.LittleEndian.AppendUint32(byEpisode[e].Presumed, sum)
		}
	}
	return saved
}

func (b *book) restore(saved savedEpisode, now time.Time) {
	e := saved.State
	e.lively, e.heard, b.episodes = now.Add(-saved.Idle), now, append(b.episodes, e)
	all := slices.Concat(saved.Active, saved.Cleared)
	// Earlier releases saved an `all` rule as one subject, with no processes.
	e.Wide = e.Wide || !b.unlikely && slices.ContainsFunc(all, func(s savedSubject) bool { return len(s.Processes) == 0 })
	for i, s := range all {
		m := b.join(s.key(), s.subject, e)
		if m.nameless = s.Key != nil; i < len(saved.Active) {
			m.set(true, m.gone)
			m.raised = now
		}
	}
	for rest := saved.Others; len(rest) >= crc32.Size; rest = rest[crc32.Size:] {
		if sum := binary.LittleEndian.Uint32(rest); b.others[sum] == nil {
			b.others[sum] = e
			e.active++
		}
	}
	for rest := saved.Presumed; len(rest) >= crc32.Size; rest = rest[crc32.Size:] {
		b.presumed[binary.LittleEndian.Uint32(rest)] = e
	}
	if e.whole = saved.Whole; e.Undecided {
		b.setUndecided(e)
	}
}

// takeOther drops a subject's fingerprint, and returns the storm that it held open, if any.
func (b *book) takeOther(key []byte) *episode {
	if len(b.others) == 0 {
		return nil
	}
	sum := fingerprint(key)
	e := b.others[sum]
	if e != nil {
		delete(b.others, sum)
		e.active--
	}
	return e
}

// recall finds a subject, if the book has it, and gives it back the names that a failover has lost.
func (b *book) recall(key []byte, s subject, now time.Time) *member {
	m := b.members[string(key)]
	if m != nil {
		if m.nameless {
			m.subject, m.nameless = s, false
			m.set(m.active, !b.scope.has(s))
		}
	} else if e := b.takeOther(key); e != nil {
		m = b.join(key, s, e)
		m.set(true, m.gone)
		m.polled, m.raised = true, now
	}
	return m
}

// recallAll looks for those among some predicates. If the list is whole, the rest are over.
func (b *book) recallAll(predicates []api.PredicateStatus, whole bool, now time.Time) {
	for _, p := range predicates {
		s := subject{p.Rule, p.Processes}
		b.recall(s.appendKey(nil), s, now)
	}
	if whole {
		for _, e := range b.others {
			e.active, e.lively = e.active-1, now
		}
		clear(b.others)
	}
}
