package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// storyBeat is the time between a story's events, and storyStart that of its first.
const (
	storyBeat  = 100 * time.Millisecond
	storyStart = 1_790_000_000e9
)

// story writes a log by hand, as any release would have.
type story struct {
	members []*member
	// version is that of the entries to come.
	version      byte
	rulesVersion uint64
	seqs         map[string]uint64
	now          int64
}

func newStory(tb testing.TB, version byte, source string, members ...*member) *story {
	tb.Helper()
	s := &story{members: members, version: version, seqs: map[string]uint64{}, now: storyStart}
	s.rules(source, 0)
	return s
}

func (s *story) write(fill func(*entry.Builder)) {
	var b entry.Builder
	b.Start(entry.ID{})
	fill(&b)
	data := b.Bytes()
	data[0] = s.version
	for _, m := range s.members {
		m.take(data)
	}
}

func (s *story) rules(source string, from int64) {
	set, err := rules.Parse([]byte(source), "")
	s.members[0].must(err)
	s.rulesVersion++
	s.write(func(b *entry.Builder) {
		b.Rules(entry.Rules{Version: s.rulesVersion, Source: set.Marshal(), From: from})
	})
}

// send saves a process's next event. The fields are JSON, and may be empty.
func (s *story) send(process string, at int64, fields string) {
	s.seqs[process]++
	line := strings.TrimSuffix(fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,%s`, process, s.seqs[process], at, fields), ",") + "}"
	var ev event.Event
	s.members[0].must(jsonl.NewReader(strings.NewReader(line)).Next(&ev))
	var encoder event.Encoder
	encoder.Add(&ev)
	s.write(func(b *entry.Builder) { b.Frame(new(encoder.Cut(nil)), 0, nil) })
}

// beat lets time pass, in which the processes send heartbeats.
func (s *story) beat(d time.Duration, processes ...string) {
	for range d / storyBeat {
		s.now += int64(storyBeat)
		for _, process := range processes {
			s.send(process, s.now, "")
		}
		s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: storyBeat}) })
	}
}

// told lists a member's verdicts that pass a test.
func (m *member) told(keep func(*verdict.Verdict) bool) (lines []string) {
	m.read(func(v *verdict.Verdict) {
		if keep(v) {
			lines = append(lines, fmt.Sprint(v.Rule, v.Processes, v.Status, v.Reason, v.Proven, time.Duration(v.From-storyStart), time.Duration(max(v.To, v.From)-storyStart)))
		}
	})
	return lines
}

func anyVerdict(*verdict.Verdict) bool { return true }

func violated(v *verdict.Verdict) bool { return v.Status == verdict.Violated }

func numbered(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}
