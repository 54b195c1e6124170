package check

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// told writes an event at a reading in milliseconds, whose HLC is at another.
func told(process string, seq int, at, hlc int64, rest string) string {
	return fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"hlc":[%d,1]%s}`+"\n", process, seq, at*1e6, hlc*1e6, rest)
}

func TestEpsilonProvesNothingOfASenderWhoseMessageCameEarly(t *testing.T) {
	set, err := rules.Parse([]byte("epsilon: 5ms\nrules: [{name: r, "+listed+"}]"), "")
	if err != nil {
		t.Fatal(err)
	}
	const held, free = `,"state":{"held":true}`, `,"state":{"held":false}`
	const heard = `,"received":["a:1:1:300000000:300000000:1"]`
	both := told("a", 1, 300, 300, free) + told("a", 2, 1000, 1000, held) + told("a", 3, 1100, 1100, free) +
		told("b", 1, 300, 300, free) + told("b", 2, 1000, 1000, held) + told("b", 3, 1100, 1100, free)
	for name, c := range map[string]struct {
		trace  string
		proven int
	}{
		"a third hears from a in time":     {both + told("c", 1, 301, 301, heard), 1},
		"a third hears from a 300ms early": {both + told("c", 1, 0, 301, heard), 0},
		"an export says that one did":      {both + told("c", 7, 0, 1, `,"doubt":{"early":[{"process":"a","incarnation":"1","seq":1,"time":"0","by":"300000000"}]}`), 0},
	} {
		found, err := Run(t.Context(), set, strings.NewReader(c.trace), func(*verdict.Verdict) {})
		if err != nil || found.Proven != c.proven || found.Proven+found.Possible != 1 {
			t.Errorf("%s: %+v, %v", name, found, err)
		}
	}
}
