package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// plainSender posts events of the present time.
type plainSender struct {
	process                   string
	incarnation, seq, channel int
}

func (s *plainSender) next() string {
	s.seq++
	return fmt.Sprintf(`{"process":%q,"incarnation":%d,"seq":%d,"time":%d,"state":{"channel":%d}}`+"\n", s.process, s.incarnation, s.seq, time.Now().UnixNano(), s.channel)
}

func (m *member) mustRefuse(lines string) {
	m.t.Helper()
	if m.settle(m.sending(lines)) == nil {
		m.t.Fatalf("%s was saved", lines)
	}
}

// takeOver has a second holder of the name a send beside b, until the verdicts have passed its first second.
// It returns a function that sends more, and gives the verdicts so far.
func takeOver(m *member, incarnation int) (goOn func() []verdict.Verdict) {
	a, b, began := plainSender{"a", incarnation, 0, 2}, plainSender{"b", 1, 0, 7}, time.Now()
	goOn = func() []verdict.Verdict {
		m.send(a.next() + b.next())
		all, _ := m.verdicts(client.Query{Status: "all"})
		return all
	}
	await.Until(m.t, "verdicts", func() bool {
		return slices.ContainsFunc(goOn(), func(v verdict.Verdict) bool { return v.To > began.Add(time.Second).UnixNano() })
	})
	return goOn
}

func TestOneRefusedEventOfThePresentShowsASecondHolder(t *testing.T) {
	t.Parallel()
	for name, incarnation := range map[string]int{"an older incarnation": 2, "the same incarnation": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, old := startAll(plan(t, 1, 1, oneEdge))[0], plainSender{"a", 1, 0, 7}
			if incarnation > old.incarnation {
				m.send(old.next())
			}
			// This is what a process that has died leaves on its way, or a wrong file holds.
			stale := old.next()
			goOn := takeOver(m, incarnation)
			m.mustRefuse(stale)
			if strings.Contains(m.log.String(), "two live processes") {
				t.Error("an event from before the takeover was taken for a sign of life")
			}
			m.mustRefuse(old.next())
			if !strings.Contains(m.log.String(), "two live processes") {
				t.Fatal("the other holder was not noticed")
			}
			await.Until(t, "a gap", func() bool {
				m.mustRefuse(old.next())
				return slices.ContainsFunc(goOn(), func(v verdict.Verdict) bool { return strings.Contains(v.Message, "two live processes") })
			})
		})
	}
}

func TestAnOlderHolderThatIsHeardLatePutsItsTimeInDoubt(t *testing.T) {
	t.Parallel()
	m, old := startAll(plan(t, 1, 1, oneEdge))[0], plainSender{"a", 1, 0, 1}
	m.send(old.next())
	goOn := takeOver(m, 2)
	old.channel = 7
	clash, at := old.next(), time.Now().UnixNano()
	await.Until(t, "a verdict on the clash", func() bool {
		all := goOn()
		return all[len(all)-1].To > at
	})
	m.mustRefuse(clash)
	await.Until(t, "a gap over the clash", func() bool {
		return slices.ContainsFunc(goOn(), func(v verdict.Verdict) bool {
			return strings.Contains(v.Rule, "/via/a") && v.Reason == verdict.Gap && v.From < at-int64(time.Second)/2 && v.To > at
		})
	})
}
