package rules

import (
	"sync"

	"github.com/skewmon/skewmon/internal/model/event"
)

// NewSharedMatcher is like NewMatcher, but the result is safe for concurrent use.
func (r *Rule) NewSharedMatcher() Matcher { return r.NewSharedMatcherAs(RoleA | RoleB) }

// NewSharedMatcherAs returns one whose classes are those of a process with the given role.
func (r *Rule) NewSharedMatcherAs(role Role) Matcher {
	newMatcher := r.matcherMakerAs(role)
	return &shared{sync.Pool{New: func() any { return newMatcher() }}}
}

// shared lends a matcher to each call.
type shared struct{ idle sync.Pool }

func (s *shared) borrow() Matcher {
	m, _ := s.idle.Get().(Matcher)
	return m
}

func (s *shared) Class(state event.State) Class {
	m := s.borrow()
	defer s.idle.Put(m)
	return m.Class(state)
}

func (s *shared) Reach() Class {
	m := s.borrow()
	defer s.idle.Put(m)
	return m.Reach()
}

func (s *shared) Pair(a, b event.State) (bool, error) {
	m := s.borrow()
	defer s.idle.Put(m)
	return m.Pair(a, b)
}

func (s *shared) One(p event.State) (bool, error) {
	m := s.borrow()
	defer s.idle.Put(m)
	return m.One(p)
}

func (s *shared) Cost() int {
	m := s.borrow()
	defer s.idle.Put(m)
	return m.Cost()
}

func (s *shared) Evaluate(a, b event.State) (holds bool, cost int, err error) {
	m := s.borrow()
	defer s.idle.Put(m)
	return m.Evaluate(a, b)
}

func (s *shared) EvaluateOn(link Link, first, second event.State) (holds bool, cost int, err error) {
	m := s.borrow()
	defer s.idle.Put(m)
	return m.EvaluateOn(link, first, second)
}
