package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// redating changes the rules at 1 s, while the cluster's time is an hour fast, and is told at 8 s that it is right.
// The residents are there throughout, and c and d begin at 9 s. Two of them clash at 10 s.
type redating struct {
	residents []string
	voice     voice
	clashing  string
}

func (s redating) play(t *testing.T, before, after string) *rig {
	r := newRig(t, before)
	r.config.Copied = func(process string) bool { return process != "c" }
	r.restore()
	for at, processes := int64(0), s.residents; at <= 11_000; at += 250 {
		switch at {
		case 750:
			r.apply(after, hour+1000)
		case 8000:
			r.MoveDates(t0+(hour+1020)*ms, t0+1020*ms, t0+at*ms)
			r.restore()
		case 9000:
			processes = slices.Concat(processes, []string{"c", "d"})
		}
		for i, process := range processes {
			channel, v := int64(10+i), voice{back: always(100)}
			if at == 10_000 && strings.Contains(s.clashing, process) {
				channel = 7
			}
			if i < len(s.residents) {
				v = s.voice
			}
			r.offer(frameOf(r.draft(process, at, ch(channel), v.event(at, at, until(8000, hour, 0)(at)))))
		}
		r.Tick(250 * time.Millisecond)
		r.settle()
	}
	r.pass(7 * time.Second)
	return r
}

func TestAChangeStaysInForceInAShardThatIsToldOfASetback(t *testing.T) {
	t.Parallel()
	const head = "epsilon: 5ms\nrules:\n  - {name: clash, "
	for kind, source := range map[string]string{
		"pattern": setbackRules["pattern"],
		"crowd":   setbackRules["pattern"],
		"large":   strings.Replace(largeDuet, "a, b,", "a, b, c, d,", 1),
		"listed":  head + "over: pairs, processes: [a, b, c, d], when: a.ch == b.ch}\n",
		"all":     head + "over: all, processes: [X, Y], when: p.ch == 7}\n",
		"open":    head + "over: all, processes: ['X*', 'Y*'], when: p.ch == 7}\n",
	} {
		residents, prompt := []string{"a", "b"}, voice{back: always(100)}
		for kind == "crowd" && len(residents) < 18 {
			residents = append(residents, fmt.Sprint("z", len(residents)))
		}
		for name, s := range map[string]redating{
			"empty": {clashing: "cd"}, "copies": {residents, prompt, "ac"}, "beside copies": {residents, prompt, "cd"},
			"unmeasured": {residents, voice{}, "ab"}, "mixed": {residents, voice{}, "ac"},
		} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				strict := strings.NewReplacer("X", s.clashing[:1], "Y", s.clashing[1:]).Replace(source)
				lax := strings.NewReplacer("a.ch == b.ch", "a.ch < 0", "== 7", "< 0").Replace(strict)
				for _, change := range [][2]string{{lax, strict}, {strings.Replace(lax, "clash", "other", 1), strict}, {strict, lax}} {
					r, want := s.play(t, change[0], change[1]), verdict.Clear
					if change[1] == strict {
						want = verdict.Violated
					}
					said := slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool {
						return strings.Join(v.Processes, "") != s.clashing || v.From > t0+10_050*ms || max(v.To, v.From+100*ms) <= t0+10_050*ms
					})
					if len(said) != 1 || said[0].Rule != "clash" || said[0].Status != want {
						r.verdicts = said
						t.Errorf("after the change from\n%sthe clash is not just %v:\n%s", change[0], want, r.transcript())
					}
				}
			})
		}
	}
}
