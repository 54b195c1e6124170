package alert

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// stateVersion is the format of what a leader leaves for the next.
const stateVersion = 1

// tracker turns verdicts and waits into episodes. It does no I/O, and is told
// the time.
type tracker struct {
	config                       *Config
	violated, uncertain, waiting *book
	// doubtSince is when each predicate that is uncertain now became so.
	doubtSince map[string]int64
	rules      *rules.Set
	wide       map[string]bool
	sent       time.Time
	key        []byte
}

func newTracker(config *Config) *tracker {
	return &tracker{
		config: config, doubtSince: map[string]int64{},
		violated: newBook(Violated), uncertain: newBook(Uncertain), waiting: newBook(Waiting),
	}
}

func (t *tracker) books() []*book { return []*book{t.violated, t.uncertain, t.waiting} }

// observe takes the next verdict. It calls cursor only for one that it keeps.
func (t *tracker) observe(v *verdict.Verdict, cursor func() string, now time.Time) {
	rule, _, late := strings.Cut(v.Rule, "/via/")
	s := subject{rule, v.Processes, t.wide[rule]}
	t.key = s.appendKey(t.key[:0])
	switch {
	case v.Status == verdict.Violated && (v.Proven || !t.config.ProvenOnly):
		t.violated.raise(t.key, s, v.From, now).count(v.Proven, cursor)
	case v.Status == verdict.Clear:
		t.violated.clear(t.key)
	}
	switch {
	case late:
		// It is about a time that the predicate itself has left behind.
	case v.Status == verdict.Uncertain:
		t.doubt(v, s, cursor, now)
	case len(t.doubtSince)+len(t.uncertain.members) > 0:
		delete(t.doubtSince, string(t.key))
		t.uncertain.clear(t.key)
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

func (t *tracker) doubt(v *verdict.Verdict, s subject, cursor func() string, now time.Time) {
	since, ok := t.doubtSince[string(t.key)]
	if !ok {
		since, t.doubtSince[string(t.key)] = v.From, v.From
	}
	if time.Duration(v.To-since) >= t.config.UncertainFor {
		e := t.uncertain.raise(t.key, s, since, now)
		if reason := v.Reason.String(); e.Reason != reason && (!e.Storm || e.Cursor == "") {
			e.Reason, e.Cursor = reason, cursor()
		}
	}
}

// setWaits takes the processes that are waited for now.
func (t *tracker) setWaits(waits []api.Wait, now time.Time) {
	t.waiting.clearUnless(func(subject) bool { return false })
	for _, w := range waits {
		if s := (subject{Processes: []string{w.Process}}); time.Duration(w.For) >= t.config.WaitFor {
			t.waiting.raise(s.appendKey(nil), s, now.UnixNano()-int64(w.For), now)
		}
	}
}

// setRules clears the predicates that the rules no longer have, since those will
// get no clear verdict.
func (t *tracker) setRules(set *rules.Set) {
	if set == t.rules {
		return
	}
	t.rules, t.wide = set, map[string]bool{}
	for _, r := range set.Rules {
		t.wide[r.Name] = r.Over == rules.All
	}
	if len(t.violated.members)+len(t.uncertain.members) == 0 {
		return
	}
	edges := map[[2]string]bool{}
	for _, e := range set.Edges {
		edges[e] = true
	}
	exists := func(s subject) bool {
		i := slices.IndexFunc(set.Rules, func(r rules.Rule) bool { return r.Name == s.Rule })
		if i < 0 || s.Wide || t.wide[s.Rule] {
			return s.Wide && t.wide[s.Rule]
		}
		r, a, b := &set.Rules[i], s.Processes[0], s.Processes[len(s.Processes)-1]
		if r.Over == rules.Neighbours {
			return edges[[2]string{a, b}] || edges[[2]string{b, a}]
		}
		return r.Includes(a) && r.Includes(b)
	}
	t.violated.clearUnless(exists)
	t.uncertain.clearUnless(exists)
}

// due returns what to send now, if anything: the news, or, at each repeat, every
// open episode. After a delivery the caller must call delivered, before any
// other method.
func (t *tracker) due(now time.Time) (episodes []*episode) {
	repeat := now.Sub(t.sent) >= t.config.Repeat
	for _, b := range t.books() {
		for _, e := range b.episodes {
			if e.Status = firing; e.over(now, t.config.Hold) {
				e.Status = resolved
			}
			if repeat || e.urgent() || e.Status == resolved {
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
			e.lively = now
		}
		e.Announced, e.ToldProven = true, e.Proven > 0
	}
	for _, b := range t.books() {
		b.forget()
	}
}

// savedState is the episodes as they stood at a cursor.
type savedState struct {
	Version  int
	Cursor   string
	Episodes []savedEpisode
}

func (t *tracker) save(cursor string) ([]byte, error) {
	state := savedState{Version: stateVersion, Cursor: cursor}
	for _, b := range t.books() {
		state.Episodes = append(state.Episodes, b.save()...)
	}
	return json.Marshal(state)
}

// restore takes what save gave, or nothing, and returns the cursor to resume at.
func (t *tracker) restore(data []byte, now time.Time) (cursor string, err error) {
	state := savedState{Version: stateVersion}
	if len(data) > 0 {
		err = json.Unmarshal(data, &state)
	}
	if err != nil || state.Version != stateVersion {
		return "", fmt.Errorf("the saved alerts have format %d, and this program reads format %d", state.Version, stateVersion)
	}
	for _, b := range t.books() {
		for _, e := range state.Episodes {
			if e.State.Kind == b.kind {
				b.restore(e, now)
			}
		}
	}
	return state.Cursor, nil
}
