package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// These bugs are the judge's. They are shown through the log, so that the tests hold for whichever judge a shard runs.

const (
	holding, idle = `"state":{"x":1}`, `"state":{"x":0}`
	trueOffset    = `"offset":[-100000,100000]`
)

// live is a story of senders whose frames have arrivals. Its times are milliseconds from the start.
type live struct {
	*story
	*member
	incarnations map[string]int
}

func newLive(t *testing.T, source string) *live {
	m := newMember(t)
	return &live{newStory(t, entry.Version, source, m), m, map[string]int{}}
}

func storyTime(ms int64) int64 { return storyStart + ms*1e6 }

// draft makes a process's next event. The fields are JSON, and may be empty.
func (s *live) draft(process string, ms int64, fields ...string) *event.Event {
	s.story.seqs[process]++
	head := fmt.Sprintf(`"process":%q,"incarnation":%d,"seq":%d,"time":%d`, process, s.incarnations[process]+1, s.story.seqs[process], storyTime(ms))
	line := strings.Join(slices.DeleteFunc(append([]string{head}, fields...), func(field string) bool { return field == "" }), ",")
	var ev event.Event
	s.must(jsonl.NewReader(strings.NewReader("{" + line + "}")).Next(&ev))
	return &ev
}

// post saves one process's events as a frame.
func (s *live) post(measured event.Measurement, events ...*event.Event) {
	s.must(s.offer(measured, events...))
}

// offer is post for a frame that may be refused.
func (s *live) offer(measured event.Measurement, events ...*event.Event) error {
	var encoder event.Encoder
	for _, ev := range events {
		encoder.Add(ev)
	}
	f := encoder.Cut(nil)
	f.Measured = measured
	s.write(func(b *entry.Builder) { b.Frame(&f, 0, nil) })
	return s.outcome.Results[0].Err
}

func arrivedAt(ms int64) event.Measurement { return event.Measurement{Arrived: storyTime(ms)} }

// measuredAt is the measurement of a process's next frame, on a right clock, whose request took so long.
func (s *live) measuredAt(process string, ms int64, took time.Duration) event.Measurement {
	m := event.Measurement{N: 1, Acked: s.story.seqs[process], Arrived: storyTime(ms) + int64(took)}
	m.Bounds[0] = event.Bound{Ref: 7, Range: event.Range{Lo: -int64(took), Hi: 50_000}}
	return m
}

func TestAViolationInALateRequestIsReportedThoughItsSenderGoesQuiet(t *testing.T) {
	t.Parallel()
	const prompt = 50 * time.Microsecond
	reported := func(took time.Duration) bool {
		s := newLive(t, rulesAround(bothHold))
		for _, process := range []string{"a", "b"} {
			s.post(s.measuredAt(process, 0, prompt), s.draft(process, 0, idle))
			s.post(s.measuredAt(process, 500, prompt), s.draft(process, 500))
		}
		s.post(s.measuredAt("a", 1200, prompt), s.draft("a", 1000, holding), s.draft("a", 1200, idle))
		s.post(s.measuredAt("b", 1200, took), s.draft("b", 1000, holding), s.draft("b", 1200, idle))
		s.post(s.measuredAt("a", 2000, prompt), s.draft("a", 2000))
		s.beat(10 * time.Second)
		return len(s.told(violated))+len(s.told(inDoubt)) > 0
	}
	if !reported(prompt) {
		t.Fatal("a prompt request's violation has no verdict")
	}
	if !reported(30 * time.Millisecond) {
		t.Fatalf("a violation of 200 ms has no verdict 10 s after it was saved")
	}
}

// a is 15 ms fast, which only a message of 8 ms shows. Both hold from 2000 to 2008 ms.
func TestASlowerMessageClearsNoViolationOfAClockThatAnEarlyOneExposed(t *testing.T) {
	t.Parallel()
	cleared := func(delays ...int64) []string {
		s := newLive(t, rulesAround(bothHold))
		hlc := func(ms, count int64) string { return fmt.Sprintf(`"hlc":[%d,%d]`, storyTime(ms), count) }
		both := func(ms int64, fields string) {
			s.post(arrivedAt(ms+400), s.draft("a", ms+15, hlc(ms+15, 0), fields))
			s.post(arrivedAt(ms+1), s.draft("b", ms, hlc(ms, 0), fields))
		}
		both(0, idle)
		for i, delay := range delays {
			sent := 100 * int64(i+1)
			s.post(arrivedAt(sent+400), s.draft("a", sent+15, hlc(sent+15, 0)))
			stamp := fmt.Sprintf(`"received":[{"process":"a","seq":%d,"time":%d,%s}]`, s.story.seqs["a"], storyTime(sent+15), hlc(sent+15, 0))
			s.post(arrivedAt(sent+delay+1), s.draft("b", sent+delay, hlc(sent+15, 1), stamp))
		}
		both(2000, holding)
		both(2008, idle)
		both(4000, `"last":true`)
		s.beat(10 * time.Second)
		if len(s.told(violated)) > 0 {
			return nil
		}
		return s.told(func(v *verdict.Verdict) bool {
			return v.Status == verdict.Clear && v.From <= storyTime(2004) && v.To > storyTime(2004)
		})
	}
	if spans := cleared(8); spans != nil {
		t.Fatalf("after the early message alone: %q", spans)
	}
	if spans := cleared(8, 12); spans != nil {
		t.Fatalf("the violation lies in %q", spans)
	}
}

// a and b have right clocks, and hold from 1 to 2 s. a's HLC is dragged by a relay whose events are not saved.
func TestAFastPeerThatIsCutOffHidesNoViolationOfGoodClocks(t *testing.T) {
	t.Parallel()
	reported := func(ahead int64) bool {
		s := newLive(t, rulesAround(bothHold))
		for ms := int64(0); ms < 20_000; ms += 100 {
			state, heard := idle, fmt.Sprintf(`"hlc":[%d,0]`, storyTime(ms))
			if 1000 <= ms && ms < 2000 {
				state = holding
			}
			if 500 <= ms && ms < 2500 {
				stamp := fmt.Sprintf(`{"process":"peer","seq":%d,"time":%d,"hlc":[%d,0]}`, ms, storyTime(ms-1), storyTime(ms-1+ahead))
				heard = fmt.Sprintf(`"hlc":[%d,1],"received":[%s]`, storyTime(max(ms, ms-1+ahead)), stamp)
			}
			s.post(s.measuredAt("a", ms, 50*time.Microsecond), s.draft("a", ms, state, heard))
			s.post(arrivedAt(ms+21), s.draft("b", ms+20, state, trueOffset, fmt.Sprintf(`"hlc":[%d,0]`, storyTime(ms+20))))
			s.beat(storyBeat)
		}
		return len(s.told(violated)) > 0
	}
	if !reported(0) {
		t.Fatal("the violation is not reported though no HLC is ahead")
	}
	if !reported(40) {
		t.Fatalf("an HLC that is 40 ms ahead hides a violation of 1 s")
	}
}

func TestAVerdictOnClaimedOffsetsIsNotCalledMeasured(t *testing.T) {
	t.Parallel()
	s := newLive(t, rulesAround(bothHold))
	for i, fields := range []string{idle, holding, idle, `"last":true`} {
		for _, process := range []string{"a", "b"} {
			ms := 100 * int64(i)
			s.post(arrivedAt(ms+1), s.draft(process, ms, fields, trueOffset))
		}
	}
	s.beat(10 * time.Second)
	if len(s.told(violated)) != 1 {
		t.Fatalf("the violations are %q", s.told(violated))
	}
	measured := s.told(func(v *verdict.Verdict) bool {
		return bytes.Contains(jsonl.AppendVerdict(nil, v, ""), []byte(`"basis":"measured"`))
	})
	if len(measured) > 0 {
		t.Fatalf("nothing was measured, but these say so: %q", measured)
	}
}

// a and b give offsets, and hold together for 65 ms. e has no bounds.
func TestAMemberWithNoBoundsSpoilsNoProofOfACountsStretch(t *testing.T) {
	t.Parallel()
	proven := func(stateOfE string) bool {
		s := newLive(t, rulesAround(`over: all, processes: [a, b, e], at_least: 2, for: 60ms, when: p.x == 1`))
		for _, change := range []struct {
			processes string
			ms        int64
			fields    string
		}{
			{"abe", 0, idle}, {"e", 95, stateOfE}, {"a", 115, holding}, {"b", 150, holding},
			{"a", 215, idle}, {"e", 220, idle}, {"b", 235, idle}, {"abe", 1000, `"last":true`},
		} {
			for process := range strings.SplitSeq(change.processes, "") {
				offset := map[string]string{"a": trueOffset, "b": trueOffset}[process]
				s.post(arrivedAt(change.ms+1), s.draft(process, change.ms, change.fields, offset))
			}
		}
		s.beat(10 * time.Second)
		if len(s.told(violated)) == 0 {
			t.Fatal("the stretch is not reported")
		}
		return len(s.told(func(v *verdict.Verdict) bool { return v.Proven })) > 0
	}
	if !proven(idle) {
		t.Fatal("a and b prove nothing by themselves")
	}
	if !proven(holding) {
		t.Error("the stretch is only possible once e counts too")
	}
}

// n-a and n-b hold from 2.5 to 10.4 s, and set that state anew twice a second. n-b and n-c are cut off
// at 2 s. n-b is back at 8.2 s. n-c closes at 3 s, is sealed, and resends at 11 s as a new incarnation.
// n-c closes at 3 s and is heard again only at 11 s, with or without having been sealed meanwhile.
func TestALateStretchIsDatedWithinTheStatesThatItCites(t *testing.T) {
	t.Parallel()
	for _, sealed := range []bool{true, false} {
		testLateStretch(t, sealed)
	}
}

func testLateStretch(t *testing.T, sealed bool) {
	t.Helper()
	s := newLive(t, "epsilon: 5ms\nmax_silence: "+map[bool]string{true: "8s", false: "30s"}[sealed]+
		"\nrules: [{name: two, over: all, processes: [n-*], at_least: 2, for: 1s, when: p.x == 1}]")
	unsent := map[string][]*event.Event{}
	back := map[string]int64{"n-b": 8200, "n-c": 11_000}
	for ms := int64(0); ms <= 20_000; ms += 100 {
		state := ""
		if ms%500 == 0 || ms == 10_400 {
			state = fmt.Sprintf(`"state":{"x":%d,"since":%d}`, map[bool]int{true: 1}[2500 <= ms && ms < 10_400], ms)
		}
		for _, process := range []string{"n-a", "n-b"} {
			unsent[process] = append(unsent[process], s.draft(process, ms, state, trueOffset))
		}
		if ms == 2000 {
			s.incarnations["n-c"], s.story.seqs["n-c"] = 1, 0
		}
		if ms <= 3000 {
			fields := map[int64]string{0: idle, 2000: idle, 3000: `"last":true`}[ms]
			unsent["n-c"] = append(unsent["n-c"], s.draft("n-c", ms, fields, trueOffset))
		}
		for _, process := range []string{"n-a", "n-b", "n-c"} {
			if len(unsent[process]) > 0 && (ms < 2000 || ms >= back[process]) {
				err := s.offer(arrivedAt(ms+1), unsent[process]...)
				if closed := sealed && process == "n-c" && ms >= 2000; errors.Is(err, admission.ErrTooOld) != closed || err != nil && !closed {
					t.Fatalf("%s at %d ms: %v", process, ms, err)
				}
				unsent[process] = nil
			}
		}
		s.beat(storyBeat)
	}
	if len(s.told(violated)) == 0 {
		t.Fatal("the stretch is not reported")
	}
	misdated := s.told(func(v *verdict.Verdict) bool {
		return slices.ContainsFunc(v.Intervals, func(in verdict.Interval) bool { return !in.Open && v.From-in.End > 5e6 })
	})
	if len(misdated) > 0 {
		t.Errorf("these cite a state that had ended: %q", misdated)
	}
}

// An entry that only lets time pass should cost the same however many processes a topology lists.
func BenchmarkStallAmongListedProcesses(b *testing.B) {
	for _, listed := range []int{20, 20_000} {
		b.Run(fmt.Sprint(listed), func(b *testing.B) {
			var source strings.Builder
			source.WriteString(rulesAround(bothHold) + "  - {name: wide, over: neighbours, when: a.x == b.x}\ntopology:\n")
			for i := range listed {
				fmt.Fprintf(&source, "  - [t%d, t%d]\n", i, i+1)
			}
			s := newStory(b, entry.Version, source.String(), newMember(b))
			for b.Loop() {
				s.write(func(e *entry.Builder) { e.Stall(entry.Stall(storyBeat)) })
			}
		})
	}
}
