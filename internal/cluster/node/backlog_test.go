package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/sdk"
)

const (
	cheapRule = "epsilon: 1s\nmax_silence: 4s\nrules:\n  - {name: cheap, over: all, processes: [shared], when: p.n < 0}\n"
	// Every two states within epsilon must be compared.
	costlyRule = "  - {name: costly, over: pairs, processes: [posted, streamed, shared], when: 'string(a.n * b.n).matches(\"x\")'}\n"
)

func TestOnlyTheProcessesOfARuleThatIsFarBehindAreRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("it keeps a core busy for longer than max_silence")
	}
	for shards := 1; shards <= 3; shards += 2 {
		t.Run(fmt.Sprint("shards: ", shards), func(t *testing.T) { overloadOneRule(t, shards) })
	}
}

func overloadOneRule(t *testing.T, shards int) {
	t.Helper()
	m, seqs := startAll(plan(t, 1, shards, cheapRule+costlyRule))[0], map[string]int{}
	// A process whose request is refused offers the same seq again.
	post := func(process string, count int) api.Code {
		var body strings.Builder
		for seq := seqs[process] + 1; seq <= seqs[process]+count; seq++ {
			fmt.Fprintf(&body, `{"process":%q,"seq":%d,"time":%d,"state":{"n":%d}}`+"\n", process, seq, time.Now().UnixNano(), seq)
		}
		code := m.postOnce(body.String())
		if code == "" {
			seqs[process] += count
		} else if process == "shared" || code != api.CodeOverloaded {
			t.Fatalf("%s got %q", process, code)
		}
		return code
	}
	streamed, err := sdk.Connect([]string{m.config.Address}, "streamed")
	if err != nil {
		t.Fatal(err)
	}
	defer streamed.Close()
	flush := func(count int, patience time.Duration) error {
		for n := range int64(count) {
			if err := streamed.Set(sdk.Int("n", n)); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		return streamed.Flush(ctx)
	}
	if err := flush(10_000, time.Minute); err != nil {
		t.Fatal(err)
	}
	post("posted", 10_000)
	post("shared", 10_000)
	var admitted [2]time.Time
	await.Until(t, "refusals for longer than max_silence", func() bool {
		post("shared", 1)
		if post("posted", 100) == "" {
			admitted[0] = time.Now()
		}
		if flush(100, 200*time.Millisecond) == nil {
			admitted[1] = time.Now()
		}
		return min(time.Since(admitted[0]), time.Since(admitted[1])) > 5*time.Second
	})
	m.applyRules(cheapRule)
	await.Until(t, "the refusals to end", func() bool { return post("posted", 1) == "" && flush(1, 200*time.Millisecond) == nil })
}
