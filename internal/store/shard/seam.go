package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/fence"
)

const (
	seamVersion = serial.Seventh
	// Some predicates never pass a fence, since they have ended. It is taken down once it has stood
	// this long, if all that run have passed it.
	seamLasts = 10 * time.Minute
)

// seam is where a handover has joined two judges' verdicts.
type seam struct {
	fence *fence.Fence
	// index is the handover's entry, and at the log's time then.
	index uint64
	at    time.Duration
	// settledAt is when the fence last saw how far the judge had come.
	settledAt time.Duration
	// emit takes what the fence lets through.
	emit emitter
}

type (
	emitter      = func(*verdict.Verdict)
	groupEmitter = func(*verdict.GroupClear)
)

// before puts the seam's fence in the way of verdicts.
func (s *seam) before(emit emitter, emitGroup groupEmitter) (emitter, groupEmitter) {
	s.emit = emit
	via := fmt.Sprint("handover-", s.index)
	return func(v *verdict.Verdict) { s.fence.Pass(v, via, emit) }, func(g *verdict.GroupClear) { s.fence.PassGroup(g, emit, emitGroup) }
}

// routeVerdicts follows any change of the seams or of the rehearsal. Verdicts pass the oldest fence first.
func (m *Machine) routeVerdicts() {
	m.emit, m.emitGroup = m.verdicts.Append, m.verdicts.AppendGroup
	if r := m.rehearsal; r != nil {
		m.emit, m.emitGroup = r.found.Add, r.found.AddGroup
	}
	for _, s := range slices.Backward(m.seams) {
		m.emit, m.emitGroup = s.before(m.emit, m.emitGroup)
	}
}

// settleSeams looks at every predicate, and so only once a second.
func (m *Machine) settleSeams() {
	for _, s := range m.seams {
		s.fence.Pay(s.emit)
		if m.retention.now-s.settledAt < time.Second {
			continue
		}
		mayEnd := m.retention.now-s.at >= seamLasts && m.retention.now/time.Minute > s.settledAt/time.Minute
		if s.settledAt = m.retention.now; !mayEnd && !s.fence.Unsettled() {
			continue
		}
		frontiers, _ := m.judge.frontiers()
		s.fence.Settle(frontiers, m.decidedByRule(), s.emit)
		if mayEnd && !s.fence.Awaits(frontiers) {
			s.fence = m.newFence()
		}
	}
}

func (m *Machine) decidedByRule() earliest {
	decided := earliest{}
	if j := m.judge; j != nil {
		for _, r := range j.engine.Progress().Rules {
			decided.lower(r.Name, r.Decided)
		}
	}
	return decided
}

func (m *Machine) owns(rule string, processes []string) bool {
	return m.share.Owns == nil || m.share.Owns(rule, processes)
}

// oweGaps is for times that the new judge cannot go back to. Each is a gap of all the shard's predicates, under a name of its own.
func (m *Machine) oweGaps(f *fence.Fence, lost []event.Range) {
	for _, r := range lost {
		name := verdict.Predicate{Rule: verdict.LostRule(m.share.Shard, uint64(r.Lo)), Processes: []string{verdict.Anything}, Epsilon: m.Rules().Set.Epsilon}
		f.Owe(verdict.Verdict{
			Predicate: &name, Status: verdict.Uncertain, Reason: verdict.Gap, From: r.Lo, To: r.Hi, Ended: true,
			Message: "an upgrade may have left some of this time unjudged",
		})
	}
}

// dropSeams runs at every tick.
func (m *Machine) dropSeams() {
	if len(m.seams) == 0 {
		return
	}
	m.settleSeams()
	m.seams = slices.DeleteFunc(m.seams, func(s *seam) bool { return s.fence.Passed() })
	m.routeVerdicts()
}

func (m *Machine) newFence() *fence.Fence {
	var (
		version uint64
		forms   map[string]fence.Form
	)
	f := fence.New(func(rule string) fence.Form {
		if kept := m.Rules(); kept.Version != version {
			version, forms = kept.Version, formsOf(kept.Sets())
		}
		return forms[rule]
	})
	f.Owns = m.owns
	return f
}

// formsOf goes by the newest rule of each name.
func formsOf(sets []*rules.Set) map[string]fence.Form {
	forms := map[string]fence.Form{}
	for _, set := range sets {
		for _, rule := range set.Rules {
			form := fence.Pair
			if rule.Over == rules.All {
				form |= fence.Wide
			}
			if rule.For > 0 {
				form |= fence.Stretch
			}
			forms[rule.Name] = form
		}
	}
	return forms
}

func (m *Machine) visitSeams(c *serial.Codec) {
	serial.Slice(c, &m.seams, func(at **seam) {
		if c.Reading() {
			*at = &seam{fence: m.newFence()}
		}
		s := *at
		if serial.Ints(c, &s.index); !c.Since(serial.Seventh) {
			serial.Ints(c, new(uint64))
		}
		serial.Ints(c, &s.at)
		if c.Since(2) {
			serial.Ints(c, &s.settledAt)
		}
		s.fence.Visit(c)
	})
}

func (m *Machine) appendSeams(b []byte) []byte {
	c := serial.Writer(seamVersion, nil)
	m.visitSeams(c)
	return varint.AppendBytes(b, c.Bytes())
}

func (m *Machine) readSeams(r *varint.Reader) error {
	defer m.routeVerdicts()
	stored := r.Bytes()
	if len(stored) == 0 {
		return nil
	}
	c := serial.Reader(1, seamVersion, stored)
	m.visitSeams(c)
	return c.Close()
}
