package check

import (
	"fmt"
	"testing"
)

// b's last event changes one matching state for another, so its newest interval has no length.
func TestAStretchThatAFileCutsOffJustAfterAChangeIsNotClear(t *testing.T) {
	for _, offset := range []string{"", `,"offset":[-100000,100000]`} {
		line := func(process string, seq, ms int, state string) string {
			return fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d%s%s}`+"\n", process, seq, ms*1e6, offset, state)
		}
		const on, off, again = `,"state":{"held":true}`, `,"state":{"held":false}`, `,"state":{"held":true,"term":2}`
		for _, rule := range []string{listed, anyTwo, "over: all, processes: [a, b], when: p.held", "over: all, processes: [a, b], at_least: 2, when: p.held"} {
			for _, end := range []int{700, 800} {
				trace := line("a", 1, 0, on) + line("b", 1, 0, off) + line("b", 2, 100, on) + line("b", 3, 700, again) + line("a", 2, end, "")
				if got, want := judge(t, "for: 1s, "+rule, trace), "[a b] gap from 100ms to 700ms"; got != want {
					t.Errorf("%s%s, a goes on to %d ms: got %q, want %q", rule, offset, end, got, want)
				}
			}
		}
	}
}

// One stream is cut while a count holds by it, though no witness cites it, or after a listed member's close has ended the spans.
func TestACountsStretchThatACutStreamMayKeepUpIsNotClear(t *testing.T) {
	line := func(process string, seq, ms int, rest string) string {
		return fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d%s}`+"\n", process, seq, ms*1e6, rest)
	}
	const on, off, last = `,"state":{"held":true}`, `,"state":{"held":false}`, `,"last":true`
	start := line("a", 1, 0, off) + line("b", 1, 0, off) + line("c", 1, 0, off)
	for trace, want := range map[string]string{
		line("a", 2, 750, on) + line("c", 2, 750, on) + line("b", 2, 800, on) + line("a", 3, 1000, last) + line("b", 3, 1000, "") + line("c", 3, 1700, ""):  "[a b c] gap from 750ms to 1s",
		line("c", 2, 700, on) + line("a", 2, 1000, last) + line("b", 2, 1050, on) + line("c", 3, 1300, "") + line("b", 3, 1700, ""):                         "[a b c] gap from 1s to 1.7s",
		line("a", 2, 750, on) + line("c", 2, 750, on) + line("a", 3, 990, off) + line("a", 4, 1000, last) + line("b", 2, 1000, "") + line("c", 3, 1700, ""): "",
	} {
		if got := judge(t, "for: 300ms, over: all, processes: [a, b, c], at_least: 2, when: p.held", start+trace); got != want {
			t.Errorf("%sgot %q, want %q", trace, got, want)
		}
	}
}
