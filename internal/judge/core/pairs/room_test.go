package pairs_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/pairs"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// A throng is a story in which most members come to share one channel, and then leave it. Two others clash meanwhile.
type throng struct {
	seed    uint64
	indexed bool
}

const thronging, throngBeats = 70, 30

func beatAt(beat int) int64 { return 100 + 300*int64(beat) }

func (s throng) channel(member, beat int) int64 {
	const shared = 500
	switch {
	case member >= 2 && beat >= 2+member%3 && beat < 10+member%11:
		return shared
	case member < 2 && beat == 8:
		return shared + 1
	case !s.indexed && beat >= 24:
		// With no index each state may match all, so its doubt lasts as long as it does.
		return 2*shared + int64(member)
	}
	return int64(member + 1)
}

// play has each member save at its own pace.
func (s throng) play(t *testing.T, restores bool) []verdict.Verdict {
	h := newHall(t, thronging, "w*", map[bool]string{true: "a.ch == b.ch", false: "a.ch * 2 == a.ch + b.ch"}[s.indexed])
	h.Config.EmitGroup = func(g *verdict.GroupClear) {
		everyone := make([]int32, len(g.Members))
		for i := range everyone {
			everyone[i] = int32(i)
		}
		for _, v := range g.Spans(0, everyone) {
			h.Config.Emit(v)
		}
	}
	h.Restore()
	random, unsaved := rand.New(rand.NewPCG(s.seed, 0)), make([][]event.Frame, thronging)
	for beat := range throngBeats {
		for i, name := range h.names {
			channel := s.channel(i, beat)
			if channel == s.channel(i, beat-1) {
				channel = 0
			}
			unsaved[i] = append(unsaved[i], coretest.FrameOf(h.Draft(name, beatAt(beat), channel)))
			if random.IntN(3) > 0 || beat == throngBeats-1 {
				h.Save(unsaved[i]...)
				unsaved[i] = nil
			}
		}
		if h.Pass(300 * time.Millisecond); restores {
			h.Restore()
		}
	}
	h.Pass(2 * time.Second)
	return h.Verdicts
}

// matchDuring reports whether a span's two members had one channel in some of its time.
func (s throng) matchDuring(v *verdict.Verdict) bool {
	a, _ := strconv.Atoi(v.Processes[0][1:])
	b, _ := strconv.Atoi(v.Processes[1][1:])
	for beat := range throngBeats {
		if s.channel(a, beat) == s.channel(b, beat) && max(v.From, t0+beatAt(beat)*ms) < min(v.To, t0+beatAt(beat+1)*ms) {
			return true
		}
	}
	return false
}

func (s throng) check(t *testing.T, verdicts []verdict.Verdict) {
	violated, clearAtEnd, end := map[string]bool{}, 0, t0+7700*ms
	for _, v := range verdicts {
		switch {
		case v.Status == verdict.Violated:
			violated[strings.Join(v.Processes, " ")] = true
		case v.Status != verdict.Clear:
		case s.matchDuring(&v):
			t.Fatalf("%+v: they match in %s", s, describe(v))
		case v.From <= end && end < v.To:
			clearAtEnd++
		}
	}
	if s.indexed && !violated["w0 w1"] || len(violated) < 100 || len(violated) > 1500 || clearAtEnd != thronging*(thronging-1)/2 {
		t.Errorf("%+v: %d pairs are violated, and %d end clear", s, len(violated), clearAtEnd)
	}
}

func TestACrowdThatHasNoRoomIsInDoubtAndHidesNoOtherViolation(t *testing.T) {
	defer pairs.SetMostLive(200)()
	for seed := range uint64(2) {
		s := throng{seed, seed%2 == 0}
		verdicts := s.play(t, false)
		s.check(t, verdicts)
		if !slices.EqualFunc(verdicts, s.play(t, true), func(a, b verdict.Verdict) bool { return coretest.Spell(a) == coretest.Spell(b) }) {
			t.Errorf("%+v: restores change the verdicts", s)
		}
	}
}
