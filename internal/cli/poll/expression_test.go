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
		{`{"a": [340282366920938463463374607431768211455], "b": [7]}`, `body.a == body.b`, "", "64 bits"},
		{`{"a": [1e400]}`, `[7] != body.a`, "", "64 bits"},
		{`{"a": [1e400]}`, `[7] in [body.a]`, "", "64 bits"},
		{`{"a": {"k": ["\udce4"]}, "b": {"k": ["x"]}}`, `body.?a == body.?b`, "", "Unicode"},
		{`{"a": [{"id": 1e400, "name": "x"}]}`, `body.a.map(m, m.name) == ["x"]`, `{"v":true}`, ""},
		{`{"v": 1799526268.123456789}`, `body.v`, "", "rounded"},
		{`{"v": 9007199254740993.0}`, `body.v`, "", "rounded"},
		{`{"v": 9007199254740992.0, "w": 9007199254740993}`, `body.v == body.w`, "", "rounded"},
		{`{"v": 1e-400}`, `body.v == 0.0`, "", "rounded"},
		{`{"v": 0.93333333333333333333}`, `rounded.v > 0.9`, `{"v":true}`, ""},
		{`{"v": [0.30000000000000004, -0.2500000000000000000000, 0.00, 12.50E+1]}`, `body.v`, `{"v":[0.30000000000000004,-0.25,0.0,125.0]}`, ""},
		{"\ufeff" + `{"v": 1}`, `body.v`, `{"v":1}`, ""},
		{`{"m": {"e": 0, "b": 0, "f": 0, "a": 0, "d": 0, "c": 0, "i": 0, "h": 0, "g": 0}}`, `body.m.map(k, k).join()`, `{"v":"abcdefghi"}`, ""},
	} {
		expression, err := Compile(`{"v": ` + c.source + `}`)
		if err != nil {
			t.Fatal(err)
		}
		if state, err := expression.evaluate(answer{body: []byte(c.body)}); state != c.state || !strings.Contains(fmt.Sprint(err), c.trouble) {
			t.Errorf("%s of %q gave %s, %v", c.source, c.body, state, err)
		}
	}
}

func TestDecimalsThatDifferNeverBecomeEqual(t *testing.T) {
	expression, err := Compile(`body`)
	if err != nil {
		t.Fatal(err)
	}
	decimalOf := map[string]string{}
	for nanoseconds := range 2000 {
		decimal := fmt.Sprintf("1799526268.%09d", nanoseconds)
		state, err := expression.evaluate(answer{body: []byte(`{"v": ` + decimal + `}`)})
		if other, taken := decimalOf[state]; err == nil && taken {
			t.Fatalf("%s and %s both became %s", other, decimal, state)
		}
		decimalOf[state] = decimal
	}
	if len(decimalOf) < 3 {
		t.Errorf("the only states are %v", decimalOf)
	}
}
