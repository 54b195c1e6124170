package poll

import (
	"fmt"
	"strings"
	"testing"
)

func TestValuesThatDifferNeverBecomeEqualAndEqualAnswersAgree(t *testing.T) {
	for _, c := range []struct{ body, source, state, trouble string }{
		{"{\"v\": \"M\xe4rz\"}", `body.v`, "", "Unicode"},
		{`{"v": ["M\udce4rz"]}`, `body.v`, "", "Unicode"},
		{`{"M\udce4rz": 1, "M\udcfcrz": 2}`, `size(body)`, "", "Unicode"},
		{`{"v": 42540766411282592856903984951653826561}`, `body.v`, "", "64 bits"},
		{`{"v": 1e400}`, `body.v`, "", "64 bits"},
		{`{"unused": ["\udce4", 1e400], "v": 1e30}`, `body.v > 1.0`, `{"v":true}`, ""},
		{"\ufeff" + `{"v": 1}`, `body.v`, `{"v":1}`, ""},
		{`{"m": {"e": 0, "b": 0, "f": 0, "a": 0, "d": 0, "c": 0, "i": 0, "h": 0, "g": 0}}`, `body.m.map(k, k).join()`, `{"v":"abcdefghi"}`, ""},
	} {
		expression, err := Compile(`{"v": ` + c.source + `}`)
		if err != nil {
			t.Fatal(err)
		}
		if state, err := expression.evaluate(200, []byte(c.body)); state != c.state || !strings.Contains(fmt.Sprint(err), c.trouble) {
			t.Errorf("%s of %q gave %s, %v", c.source, c.body, state, err)
		}
	}
}
