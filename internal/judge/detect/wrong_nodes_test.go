package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

var farRules = map[string]string{
	"pair": clash, "wide": everyone, "large": largeDuet, "pattern": kindsOfRule["pattern"],
	"crowd": strings.Replace(largeDuet, "[a, b, e,", "['*', e,", 1),
}

func TestAnOverlapAtTheEndOfAProcessIsFoundThoughLabelsLieFarApart(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	near, far := voice{back: always(100)}, voice{out: always(40_000), back: always(40_000)}
	for kind, source := range farRules {
		for _, clusterFast := range []int64{-50, -35, 35, 50, hour} {
			for _, reversed := range []bool{false, true} {
				t.Run(fmt.Sprint(kind, "/", clusterFast, "/", reversed), func(t *testing.T) {
					r := newRig(t, source)
					duet{a: near, b: far, clusterFast: clusterFast, handover: 2000, overlap: 10, closes: true, reversed: reversed}.perform(r)
					if violations(r) != 1 {
						t.Fatalf("the violation is not reported once:\n%s", r.transcript())
					}
				})
			}
		}
	}
}

func TestAnOverlapOfAFirstMomentWithALastIsFoundThoughLabelsLieFarApart(t *testing.T) {
	t.Parallel()
	voices := map[bool]voice{false: {back: always(100)}, true: {out: always(40_000), back: always(40_000)}}
	for kind, source := range farRules {
		for _, clusterFast := range []int64{-50, -35, 35, 50, hour} {
			for _, farCloses := range []bool{false, true} {
				t.Run(fmt.Sprint(kind, "/", clusterFast, "/", farCloses), func(t *testing.T) {
					r, a, b := newRig(t, source), voices[farCloses], voices[!farCloses]
					r.send("a", 0, a.event(0, 0, clusterFast), ch(7))
					r.send("a", 100, a.event(100, 0, clusterFast), ends)
					r.pass(2 * time.Second)
					r.send("b", 90, b.event(90, 0, clusterFast), ch(7))
					r.send("b", 200, b.event(200, 0, clusterFast), ch(1))
					if r.finish(); violations(r) != 1 {
						t.Fatalf("the violation is not reported once:\n%s", r.transcript())
					}
				})
			}
		}
	}
}

func TestOffsetsOfMeasuredClocksCountOnlyAgainstTrueTime(t *testing.T) {
	claiming := func(fast int64) voice { return voice{claims: always(fast), claimed: 100, back: always(100)} }
	for name, d := range map[string]duet{
		"at fast nodes":          {a: claiming(0), b: claiming(0), clusterFast: 50, want: "proven"},
		"beside one with none":   {a: claiming(0), b: voice{back: always(100)}, clusterFast: -50, want: "proven"},
		"apart":                  {a: claiming(3000), b: claiming(-3000), clusterFast: 50, want: "uncertain"},
		"apart from a plain one": {a: claiming(3000), b: voice{fast: always(-2000), claims: always(-2000), claimed: 500}, want: "uncertain"},
	} {
		d.handover, d.overlap = 1000, 50
		t.Run(name, d.play)
	}
}
