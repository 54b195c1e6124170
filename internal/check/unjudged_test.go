package check

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// stream writes a process that is in a state from one millisecond to another.
func stream(process string, from, to int, held, last bool) string {
	return fmt.Sprintf(`{"process":%q,"seq":1,"time":%d,"state":{"held":%t}}`+"\n"+`{"process":%[1]q,"seq":2,"time":%[4]d,"last":%t}`+"\n",
		process, from*1e6, held, to*1e6, last)
}

// judge returns what is not clear, with spans joined where they touch, and fails if a predicate's verdicts are out of order.
func judge(t *testing.T, rule, trace string) string {
	t.Helper()
	set, err := rules.Parse([]byte("epsilon: 5ms\ntopology: [[a, b]]\nrules: [{name: r, "+rule+"}]"), "")
	if err != nil {
		t.Fatal(err)
	}
	var found []string
	reached, open := map[string]int64{}, map[string]int{}
	_, err = Run(t.Context(), set, strings.NewReader(trace), func(v *verdict.Verdict) {
		name := fmt.Sprint(v.Processes)
		if v.From < reached[name] {
			t.Errorf("%s goes back from %d to %d", name, reached[name], v.From)
		}
		// Where a span is cut says nothing.
		before, joins := open[name+v.Reason.String()]
		joins = joins && v.From == reached[name] && before == len(found)-1
		reached[name] = max(v.From, v.To)
		from := time.Duration(v.From).Round(time.Millisecond)
		switch v.Status {
		case verdict.Violated:
			found = append(found, fmt.Sprint(name, " violated at ", from))
		case verdict.Uncertain:
			if !joins {
				open[name+v.Reason.String()] = len(found)
				found = append(found, fmt.Sprint(name, " ", v.Reason, " from ", from, " to "))
			}
			start, _, _ := strings.Cut(found[len(found)-1], " to ")
			found[len(found)-1] = fmt.Sprint(start, " to ", time.Duration(v.To).Round(time.Millisecond))
		case verdict.Clear:
			clear(open)
		}
	})
	if err != nil {
		return err.Error()
	}
	return strings.Join(found, "; ")
}

const (
	listed     = "over: pairs, processes: [a, b], when: a.held && b.held"
	neighbours = "over: neighbours, when: a.held && b.held"
	anyTwo     = `over: pairs, processes: ["?"], when: a.held && b.held`
	allListed  = "over: all, processes: [c, b, a], when: p.held"
	everyone   = `over: all, processes: ["?"], when: p.held`
)

func TestWhatIsNotJudgedIsUncertain(t *testing.T) {
	long := stream("b", 0, 60_000, false, false)
	for _, c := range []struct{ name, rule, trace, want string }{
		{"a holder falls silent", listed, stream("a", 0, 1000, true, false) + long, "[a b] gap from 1s to 1m0s"},
		{"a neighbour does", neighbours, stream("a", 0, 1000, true, false) + long, "[a b] gap from 1s to 1m0s"},
		{"the other ends properly", anyTwo, stream("a", 0, 1000, true, false) + stream("b", 0, 2001, false, true), "[a b] gap from 1s to 2.001s"},
		{"a holder ends properly", listed, stream("a", 0, 1000, true, true) + long, ""},
		{"the file is cut", listed, stream("a", 0, 59_000, true, false) + long, ""},
		{"one starts late", listed, stream("a", 50_000, 60_000, true, false) + long, ""},
		{"one of three falls silent", anyTwo, stream("a", 0, 1000, true, false) + long + stream("c", 0, 60_000, false, false),
			"[a b] gap from 1s to 1m0s; [a c] gap from 1s to 1m0s"},
		{"one of all does", allListed, stream("a", 0, 9000, true, false) + long + stream("c", 0, 2000, true, false), "[c b a] gap from 2s to 1m0s"},
		{"one of a pattern does", everyone, stream("a", 0, 1000, true, false) + long, "[a b] gap from 1s to 1m0s"},
		{"no time is shared", listed, stream("a", 0, 100, true, true) + stream("b", 200, 300, true, true), "[a b] gap from 100ms to 300ms"},
		{"and the order is the rule's", allListed, stream("a", 0, 100, true, true) + long + stream("c", 200, 300, true, true), "[c b a] gap from 100ms to 1m0s"},
		{"only epsilon is shared", listed, stream("a", 0, 100, true, false) + stream("b", 102, 300, true, false),
			"[a b] violated at 102ms; [a b] gap from 102ms to 300ms"},
		{"an outage after a member has left", everyone, stream("a", 0, 1000, false, true) + stream("b", 0, 60_000, true, false), "[b] violated at 1s"},
		{"an outage before one joins", everyone, stream("a", 0, 60_000, true, false) + stream("b", 9000, 60_000, false, false), "[a] violated at 0s"},
		{"silence after one has left", everyone, stream("a", 0, 1000, false, true) + long + stream("c", 0, 5000, false, false), "[b c] gap from 5s to 1m0s"},
		{"members follow one another", anyTwo, stream("a", 0, 1000, true, true) + long + stream("c", 5000, 60_000, true, false), ""},
	} {
		if got := judge(t, c.rule, c.trace); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestTracesThatCannotBeJudgedAreErrors(t *testing.T) {
	one := stream("a", 0, 1000, true, true)
	inSeconds := strings.NewReplacer("1000000,", "1470150004,", "2000000,", "1470150604,")
	for _, c := range []struct{ rule, trace, want string }{
		{anyTwo, one + stream("bb", 0, 1000, true, true), `makes no predicate: a pair needs two processes, and only "a"`},
		{anyTwo, one + stream("b", 2000, 3000, true, true), "makes no predicate: no two"},
		{everyone, stream("bb", 0, 1000, true, true), "no process in the trace matches"},
		{listed, "", "no events"},
		{listed, inSeconds.Replace(stream("a", 1, 2, true, true) + stream("b", 1, 2, false, true)), "Unix seconds"},
	} {
		if got := judge(t, c.rule, c.trace); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", c.rule, got, c.want)
		}
	}
	for _, file := range []string{"rules: []", "topology: [[a, a]]\nrules: [{name: r, " + neighbours + "}]"} {
		set, err := rules.Parse([]byte("epsilon: 5ms\n"+file), "")
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Run(t.Context(), set, strings.NewReader(one), func(*verdict.Verdict) {}); err == nil {
			t.Errorf("%q passed", file)
		}
	}
}

func TestStreamsMayStartAtAnySeq(t *testing.T) {
	for trace, want := range map[string]string{
		// b has heard of an event from before the file.
		`{"process":"a","seq":501,"time":0,"hlc":[10,0],"state":{"held":true}}
		 {"process":"b","seq":71,"time":0,"hlc":[10,0],"state":{"held":true},"received":[{"process":"a","seq":400,"untimed":true}]}
		 {"process":"a","seq":502,"time":100000000,"hlc":[100000000,0]}
		 {"process":"b","seq":72,"time":100000000,"hlc":[100000000,0]}`: "[a b] violated at 0s",
		// Its state is unknown until it gives one.
		`{"process":"a","seq":501,"time":0,"state":{"held":true}}
		 {"process":"b","seq":71,"time":0}
		 {"process":"b","seq":72,"time":50000000,"state":{"held":false}}
		 {"process":"a","seq":502,"time":100000000}
		 {"process":"b","seq":73,"time":100000000}`: "[a b] gap from 0s to 55ms",
		// The state does not carry over into an incarnation whose start is missing.
		`{"process":"a","seq":1,"time":0,"state":{"held":false}}
		 {"process":"b","seq":1,"time":0,"state":{"held":true}}
		 {"process":"a","seq":2,"time":10000000}
		 {"process":"a","incarnation":2,"seq":9,"time":50000000}
		 {"process":"a","incarnation":2,"seq":10,"time":100000000}
		 {"process":"b","seq":2,"time":100000000}`: "[a b] gap from 5ms to 100ms",
	} {
		if got := judge(t, listed, trace); got != want {
			t.Errorf("%s\ngot %q, want %q", trace, got, want)
		}
	}
}
