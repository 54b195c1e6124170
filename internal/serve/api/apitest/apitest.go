// Package apitest is a backend in memory, for tests of what stands in front of
// a node. Its verdicts and failures are whatever the test gives it.
package apitest

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const readBatch = 64

// State is what a Backend holds. A verdict's cursor is its index plus one.
type State struct {
	Verdicts []verdict.Verdict
	// Expired is how many of the oldest Verdicts can no longer be read.
	Expired int
	Events  []event.Event
	Status  api.Status
	Rules   *rules.Set
	Version uint64
	Nodes   []string
	// NotReady is the answer of Ready, and Refusal that of Save.
	NotReady, Refusal error
	Sluggish          bool
	// Read counts the verdicts that subscriptions have moved over, and Open the
	// subscriptions that are not closed.
	Read, Open int
}

// Backend implements api.Backend. The zero value is a ready, empty node.
type Backend struct {
	// History is nil: questions about the past are tested on real nodes.
	api.History

	mu      sync.Mutex
	state   State
	changed chan struct{}
}

var clock = refclock.New(refclock.Config{NeverPauses: true})

// Clock implements api.Backend. It is its own only reference.
func (*Backend) Clock() *refclock.Clock { return clock }

// Pace implements api.Backend.
func (*Backend) Pace(ctx context.Context) func() error { return ctx.Err }

// Nodes implements api.Backend.
func (b *Backend) Nodes() []string { return b.State().Nodes }

// Update changes the state, and wakes subscriptions.
func (b *Backend) Update(change func(*State)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change(&b.state)
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

// State returns a shallow copy of the state.
func (b *Backend) State() State {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.state
}

// Publish appends verdicts.
func (b *Backend) Publish(verdicts ...verdict.Verdict) {
	b.Update(func(s *State) { s.Verdicts = append(s.Verdicts, verdicts...) })
}

// Violation makes a violation between two processes.
func Violation(rule, a, b string, from int64, proven bool) verdict.Verdict {
	return verdict.Verdict{Predicate: &verdict.Predicate{Rule: rule, Processes: []string{a, b}}, Status: verdict.Violated, From: from, Proven: proven}
}

// Stranded implements api.Backend.
func (*Backend) Stranded() bool { return false }

// Sluggish implements api.Backend.
func (b *Backend) Sluggish() bool { return b.State().Sluggish }

// Ready implements api.Backend.
func (b *Backend) Ready() error { return b.State().NotReady }

// Sync implements api.Backend.
func (b *Backend) Sync(context.Context) error { return nil }

// SyncRules implements api.Backend.
func (b *Backend) SyncRules(context.Context) error { return nil }

// Status implements api.Backend.
func (b *Backend) Status(context.Context, int) api.Status { return b.State().Status }

// HeldUp implements api.Backend.
func (*Backend) HeldUp(event.Frame) {}

// Save implements api.Backend. It keeps every event, resent or not.
func (b *Backend) Save(_ context.Context, frames []event.Frame) (err error) {
	b.Update(func(s *State) {
		decoders := map[string]*event.Decoder{}
		for err = s.Refusal; err == nil && len(frames) > 0; frames = frames[1:] {
			if frames[0].Key {
				decoders[frames[0].Process] = new(event.Decoder)
			}
			d := decoders[frames[0].Process]
			for d.Open(&frames[0]); d.Next(); {
				s.Events = append(s.Events, d.Event().Clone())
			}
			err = d.Err()
		}
	})
	return err
}

// Positions implements api.Backend.
func (b *Backend) Positions(_ context.Context, processes []string, _ time.Duration) (positions []api.Position, current bool) {
	state := b.State()
	for _, process := range processes {
		for _, ev := range slices.Backward(state.Events) {
			if ev.Process == process {
				positions = append(positions, api.Position{Process: process, Incarnation: ev.Incarnation, NextSeq: ev.Seq + 1})
				break
			}
		}
	}
	return positions, state.NotReady == nil
}

// Events implements api.Backend.
func (b *Backend) Events(_ context.Context, q api.EventQuery, yield func(*event.Event) error) error {
	for _, ev := range b.State().Events {
		if ev.Process != q.Process {
			continue
		}
		if err := yield(&ev); err != nil {
			return err
		}
	}
	return nil
}

// Rules implements api.Backend.
func (b *Backend) Rules() (*rules.Set, api.RulesVersion) {
	s := b.State()
	if s.Rules == nil && s.Version > 0 {
		s.Rules = new(rules.Set)
	}
	return s.Rules, api.RulesVersion{Version: s.Version}
}

// RulesInForce implements api.Backend.
func (b *Backend) RulesInForce() (*rules.Set, api.RulesVersion) { return b.Rules() }

// RulesOf implements api.Backend. It keeps only the newest.
func (b *Backend) RulesOf(version uint64) (*rules.Set, api.RulesVersion, error) {
	set, newest := b.Rules()
	if version != newest.Version {
		return nil, newest, api.Errorf(api.CodeExpired, "version %d is not kept", version)
	}
	return set, newest, nil
}

// CheckRules takes any.
func (b *Backend) CheckRules(context.Context, *rules.Set, ...int) error { return nil }

// RuleNames implements api.Backend.
func (b *Backend) RuleNames(context.Context) (names []string, _ error) {
	for _, v := range b.State().Verdicts {
		names = append(names, v.Rule)
	}
	return names, nil
}

// PrepareRules has nothing to do.
func (b *Backend) PrepareRules(context.Context, *rules.Set) {}

// ApplyRules implements api.Backend.
func (b *Backend) ApplyRules(_ context.Context, set *rules.Set, from int64, ifVersion uint64, _ ...int) (api.RulesVersion, error) {
	if inForce := b.State().Version; ifVersion != 0 && ifVersion != inForce {
		return api.RulesVersion{}, api.Errorf(api.CodeConflict, "the rules are at version %d", inForce)
	}
	b.Update(func(s *State) { s.Rules, s.Version = set, s.Version+1 })
	return api.RulesVersion{Version: b.State().Version, From: api.Time(from)}, nil
}

// ApplyBeforePending implements api.Backend. Nothing is ever pending here.
func (b *Backend) ApplyBeforePending(ctx context.Context, _, later *rules.Set, ifVersion uint64, _ ...int) (api.RulesVersion, error) {
	return b.ApplyRules(ctx, later, 0, ifVersion)
}

// ShardTimes implements api.Backend.
func (b *Backend) ShardTimes(context.Context, uint64) []api.ShardTime { return nil }

// Newest implements api.Backend. It finds at most one verdict.
func (b *Backend) Newest(_ context.Context, search api.Search) (found api.Found, _ error) {
	for _, v := range b.State().Verdicts {
		if search.Filter.Accepts(&v) && !slices.ContainsFunc(search.Among, func(name string) bool { return !slices.Contains(v.Processes, name) }) {
			found.Verdicts = []api.FoundVerdict{{Verdict: v}}
		}
	}
	return found, nil
}

// Subscribe implements api.Backend.
func (b *Backend) Subscribe(after string, filter api.Filter) (api.Subscription, error) {
	s := &subscription{backend: b, filter: filter, end: -1}
	var err error
	switch after, _ = api.CutWait(after); after {
	case "":
		s.next = b.State().Expired
	case api.Now:
		s.next = len(b.State().Verdicts)
	default:
		if s.next, err = strconv.Atoi(after); err != nil {
			return nil, api.Errorf(api.CodeBadInput, "%q is not a cursor", after)
		}
	}
	b.Update(func(s *State) { s.Open++ })
	return s, nil
}

type subscription struct {
	backend   *Backend
	filter    api.Filter
	next, end int
}

func (s *subscription) Read(emit func(*verdict.Verdict)) (bool, error) {
	state := s.backend.State()
	if s.next < state.Expired {
		return false, api.Errorf(api.CodeExpired, "the cursor has expired")
	}
	if s.end >= 0 {
		state.Verdicts = state.Verdicts[:s.end]
	}
	first := s.next
	for s.next < min(len(state.Verdicts), first+readBatch) {
		if s.next++; s.filter.Accepts(&state.Verdicts[s.next-1]) {
			emit(&state.Verdicts[s.next-1])
		}
	}
	s.backend.mu.Lock()
	defer s.backend.mu.Unlock()
	s.backend.state.Read += s.next - first
	return s.next < len(state.Verdicts), nil
}

func (s *subscription) Wait(ctx context.Context) error {
	b := s.backend
	b.mu.Lock()
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	changed, behind := b.changed, s.next < len(b.state.Verdicts)
	b.mu.Unlock()
	if !behind {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

func (s *subscription) BoundToSaved()  { s.Bound() }
func (s *subscription) Bound()         { s.end = len(s.backend.State().Verdicts) }
func (s *subscription) Cursor() string { return strconv.Itoa(s.next) }

func (s *subscription) AppendCursor(b []byte) []byte { return append(b, s.Cursor()...) }
func (*subscription) Placed() bool                   { return true }
func (*subscription) Apart() int                     { return 0 }
func (s *subscription) Close()                       { s.backend.Update(func(s *State) { s.Open-- }) }
