package check

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// a's clock is 2 ms fast, which its offset admits until round falseFrom. Only the chains through r, which has no offset,
// contradict it then, by less than epsilon. The states never overlap, so none may be proven.
func TestAFalseOffsetThatAChainContradictsProvesNothing(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	set, err := rules.Parse([]byte("epsilon: 5ms\nrules: [{name: r, "+listed+"}]"), "")
	if err != nil {
		t.Fatal(err)
	}
	const falseFrom, us = 12_000, int64(1000)
	var trace strings.Builder
	stamp := func(process string, seq, time, hlc int64, count int) string {
		return fmt.Sprintf(`"process":%q,"seq":%d,"time":%d,"hlc":[%d,%d]`, process, seq, time, hlc, count)
	}
	for n := int64(1); n < falseFrom+500; n++ {
		at, admitted := n*20_000*us, 2000*us
		if n >= falseFrom {
			admitted = 0
		}
		fast := at + 2000*us
		sent, relayed := stamp("a", 2*n-1, fast, fast, 0), stamp("r", n, at+10*us, fast, 1)
		fmt.Fprintf(&trace, `{%s,"offset":[%d,%d],"state":{"held":true}}`+"\n", sent, admitted-us, admitted+us)
		fmt.Fprintf(&trace, `{%s,"received":[{%s}]}`+"\n", relayed, sent)
		fmt.Fprintf(&trace, `{%s,"offset":[-1000,1000],"state":{"held":false},"received":[{%s}]}`+"\n", stamp("b", 3*n-2, at+20*us, fast, 2), relayed)
		fmt.Fprintf(&trace, `{%s,"state":{"held":false}}`+"\n", stamp("a", 2*n, fast+500*us, fast+500*us, 0))
		fmt.Fprintf(&trace, `{%s,"state":{"held":true}}`+"\n", stamp("b", 3*n-1, fast+us, fast+us, 0))
		fmt.Fprintf(&trace, `{%s,"state":{"held":false}}`+"\n", stamp("b", 3*n, fast+500*us, fast+500*us, 0))
	}
	defer func(size int) { blockBytes = size }(blockBytes)
	for _, blockBytes = range []int{16 << 20, 100_000} {
		found, err := Run(t.Context(), set, strings.NewReader(trace.String()), func(v *verdict.Verdict) {
			if v.Status == verdict.Violated && (v.Proven || v.From < falseFrom*20_000*us) {
				t.Fatalf("in blocks of %d bytes: %+v", blockBytes, v)
			}
		})
		if err != nil || found.Possible != 500 {
			t.Errorf("in blocks of %d bytes: %+v, %v", blockBytes, found, err)
		}
	}
}
