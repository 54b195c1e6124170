package grant

import (
	"strings"
	"testing"
	"time"
)

func TestNodesThatShareWhatTheyTakeKeepToOneRate(t *testing.T) {
	const rate, seconds = 100_000, 60
	for _, size := range []int64{100, 7_000, 250_000} {
		terms := Terms{Name: "t", Processes: []string{"*"}, Rate: rate}
		nodes, now, taken := []*Grant{New(terms), New(terms), New(terms)}, time.Unix(1e9, 0), int64(0)
		for ms := range seconds * 1000 {
			now = now.Add(time.Millisecond)
			for i, g := range nodes {
				if g.Take("p", size, func() time.Time { return now }) == nil {
					taken += size
				}
				if ms%200 == 60*i {
					shared := g.Share()
					nodes[(i+1)%3].Hear(shared, now)
					nodes[(i+2)%3].Hear(shared, now)
				}
			}
		}
		// Each node may spend what was saved up, and then owe for one request.
		if most := rate*seconds + 3*(rate+size); taken < rate*(seconds-1) || taken > most {
			t.Errorf("in requests of %d bytes, %d were taken in %d s", size, taken, seconds)
		}
	}
}

func TestATokenSendsOnlyUnderItsNames(t *testing.T) {
	radio, setOnly := New(Terms{Name: "radio", Processes: []string{"cell-*", "hub"}}), New(Terms{Name: "s", Set: "s"})
	for process, want := range map[string]bool{"cell-1": true, "cell-a/b": true, "hub": true, "hub-2": false, "db": false} {
		if (radio.CheckProcess(process) == nil) != want || setOnly.CheckProcess(process) == nil || (*Grant)(nil).CheckProcess(process) != nil {
			t.Errorf("%s: %v", process, radio.CheckProcess(process))
		}
	}
}

func TestBadTermsAreRefused(t *testing.T) {
	some := []string{"a"}
	for want, terms := range map[string]Terms{
		"cannot name a token": {Name: "../x", Processes: some},
		"allow nothing":       {Name: "t"},
		"no processes":        {Name: "t", Set: "s", Rate: 5000},
		"from 1kB":            {Name: "t", Processes: some, Rate: -1},
		"cannot name a set":   {Name: "t", Set: "a b"},
		"malformed":           {Name: "t", Processes: []string{"a[*"}},
		"32 names":            {Name: "t", Processes: make([]string, 33)},
	} {
		if err := terms.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
