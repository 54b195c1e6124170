package check

import (
	"fmt"
	"strings"
	"testing"
)

// ticks writes a process's events at each of ten seconds, or as many as it has. Some get more fields.
func ticks(process string, count int, more map[int]string) string {
	var b strings.Builder
	for i := range count {
		fmt.Fprintf(&b, `{"process":%q,"seq":%d,"time":%d%s}`+"\n", process, i+1, int64(i)*1e9, more[i])
	}
	return b.String()
}

// Small blocks put a partner's events in later ones.
func inBlocksOfEachSize(t *testing.T, rule, want string, streams ...string) {
	t.Helper()
	t.Setenv("TMPDIR", t.TempDir())
	defer func(size int) { blockBytes = size }(blockBytes)
	for _, blockBytes = range []int{blockBytes, 256} {
		for _, trace := range []string{streams[0] + streams[1], streams[1] + streams[0], streams[0] + streams[1] + streams[0]} {
			if got := strings.ReplaceAll(judge(t, rule, trace), "[b a]", "[a b]"); got != want {
				t.Errorf("in blocks of %d bytes, got %q, want %q, for\n%s", blockBytes, got, want, trace)
			}
		}
	}
}

func TestOnlyContestedTimeIsDoubted(t *testing.T) {
	const idle = `,"state":{"held":false}`
	a := ticks("a", 10, map[int]string{0: idle, 1: `,"contested":[1000000000,2000000000]`, 6: `,"contested":[6500000000,7000000000]`})
	for _, group := range []string{"[a, b]", "['?']"} {
		inBlocksOfEachSize(t, "over: pairs, processes: "+group+", when: a.held && b.held",
			"[a b] gap from 995ms to 2.005s; [a b] gap from 6.495s to 7.005s", a, ticks("b", 10, map[int]string{0: idle}))
	}
}

func TestAGroupGoesOnWithoutAMemberThatLeft(t *testing.T) {
	a := ticks("a", 3, map[int]string{0: `,"state":{"held":false}`, 2: `,"left":4000000000`})
	b := ticks("b", 10, map[int]string{0: `,"state":{"held":false}`, 6: `,"state":{"held":true}`, 7: `,"state":{"held":false}`})
	inBlocksOfEachSize(t, "over: all, processes: ['?'], size: 1, when: p.held", "[b] violated at 6s", a, b)
	holder := ticks("b", 10, map[int]string{0: `,"state":{"held":true}`})
	inBlocksOfEachSize(t, "over: all, processes: ['?'], size: 1, when: p.held", "[a b] gap from 2s to 4s; [b] violated at 4s", a, holder)
}

// The cluster gave up on a at 4 s, and then got a new run of it from 3 s.
func TestAReturnFromBeforeALeavingIsJudged(t *testing.T) {
	a := ticks("a", 3, map[int]string{0: `,"state":{"held":false}`, 2: `,"left":4000000000`}) +
		`{"process":"a","incarnation":2,"seq":1,"time":3000000000,"state":{"held":true}}
		{"process":"a","incarnation":2,"seq":2,"time":3500000000,"state":{"held":false}}
		{"process":"a","incarnation":2,"seq":3,"time":9000000000}` + "\n"
	b := ticks("b", 10, map[int]string{0: `,"state":{"held":true}`})
	inBlocksOfEachSize(t, anyTwo, "[a b] gap from 1.995s to 3s; [a b] violated at 3s", a, b)
}

// A size is only the least number of members, so reaching it does not show that the file has no more.
func TestAGroupAwaitsMembersFurtherDownTheFile(t *testing.T) {
	a := ticks("a", 10, map[int]string{0: `,"state":{"held":false}`})
	b := ticks("b", 10, map[int]string{0: `,"state":{"held":false}`, 6: `,"state":{"held":true}`, 7: `,"state":{"held":false}`})
	inBlocksOfEachSize(t, "over: all, processes: ['?'], size: 1, when: p.held", "", a, b)
}
