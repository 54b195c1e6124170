package alert

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// stateVersion is the format of what a leader leaves for the next.
const stateVersion = 1

// tracker turns verdicts and waits into episodes. It does no I/O, and is told
// the time.
type tracker struct {
	config                                         *Config
	violated, unlikely, uncertain, waiting, losses *book
	// doubtSince is when each predicate that is uncertain now became so.
	doubtSince map[string]int64
	// memberDoubts has the latest unbroken doubt of each large group's member, on each shard.
	memberDoubts map[[2]string]stretch
	// endedInDoubt has, for each `all` rule, the last doubt that ended with its group.
	endedInDoubt map[string]stretch
	scope        scope
	// passOn is how long the receiver may take to pass an episode on.
	passOn time.Duration
	// resumed says that the episodes are yet to be checked against a whole status, inexact that
	// verdicts may not tell what becomes of them, and missed that some may have expired unread.
	resumed, inexact, missed bool
	// strays are resolutions of episodes that only a deposed leader, or a replaced URL, has open.
	strays []*episode
	// finals are the counts of the latest episodes of violations to have resolved.
	finals []final
	// sideReaders are left from a change of several URLs.
	sideReaders     []*sideReader
	sideReaderByKey map[string]*sideReader
	// trail is the Cluster's, up to the last verdict observed.
	trail           []uint32
	sent            time.Time
	key, summaryKey []byte
}

type stretch struct{ From, To int64 }

// final is what an episode had counted when it resolved.
type final struct {
	ID               string
	Proven, Possible uint64
	Subjects         int
}

// keptFinals bounds them, since they are saved.
const keptFinals = 500

func (e *Episode) final() final { return final{e.ID, e.Proven, e.Possible, e.Subjects} }

func newTracker(config *Config) *tracker {
	unlikely := newBook(Violated, config)
	unlikely.unlikely = true
	return &tracker{
		config: config, doubtSince: map[string]int64{}, endedInDoubt: map[string]stretch{}, memberDoubts: map[[2]string]stretch{}, unlikely: unlikely,
		violated: newBook(Violated, config), uncertain: newBook(Uncertain, config), waiting: newBook(Waiting, config), losses: newBook(Lost, config),
	}
}

func (t *tracker) books() []*book {
	return []*book{t.violated, t.unlikely, t.uncertain, t.waiting, t.losses}
}

// observe takes the next verdict. It calls cursor only for one that it keeps.
func (t *tracker) observe(v *verdict.Verdict, cursor func() string, now time.Time) {
	t.observeFrom(nil, v, cursor, now)
}

// observeFrom is observe, unless a side reader is given. That counts only for the violations of its own subjects.
func (t *tracker) observeFrom(side *sideReader, v *verdict.Verdict, cursor func() string, now time.Time) {
	rule, _, late := strings.Cut(v.Rule, "/via/")
	s := subject{rule, v.Processes}
	t.key = s.appendKey(t.key[:0])
	follows := t.sideReaderOf(rule, t.key) == side
	if side != nil && (!follows || v.Likelihood() == verdict.Unlikely) {
		return
	}
	if verdict.IsLost(v.Rule, v.Processes) {
		t.noteLoss(v.Reason.String(), cursor(), v.From, now)
		return
	}
	if !late && (v.Status != verdict.Uncertain || v.Ended) {
		// What the status has shown is over, or has a verdict from here on.
		delete(t.violated.sightings, string(t.key))
	}
	switch {
	case v.Status == verdict.Violated && !v.Proven && t.config.ProvenOnly:
		// A violation that pages nobody must not end a doubt, which would.
		return
	case v.Likelihood() == verdict.Unlikely:
		// By the estimate it never began, so there is no end to wait for.
		t.summaryKey = subject{Rule: rule}.appendKey(t.summaryKey[:0])
		t.unlikely.raise(t.summaryKey, s, v.From, false, now).episode.count(false, cursor)
		return
	case !follows:
	case v.Status == verdict.Violated:
		t.violated.violate(t.key, s, v, late, cursor, now)
	case late:
	case v.Ended && !past.Clears(v):
		t.violated.clear(t.key, true, now)
	case v.Status == verdict.Clear:
		t.violated.clear(t.key, false, now)
		t.violated.decide(rule, v.From, now)
	}
	if side != nil {
		return
	}
	// Between crossed changes the violation may go on, and no clock is at fault.
	doubts := v.Status == verdict.Uncertain && !v.Crosses()
	switch {
	case verdict.IsMember(v.Rule, v.Processes):
		// No clear span follows under a member's name.
		t.doubtSince[string(t.key)] = t.memberDoubtBegan(v)
		t.doubt(v, s, cursor, now)
		delete(t.doubtSince, string(t.key))
		t.uncertain.clear(t.key, true, now)
	case late:
		// It is about a time that the predicate itself has left behind.
	case doubts && !v.Ended:
		t.doubt(v, s, cursor, now)
	case doubts && t.scope.wide(s):
		t.endedInDoubt[rule] = stretch{t.doubt(v, s, cursor, now), v.To}
		fallthrough
	case len(t.doubtSince)+len(t.uncertain.members) > 0:
		delete(t.doubtSince, string(t.key))
		t.uncertain.clear(t.key, v.Ended, now)
	}
}

// violate takes the verdict of a violation.
func (b *book) violate(key []byte, s subject, v *verdict.Verdict, late bool, cursor func() string, now time.Time) {
	if e := b.takePresumed(key, cmp.Or(v.Since, v.From)); e != nil {
		// The clear span before it may have been taken for its end.
		m := b.recall(key, s, now)
		if m == nil {
			m = b.join(key, s, e)
		}
		m.set(true, m.gone)
		m.polled, m.late, m.raised, e.Cursor = late, false, now, cursor()
		return
	}
	m := b.raise(key, s, v.From, !late, now)
	// An extension counts only where the violation that it extends has not.
	if e := m.episode; !v.Extends() || e.Proven+e.Possible == 0 {
		e.count(v.Proven, cursor)
	}
	if m.episode.Wide {
		m.episode.Latest = max(m.episode.Latest, v.From)
	}
	if late && !m.active {
		// It lies in time that the predicate has left behind, so no clear span need follow. Yet it may go on.
		m.polled, m.late = true, true
	}
}

func (e *episode) count(proven bool, cursor func() string) {
	if e.Cursor == "" || proven && e.Proven == 0 {
		e.Cursor = cursor()
	}
	if proven {
		e.Proven++
	} else {
		e.Possible++
	}
}

// doubt returns when the doubt began. An `all` rule's goes on from one group to the next.
func (t *tracker) doubt(v *verdict.Verdict, s subject, cursor func() string, now time.Time) int64 {
	since, ok := t.doubtSince[string(t.key)]
	if !ok {
		since = t.doubtBegan(s, v.From)
		t.doubtSince[string(t.key)] = since
	}
	if time.Duration(v.To-since) >= t.config.UncertainFor && t.scope.has(s) {
		e := t.uncertain.raise(t.key, s, since, true, now).episode
		if reason := v.Reason.String(); e.Cursor == "" || e.Reason != reason && !e.Storm {
			e.Reason, e.Cursor = reason, cursor()
		}
	}
	return since
}

// keptMemberDoubts bounds them, since no verdict says that one is over.
const keptMemberDoubts = 1 << 16

// memberDoubtBegan joins a member's span to those that it touches. It looks back only as far as
// an alert needs, so that two episodes of one long doubt have different IDs.
func (t *tracker) memberDoubtBegan(v *verdict.Verdict) int64 {
	key, from := [2]string{v.Rule, v.Processes[0]}, v.From
	if before, ok := t.memberDoubts[key]; ok && from <= before.To {
		from = min(from, max(before.From, v.To-int64(t.config.UncertainFor)))
	}
	if len(t.memberDoubts) >= keptMemberDoubts {
		clear(t.memberDoubts)
	}
	t.memberDoubts[key] = stretch{from, v.To}
	return from
}

// doubtBegan dates a doubt that this leader has not seen before. An earlier one may have.
func (t *tracker) doubtBegan(s subject, from int64) int64 {
	if before, ended := t.endedInDoubt[s.Rule]; ended && before.From <= from && from <= before.To {
		return before.From
	}
	if m := t.uncertain.members[string(t.key)]; m != nil && m.active {
		return int64(m.episode.Since)
	}
	// Earlier releases saved an `all` rule as one subject, with no processes.
	if m := t.uncertain.members[string(subject{Rule: s.Rule}.appendKey(nil))]; m != nil {
		return int64(m.episode.Since)
	}
	return from
}

// setRules takes the rules in force, and any that are pending. A verdict may be of either.
func (t *tracker) setRules(now time.Time, sets ...*rules.Set) {
	if sets = slices.Compact(sets); t.scope.is(sets) {
		return
	}
	t.scope = nil
	for _, set := range sets {
		t.scope = append(t.scope, newVersion(set))
	}
	for _, b := range t.books() {
		b.setScope(t.scope, now)
	}
	maps.DeleteFunc(t.endedInDoubt, func(rule string, _ stretch) bool { return !t.scope.wide(subject{Rule: rule}) })
}

// correct undoes a message that a deposed leader may have sent after this one's.
func (t *tracker) correct(sent []Episode) {
	open := map[string]bool{}
	for _, b := range t.books() {
		for _, e := range b.episodes {
			// Alertmanager may have taken another episode's resolution for this one's.
			open[e.ID], e.owed = true, true
		}
	}
	for _, e := range sent {
		wrong := e.Status == firing
		for _, f := range t.finals {
			if f.ID == e.ID && f != e.final() {
				wrong, e.Proven, e.Possible, e.Subjects = true, f.Proven, f.Possible, f.Subjects
				e.Summary = e.summarise()
			}
		}
		if !open[e.ID] && wrong {
			e.Status = resolved
			t.strays = append(t.strays, &episode{Episode: e})
		}
	}
}

// hasOpened reports whether this tracker has come to the same episode as another.
func (t *tracker) hasOpened(stray *episode) bool {
	return slices.ContainsFunc(t.books(), func(b *book) bool {
		return slices.ContainsFunc(b.episodes, func(e *episode) bool { return e.ID == stray.ID })
	})
}

// due returns what to send now, if anything: the news, and, at each repeat, every
// open episode. The caller must tell delivered of those that it delivers, before it
// calls any other method.
func (t *tracker) due(now time.Time) []*episode {
	t.violated.presume(now)
	t.strays = slices.DeleteFunc(t.strays, t.hasOpened)
	episodes, repeat := slices.Clone(t.strays), now.Sub(t.sent) >= t.config.Repeat
	for _, b := range t.books() {
		for _, e := range b.episodes {
			e.Status, e.owed = firing, e.owed || repeat
			e.PassedOn = e.PassedOn || e.Announced && now.Sub(e.heard) >= t.passOn
			if e.over(now, t.config.Hold) {
				e.Status = resolved
			}
			if (e.owed || e.urgent() || e.Status == resolved) && !b.gathers(e, now) {
				e.Summary, episodes = e.summarise(), append(episodes, e)
			}
		}
	}
	return episodes
}

func (t *tracker) delivered(episodes []*episode, now time.Time) {
	if now.Sub(t.sent) >= t.config.Repeat {
		t.sent = now
	}
	for _, e := range episodes {
		if !e.Announced {
			e.lively, e.announced, e.heard = now, now, now
		}
		e.Announced, e.ToldProven = true, e.Proven > 0
		e.told, e.owed, e.closed = now, false, e.Status == resolved
		if e.closed && e.Kind == Violated {
			t.finals = append(t.finals, e.final())
		}
	}
	t.finals = t.finals[max(len(t.finals)-keptFinals, 0):]
	t.strays = slices.DeleteFunc(t.strays, func(e *episode) bool { return e.closed })
	for _, b := range t.books() {
		b.forget()
	}
}

// savedState is the episodes as they stood at a cursor.
type savedState struct {
	Version  int
	Cursor   string
	Episodes []savedEpisode
	// Exact says that the verdicts after the cursor will tell all that becomes of them.
	Exact bool
	// Complete says that no violation is missing from them, even if they are not Exact.
	Complete     bool               `json:",omitempty"`
	Finals       []final            `json:",omitempty"`
	Trail        []uint32           `json:",omitempty"`
	EndedInDoubt map[string]stretch `json:",omitempty"`
	Strays       []*episode         `json:",omitempty"`
	SideReaders  []*sideReader      `json:",omitempty"`
}

func (t *tracker) save(cursor string, now time.Time) ([]byte, error) {
	state := savedState{Version: stateVersion, Cursor: cursor, Finals: t.finals, Trail: t.trail, EndedInDoubt: t.endedInDoubt, Strays: t.strays}
	state.SideReaders = t.sideReaders
	state.Complete = !t.missed && len(t.violated.sightings) == 0
	state.Exact = state.Complete && !t.inexact && !t.violated.polls() && !t.uncertain.polls()
	for _, b := range t.books() {
		state.Episodes = append(state.Episodes, b.save(now)...)
	}
	return state.encode(t.scope)
}

// parseState takes what save gave, or nothing.
func parseState(data []byte) (state savedState, err error) {
	state = savedState{Version: stateVersion}
	if len(data) > 0 {
		err = json.Unmarshal(data, &state)
	}
	if err != nil || state.Version != stateVersion {
		return state, fmt.Errorf("the saved alerts have format %d, and this program reads format %d", state.Version, stateVersion)
	}
	return state, nil
}

// restore takes what save gave, or nothing, and returns the cursor to resume at.
func (t *tracker) restore(data []byte, now time.Time) (cursor string, err error) {
	state, err := parseState(data)
	if err != nil {
		return "", err
	}
	maps.Copy(t.endedInDoubt, state.EndedInDoubt)
	for _, b := range t.books() {
		for _, e := range state.Episodes {
			if e.State.Kind == b.kind && (e.State.Likely != nil) == b.unlikely {
				b.restore(e, now)
			}
		}
	}
	t.inexact, t.missed = !state.Exact, !state.Exact && !state.Complete
	t.finals, t.trail, t.strays = state.Finals, state.Trail, state.Strays
	t.setSideReaders(state.SideReaders)
	return state.Cursor, nil
}
