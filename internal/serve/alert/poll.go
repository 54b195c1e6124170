package alert

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// Verdicts cannot tell everything. Waits have none, a predicate whose processes are all silent
// gets no more, and those that expire unread are lost. The status is polled for the rest.

// resume makes the next polls check the episodes that a leader has taken over.
func (t *tracker) resume(lost bool) {
	t.resumed, t.inexact, t.missed = true, t.inexact || lost, t.missed || lost
	for _, e := range t.violated.episodes {
		e.partial = e.Storm && !e.whole && e.members < e.Subjects
	}
}

// wantsMore reports whether a status with short lists leaves out something that poll needs.
func (t *tracker) wantsMore(status *api.Status) bool {
	violations := t.resumed || t.inexact || t.violated.polls() || len(t.violated.others)+len(t.violated.undecided) > 0
	return len(status.Waiting) >= listed || len(status.Uncertain) >= listed ||
		violations && max(len(status.Violated), len(status.LastViolated)) >= listed
}

// poll takes a status. Unless the reading of verdicts is behind, that is no newer than they are.
func (t *tracker) poll(status *api.Status, behind bool, now time.Time) {
	current, violated := len(status.Stale) == 0 && status.Rules.Version > 0, slices.Concat(status.Violated, status.LastViolated)
	t.setWaits(status.Waiting, status.Rules.Version > 0 && len(status.Waiting) < mostListed, now, status.Stale...)
	if behind {
		return
	}
	if t.inexact {
		t.violated.pollAll(now)
		t.uncertain.pollAll(now)
	}
	t.pollDeparted(status.Waiting)
	allViolated := current && len(violated) >= status.Counts.Violated+status.Counts.LastViolated
	allUncertain := current && len(status.Uncertain) >= status.Counts.Uncertain
	if t.resumed || len(t.violated.others)+len(t.uncertain.others) > 0 {
		t.violated.recallAll(slices.Concat(violated, status.Uncertain), allViolated && allUncertain, now)
		t.uncertain.recallAll(status.Uncertain, allUncertain, now)
	}
	if t.resumed {
		t.findViolations(violated, now)
		t.holdForDoubts(status.Uncertain, now)
	}
	t.findSilentDoubts(status.Uncertain, now)
	t.violated.poll(violated, allViolated && allUncertain, status.Uncertain, now)
	t.violated.pollUndecided(status, allViolated && allUncertain, now)
	t.uncertain.poll(status.Uncertain, allUncertain, nil, now)
	if allViolated {
		t.resumed, t.inexact, t.missed = false, false, false
		for _, e := range t.violated.episodes {
			e.partial = false
		}
	}
}

// setWaits takes the processes that are waited for now. Unless the list is whole,
// a process that it lacks may still be waited for. So may one that a stale shard was waiting for.
func (t *tracker) setWaits(waits []api.Wait, whole bool, now time.Time, stale ...int) {
	long := map[*member]bool{}
	isStale := func(shard int) bool { return slices.Contains(stale, shard) }
	for _, w := range waits {
		s := subject{Processes: []string{w.Process}}
		if time.Duration(w.For) >= t.config.WaitFor && t.scope.has(s) && !t.departed(w) {
			m := t.waiting.raise(s.appendKey(nil), s, now.UnixNano()-int64(w.For), true, now)
			unheard := slices.DeleteFunc(m.shards, func(shard int) bool { return !isStale(shard) || slices.Contains(w.Shards, shard) })
			long[m], m.shards = true, slices.Concat(unheard, w.Shards)
		}
	}
	for _, m := range t.waiting.members {
		hidden := len(stale) > 0 && len(m.shards) == 0 || slices.ContainsFunc(m.shards, isStale)
		if whole && !long[m] && !hidden {
			m.set(false, m.gone)
		}
	}
}

// departed reports whether the process has left its groups, and only an earlier version of the rules waits for it.
func (t *tracker) departed(w api.Wait) bool { return w.Ended && !t.scope.lists(w.Process) }

// pollDeparted leaves to the status the predicates of such processes, which get no verdict that ends them.
func (t *tracker) pollDeparted(waits []api.Wait) {
	left := map[string]bool{}
	for _, w := range waits {
		if t.departed(w) {
			left[w.Process] = true
		}
	}
	if len(left) == 0 {
		return
	}
	for _, b := range []*book{t.violated, t.uncertain} {
		for _, m := range b.members {
			m.polled = m.polled || m.active && slices.ContainsFunc(m.Processes, func(name string) bool { return left[name] })
		}
	}
}

// findViolations gives an episode to each violation that goes on and has none. A failover
// has forgotten it in a storm, or else its verdict has expired.
func (t *tracker) findViolations(violated []api.PredicateStatus, now time.Time) {
	b := t.violated
	for _, p := range violated {
		s, proven := subject{p.Rule, p.Processes}, p.Grade() == api.GradeProven
		key := s.appendKey(nil)
		if b.members[string(key)] != nil || !t.scope.has(s) || !proven && (t.config.ProvenOnly || p.Likely != nil && !*p.Likely) {
			continue
		}
		// An `all` rule's episode does not keep the groups that have cleared, nor did earlier releases name any.
		if i := slices.IndexFunc(b.episodes, func(e *episode) bool { return e.Rule == s.Rule && (e.partial || e.Wide && t.missed) }); i >= 0 {
			m := b.join(key, s, b.episodes[i])
			m.polled, m.raised = true, now
		} else if _, seen := b.sightings[string(key)]; t.missed && !seen {
			b.sightings[string(key)] = sighting{p, now}
		}
	}
}

// holdForDoubts keeps a storm that was not saved whole open for its rule's uncertain predicates. Any may be one that it forgot.
func (t *tracker) holdForDoubts(uncertain []api.PredicateStatus, now time.Time) {
	b, storms := t.violated, map[string]*episode{}
	for _, e := range b.episodes {
		if e.partial {
			storms[e.Rule] = e
		}
	}
	for _, p := range uncertain {
		s := subject{p.Rule, p.Processes}
		if e, key := storms[p.Rule], s.appendKey(nil); e != nil && b.members[string(key)] == nil {
			// It is not counted among the subjects.
			m := &member{subject: s, episode: e, polled: true, raised: now}
			m.set(true, !b.scope.has(s))
			b.members[string(key)] = m
		}
	}
}

// findSilentDoubts alerts on the predicates that have been uncertain since their processes fell silent.
func (t *tracker) findSilentDoubts(uncertain []api.PredicateStatus, now time.Time) {
	for _, p := range uncertain {
		s := subject{p.Rule, p.Processes}
		if p.SilentFor == 0 || time.Duration(p.SilentFor) < t.config.UncertainFor || !t.scope.has(s) {
			continue
		}
		key := s.appendKey(nil)
		if m := t.uncertain.members[string(key)]; m == nil || !m.active {
			m = t.uncertain.raise(key, s, now.UnixNano()-int64(p.SilentFor), true, now)
			m.polled, m.episode.Reason = true, p.Reason
		}
	}
}

// pollAll doubts what is known of every subject that has not just had a verdict.
func (b *book) pollAll(now time.Time) {
	for _, m := range b.members {
		m.polled = m.polled || m.raised.Before(now)
	}
}

func (b *book) polls() bool {
	for _, m := range b.members {
		if m.polled {
			return true
		}
	}
	return false
}

// poll makes active the polled subjects that are in trouble. If the lists are whole, it
// clears the others, unless they are undecided.
func (b *book) poll(troubled []api.PredicateStatus, whole bool, undecided []api.PredicateStatus, now time.Time) {
	if !b.polls() {
		return
	}
	inTrouble, inDoubt := keysOf(troubled), keysOf(undecided)
	for key, m := range b.members {
		switch {
		case !m.polled:
		case inTrouble[key], m.late && inDoubt[key]:
			m.set(true, m.gone)
			m.late = false
		case whole && m.late:
			b.clear([]byte(key), false, now)
		case whole && m.active && !inDoubt[key]:
			// The status may be a moment behind, which the next will show.
			b.leaveUndecided(m, now)
			m.set(false, m.gone)
			m.episode.lively = now
		}
	}
}

func keysOf(predicates []api.PredicateStatus) map[string]bool {
	keys := make(map[string]bool, len(predicates))
	for _, p := range predicates {
		keys[string(subject{p.Rule, p.Processes}.appendKey(nil))] = true
	}
	return keys
}
