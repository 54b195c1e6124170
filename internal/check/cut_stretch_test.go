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
