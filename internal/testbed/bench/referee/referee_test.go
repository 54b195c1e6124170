package referee

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/testbed/towers"
)

const (
	origin = int64(1_790_000_000 * time.Second)
	a      = 0
	b      = 1
	c      = 2
)

func micros(n int64) int64 { return origin + n*1000 }

func stamp(at int64) string { return time.Unix(0, at).UTC().Format(time.RFC3339Nano) }

// scene is three towers with perfect clocks, of which a and b are neighbours.
type scene struct {
	*Referee
	all     *Subscriber
	record  towers.Record
	changes [3][]towers.Change
}

func newScene(adjust ...func(*Config)) *scene {
	config := Config{
		Names: []string{"a", "b", "c"}, PairRule: "pair", Pairs: [][2]int32{{a, b}}, End: 3,
		WideRule: "wide", Weights: []int{0, 1, 1, 1, 1, 1, 1, 1, 1, 1}, Need: 3, Channels: map[string]int32{}, Keep: time.Second, Patience: Deadline,
	}
	for _, f := range adjust {
		f(&config)
	}
	for channel := range int32(10) {
		config.Channels[fmt.Sprintf(`{"channel":%d}`, channel)] = channel
	}
	s := &scene{Referee: New(config)}
	s.all = s.Subscribe()
	s.Begin("all", origin)
	return s
}

func (s *scene) take(tower, channel int32, at int64, heard ...towers.Heard) {
	change := towers.Change{
		Tower: tower, Channel: channel, Incarnation: 1, Seq: uint64(len(s.changes[tower]) + 1),
		Reading: micros(at), At: micros(at), Due: micros(at), Heard: int32(len(heard)),
	}
	s.changes[tower] = append(s.changes[tower], change)
	if s.local(tower) {
		s.record.Changes, s.record.Heard = append(s.record.Changes, change), append(s.record.Heard, heard...)
	}
}

// violated is the verdict that cites one seq for each of the first towers.
func (s *scene) violated(rule, certainty string, seqs ...int) string {
	var names, citations []string
	var from int64
	for tower, seq := range seqs {
		change, name := s.changes[tower][seq-1], s.config.Names[tower]
		from, names = max(from, change.At), append(names, `"`+name+`"`)
		citations = append(citations, fmt.Sprintf(`{"process":%q,"incarnation":1,"seq":%d,"start":%q,"end":null,"state":{"channel":%d}}`,
			name, seq, stamp(change.Reading), change.Channel))
	}
	return fmt.Sprintf(`{"rule":%q,"processes":[%s],"status":"violated","certainty":%q,"from":%q,"intervals":[%s]}`,
		rule, strings.Join(names, ","), certainty, stamp(from), strings.Join(citations, ","))
}

func uncertain(from, to int64) string {
	return fmt.Sprintf(`{"rule":"pair","processes":["a","b"],"status":"uncertain","reason":"skew","from":%q,"to":%q}`, stamp(micros(from)), stamp(micros(to)))
}

// ownSpan is one that stands for all the pairs of a tower.
func ownSpan(tower string) string {
	return strings.NewReplacer(`"pair"`, `"pair/via/*/0"`, `"a","b"`, `"`+tower+`"`).Replace(uncertain(50, 150))
}

func (s *scene) advance(through int64) *Score {
	s.record.Through = micros(through)
	_ = s.Advance(context.Background(), []*towers.Record{&s.record})
	s.record = towers.Record{}
	return s.Score()
}

// play has a and b collide on channel 1, just miss on 2, and miss on 3 with
// messages through c to show it. On 4 they are further apart than epsilon.
func play(adjust ...func(*Config)) *scene {
	s := newScene(adjust...)
	s.take(c, 0, 0)
	s.take(a, 1, 0)
	s.take(b, 1, 100)
	s.take(a, 2, 200)
	s.take(a, 3, 300)
	s.take(b, 2, 310)
	s.take(a, 4, 400)
	s.take(c, 0, 410, towers.Heard{From: a, Seq: 4})
	s.take(b, 3, 420, towers.Heard{From: c, Seq: 2})
	s.take(a, 5, 500)
	s.take(b, 4, 5501)
	return s
}

func TestEachKindOfBadAnswerIsCaught(t *testing.T) {
	s := play()
	right, near := s.violated("pair", "proven", 1, 1), s.violated("pair", "possible", 2, 2)
	alter := func(old, replacement string) []string {
		return []string{right, strings.Replace(near, old, replacement, 1)}
	}
	for name, test := range map[string]struct {
		lines []string
		fault string
	}{
		"all right":       {[]string{right, near}, ""},
		"uncertain":       {[]string{uncertain(50, 150)}, ""},
		"a tower's span":  {[]string{ownSpan("a")}, ""},
		"another's span":  {[]string{right, ownSpan("c")}, "no such predicate"},
		"silent":          {nil, "missed: a and b"},
		"span elsewhere":  {[]string{uncertain(6000, 7000)}, "missed: a and b"},
		"falsely proven":  {alter("possible", "proven"), "it is proven, but a ended 10µs before b began"},
		"through a relay": {[]string{right, s.violated("pair", "possible", 3, 3)}, "messages show"},
		"past epsilon":    {[]string{right, s.violated("pair", "possible", 4, 4)}, "more than epsilon"},
		"no match":        {[]string{right, s.violated("pair", "possible", 2, 1)}, "do not satisfy"},
		"repeated":        {[]string{right, right}, "reported before"},
		"out of order":    {[]string{near, right}, "earlier than"},
		"other state":     {alter(`"channel":2`, `"channel":7`), "really held channel 2"},
		"other start":     {alter(stamp(micros(200)), stamp(micros(199))), "really ran"},
		"clipped":         {alter("null", `"`+stamp(micros(299))+`"`), "never uncertain for skew"},
		"clipped by skew": {append(alter("null", `"`+stamp(micros(299))+`"`), uncertain(311, 400)), ""},
		"other end":       {alter("null", `"`+stamp(micros(301))+`"`), "really ran"},
		"no such event":   {alter(`"seq":2`, `"seq":9`), "opened no interval"},
		"not neighbours":  {alter(`"b"`, `"c"`), "no such predicate"},
		"likely":          {alter(`"from"`, `"likely":true,"overlap_ns":5,"from"`), ""},
		"likely of a gap": {alter(`"from"`, `"likely":true,"overlap_ns":-5,"from"`), "does not follow"},
		"not JSON":        {[]string{right, "{"}, "wrong"},
		"bad witness":     {[]string{right, s.violated("wide", "proven", 1, 1, 1)}, "state of c does not satisfy"},
	} {
		t.Run(name, func(t *testing.T) {
			s := play()
			for _, line := range test.lines {
				s.all.Take([]byte(line), micros(8000))
			}
			score := s.advance(11_000_000)
			s.Conclude()
			want := min(1, len(test.fault))
			if score.Wrong+score.Missed != int64(want) || !strings.Contains(strings.Join(score.Faults, "\n"), test.fault) {
				t.Errorf("faults are %q; want %d with %q", score.Faults, want, test.fault)
			}
		})
	}
}

func TestDelayCountsFromTheScheduledMoment(t *testing.T) {
	s := play()
	s.record.Changes[2].Due -= int64(100 * time.Microsecond)
	s.all.Take([]byte(s.violated("pair", "proven", 1, 1)), micros(1500))
	s.all.Take([]byte(s.violated("pair", "possible", 2, 2)), micros(9000))
	score := s.advance(1_000_000)
	if got := score.Delays(); got.TotalCount() != 1 || got.Millis(100) != 1.5 || score.Alarms != 2 || score.Real != 1 || score.Proven != 1 {
		t.Errorf("%d delays up to %v ms, and %+v; want one of 1.5 ms, and one real of two alarms", got.TotalCount(), got.Millis(100), score.Counts)
	}
	if got := score.LessLag.Millis(100); got != 1.4 {
		t.Errorf("without the tower's lateness the delay is %v ms, want 1.4", got)
	}
}

func TestDeadlineWaitsForAPausedTower(t *testing.T) {
	s := play()
	s.Pause(b)
	if score := s.advance(60_000_000); score.Missed != 0 {
		t.Fatalf("during the pause: %q", score.Faults)
	}
	s.Resume(b, micros(60_000_000))
	if score := s.advance(69_000_000); score.Missed != 0 {
		t.Fatalf("9 s after the pause: %q", score.Faults)
	}
	if score := s.advance(71_000_000); score.Missed != 1 {
		t.Errorf("11 s after the pause %d were missed; want 1", score.Missed)
	}
}

func TestAChainFromAnotherMachineIsCaught(t *testing.T) {
	s := play(func(config *Config) { config.First, config.WideRule, config.Pairs = b, "", [][2]int32{{a, b}, {a, c}} })
	s.all.Take([]byte(s.violated("pair", "possible", 2, 2)), micros(8000))
	s.all.Take([]byte(s.violated("pair", "possible", 3, 3)), micros(8000))
	if score := s.advance(1_000_000); score.Wrong != 1 || !strings.Contains(score.Faults[0], `"seq":3`) {
		t.Errorf("faults are %q; want one, for the pair that c relays between", score.Faults)
	}
}

func TestSpansAreReadOnARemoteClustersOwnTime(t *testing.T) {
	const ahead = 22_000
	for spanAt, missed := range map[int64]int64{100_000 + ahead: 0, 100_000: 1} {
		s := play(func(config *Config) { config.Remote = true })
		s.take(b, 5, 100_000)
		first := strings.Replace(s.violated("pair", "proven", 1, 1), `"from":"`+stamp(micros(100)), `"from":"`+stamp(micros(100+ahead)), 1)
		s.all.Take([]byte(first), micros(8000))
		s.all.Take([]byte(uncertain(spanAt-50, spanAt+50)), micros(200_000))
		if score := s.advance(11_000_000); score.Missed != missed || score.Wrong != 0 {
			t.Errorf("with a span at %d µs, the faults are %q; want %d missed", spanAt, score.Faults, missed)
		}
	}
}

func TestASpanBeforeTheFirstViolationIsPlacedByIt(t *testing.T) {
	const ahead = 22_000
	s := play(func(config *Config) { config.Remote = true })
	s.take(b, 5, 100_000)
	first := strings.Replace(s.violated("pair", "proven", 1, 1), `"from":"`+stamp(micros(100)), `"from":"`+stamp(micros(100+ahead)), 1)
	s.all.Take([]byte(uncertain(100_000+ahead-50, 100_000+ahead+50)), micros(200_000))
	s.all.Take([]byte(first), micros(210_000))
	if score := s.advance(11_000_000); score.Missed != 0 || score.Uncertain != 1 {
		t.Errorf("%d are missed and %d uncertain: %q", score.Missed, score.Uncertain, score.Faults)
	}
}

func TestAViolationThatOutlastsSkewMayBeCitedAgainFromItsEnd(t *testing.T) {
	s := play()
	whole := s.violated("pair", "proven", 1, 1)
	clipped := strings.ReplaceAll(whole, stamp(micros(100)), stamp(micros(150)))
	for name, test := range map[string]struct {
		lines []string
		wrong bool
	}{
		"clipped":      {[]string{whole, uncertain(120, 150), clipped}, false},
		"with no skew": {[]string{whole, clipped}, true},
		"twice":        {[]string{whole, uncertain(120, 150), clipped, clipped}, true},
	} {
		s = play()
		for _, line := range test.lines {
			s.all.Take([]byte(line), micros(8000))
		}
		if score := s.advance(11_000_000); score.Missed > 0 || (score.Wrong > 0) != test.wrong {
			t.Errorf("%s: the faults are %q", name, score.Faults)
		}
	}
}

func TestAFoldThatCitesALaterViolationDoesNotShiftARemoteClustersTime(t *testing.T) {
	s := play(func(config *Config) { config.Remote = true })
	s.take(b, 5, 100_000)
	s.take(a, 6, 150_000)
	s.take(b, 6, 200_000)
	span := `"folded":true,"from":"` + stamp(micros(50)) + `","to":"` + stamp(micros(100_040))
	s.all.Take([]byte(strings.Replace(s.violated("pair", "proven", 5, 5), `"from":"`+stamp(micros(100_000)), span, 1)), micros(110_000))
	s.all.Take([]byte(uncertain(199_950, 200_050)), micros(300_000))
	if score := s.advance(11_000_000); score.Missed+score.Wrong > 0 {
		t.Errorf("the faults are %q", score.Faults)
	}
}

func TestLikelyAlarmsAreScored(t *testing.T) {
	s := play()
	likely := func(line string) []byte {
		return []byte(strings.Replace(line, `"from"`, `"likely":true,"overlap_ns":90000,"from"`, 1))
	}
	s.all.Take(likely(s.violated("pair", "possible", 1, 1)), micros(8000))
	s.all.Take(likely(s.violated("pair", "possible", 2, 2)), micros(8000))
	if score := s.advance(1_000_000); score.Likely != 2 || score.LikelyReal != 1 || score.Wrong != 0 {
		t.Errorf("got %+v; want one real of two likely alarms", score.Counts)
	}
}

func TestRecoveryCountsFromTheFaultsEndAndAwaitsRelays(t *testing.T) {
	s := play()
	s.Break()
	s.all.Take([]byte(strings.Replace(uncertain(50, 150), "skew", "relay", 1)), micros(5_000_000))
	s.advance(29_000_000)
	s.Mend(micros(30_000_000))
	s.all.Take([]byte(s.violated("pair/via/c", "possible", 1, 1)), micros(37_000_000))
	score := s.advance(38_000_000)
	if p := score.Phases[0]; p.Late != 7*time.Second || p.Current != 7*time.Second || score.Missed+score.Wrong+score.Unchecked > 0 {
		t.Errorf("the verdict was %v late, and current after %v, with %+v; want 7 s", p.Late, p.Current, score.Counts)
	}
}

func TestEverySeqIsFoundAmongHeartbeatsAndRefusals(t *testing.T) {
	var h history
	random, want, seq := rand.New(rand.NewPCG(3, 4)), map[uint64]int{}, uint64(0)
	for i := range 3000 {
		refused := i > 0 && random.IntN(1+i/500) == 0
		if !refused {
			seq += 1 + uint64(random.IntN(3)*random.IntN(1+i/700))
			want[seq] = i
		}
		h.add(&towers.Change{Seq: seq, Refused: refused}, nil)
	}
	for seq := range seq + 2 {
		index, found := h.find(seq)
		if at, made := want[seq]; found != made || found && index != at {
			t.Fatalf("seq %d gave %d, %v; want %d, %v", seq, index, found, at, made)
		}
	}
}

func TestWideRuleNeedsAWitness(t *testing.T) {
	for witnesses := range int64(2) {
		s := newScene()
		s.take(a, 1, 0)
		s.take(b, 2, 0)
		s.take(c, 0, 0)
		s.take(c, 3, 100)
		s.take(a, 0, 150)
		if witnesses > 0 {
			s.all.Take([]byte(s.violated("wide", "proven", 1, 1, 2)), micros(500))
		}
		if score := s.advance(11_000_000); score.Missed != 1-witnesses || score.Wrong != 0 {
			t.Errorf("with %d witnesses: %q", witnesses, score.Faults)
		}
	}
}

func TestSubscribersMustAgree(t *testing.T) {
	s := play()
	s.Subscribe(b)
	s.all.Take([]byte(s.violated("pair", "proven", 1, 1)), micros(500))
	s.advance(1_000_000)
	if s.Conclude(); s.Agreed() || s.Score().Wrong != 1 {
		t.Errorf("a subscriber lost a verdict, and the faults are %q", s.Score().Faults)
	}
}

// The sweep is compared with a search of all pairs, and must forget as it goes.
func TestSweepFindsEveryOverlapInBoundedMemory(t *testing.T) {
	s, random := newScene(), rand.New(rand.NewPCG(1, 2))
	const changes, apart = 6000, 50_000
	for i := range int64(changes) {
		if s.take(random.Int32N(2), random.Int32N(4), i*apart); random.IntN(20) == 0 {
			s.advance(i*apart + 1)
		}
	}
	score := s.advance(changes*apart + 11_000_000)
	end := func(tower, i int) int64 {
		if i+1 == len(s.changes[tower]) {
			return forever
		}
		return s.changes[tower][i+1].At
	}
	var want int64
	for i, x := range s.changes[a] {
		for j, y := range s.changes[b] {
			if x.Channel == y.Channel && max(x.At, y.At) < min(end(a, i), end(b, j)) {
				want++
			}
		}
	}
	if score.Missed != want || want == 0 {
		t.Errorf("found %d violations; want %d", score.Missed, want)
	}
	if kept := len(s.histories[a].changes.items); kept > changes/10 {
		t.Errorf("room for %d changes was kept, of %d", kept, len(s.changes[a]))
	}
}

func TestAViolationWithTwoWitnessesIsFoundOnce(t *testing.T) {
	for likely, want := range map[bool]int64{true: 1, false: 0} {
		s := newScene(func(config *Config) { config.Pairs = nil })
		s.take(a, 1, 0)
		s.take(b, 1, 0)
		s.take(c, 1, 100)
		s.take(c, 2, 200)
		for seq := 1; seq <= 2; seq++ {
			mark := fmt.Sprintf(`"likely":%t,"from"`, likely)
			s.all.Take([]byte(strings.Replace(s.violated("wide", "possible", 1, 1, seq), `"from"`, mark, 1)), micros(500))
		}
		if score := s.advance(1_000_000); score.Violations != 1 || score.LikelyFound != want || score.Wrong != 0 {
			t.Errorf("got %+v; want %d found of one violation", score.Counts, want)
		}
	}
}
