package alert

import (
	"encoding/json"
	"fmt"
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
	config                                 *Config
	violated, unlikely, uncertain, waiting *book
	// doubtSince is when each predicate that is uncertain now became so.
	doubtSince map[string]int64
	// rules are the newest, which scope follows once they apply.
	rules           *rules.Set
	scope           *scope
	wide            map[string]bool
	sent            time.Time
	key, summaryKey []byte
}

func newTracker(config *Config) *tracker {
	unlikely := newBook(Violated, config)
	unlikely.unlikely = true
	return &tracker{
		config: config, doubtSince: map[string]int64{}, unlikely: unlikely,
		violated: newBook(Violated, config), uncertain: newBook(Uncertain, config), waiting: newBook(Waiting, config),
	}
}

func (t *tracker) books() []*book { return []*book{t.violated, t.unlikely, t.uncertain, t.waiting} }

// observe takes the next verdict. It calls cursor only for one that it keeps.
func (t *tracker) observe(v *verdict.Verdict, cursor func() string, now time.Time) {
	rule, _, late := strings.Cut(v.Rule, "/via/")
	s := subject{rule, v.Processes, t.wide[rule]}
	t.key = s.appendKey(t.key[:0])
	switch {
	case v.Status == verdict.Violated && !v.Proven && t.config.ProvenOnly:
	case v.Likelihood() == verdict.Unlikely:
		// By the estimate it never began, so there is no end to wait for.
		summary := subject{rule, v.Processes, true}
		t.summaryKey = summary.appendKey(t.summaryKey[:0])
		t.unlikely.raise(t.summaryKey, summary, v.From, false, now).count(false, cursor)
	case v.Status == verdict.Violated:
		// A late violation lies in time that the predicate has left behind, so no clear span need follow.
		t.violated.raise(t.key, s, v.From, !late, now).count(v.Proven, cursor)
	case v.Status == verdict.Clear || v.Ended && !late:
		t.violated.clear(t.key)
	}
	switch {
	case late:
		// It is about a time that the predicate itself has left behind.
	case v.Status == verdict.Uncertain && !v.Ended:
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
	if time.Duration(v.To-since) >= t.config.UncertainFor && t.scope.has(s) {
		e := t.uncertain.raise(t.key, s, since, true, now)
		if reason := v.Reason.String(); e.Reason != reason && (!e.Storm || e.Cursor == "") {
			e.Reason, e.Cursor = reason, cursor()
		}
	}
}

// setWaits takes the processes that are waited for now. Unless the list is whole,
// a process that it lacks may still be waited for.
func (t *tracker) setWaits(waits []api.Wait, whole bool, now time.Time) {
	if whole {
		t.waiting.clearAll()
	}
	for _, w := range waits {
		s := subject{Processes: []string{w.Process}}
		if time.Duration(w.For) >= t.config.WaitFor && t.scope.has(s) {
			t.waiting.raise(s.appendKey(nil), s, now.UnixNano()-int64(w.For), true, now)
		}
	}
}

// setRules takes the newest rules, and whether they apply yet.
func (t *tracker) setRules(set *rules.Set, apply bool) {
	if set != t.rules {
		t.rules, t.wide = set, map[string]bool{}
		for _, r := range set.Rules {
			t.wide[r.Name] = r.Over == rules.All
		}
	}
	if apply && (t.scope == nil || t.scope.set != set) {
		t.scope = newScope(set)
		for _, b := range t.books() {
			b.setScope(t.scope)
		}
	}
}

// lose notes that verdicts expired unread. Those may have ended any episode, and
// the verdicts that are kept will show which still hold.
func (t *tracker) lose() {
	for _, b := range t.books() {
		b.clearAll()
	}
}

// due returns what to send now, if anything: the news, or, at each repeat, every
// open episode. After a delivery the caller must call delivered, before any
// other method.
func (t *tracker) due(now time.Time) (episodes []*episode) {
	repeat := now.Sub(t.sent) >= t.config.Repeat
	for _, b := range t.books() {
		for _, e := range b.episodes {
			e.Status = firing
			if e.over(now, t.config.Hold) {
				e.Status = resolved
			}
			if (repeat || e.urgent() || e.Status == resolved) && !b.gathers(e, now) {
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
			e.lively, e.announced = now, now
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
			if e.State.Kind == b.kind && (e.State.Likely != nil) == b.unlikely {
				b.restore(e, now)
			}
		}
	}
	return state.Cursor, nil
}
