package jsonl

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestTextIsReadExactlyOrRefusedWithItsLine(t *testing.T) {
	for _, place := range []string{
		`{"process":"%s","seq":1,"time":5}`,
		`{"process":"a","seq":1,"time":5,"state":{"x":"%s"}}`,
		`{"process":"a","seq":1,"time":5,"state":{"%s":1}}`,
		`{"process":"a","seq":1,"time":5,"hlc":[9,0],"received":[{"process":"%s","seq":1,"time":1,"hlc":[1,0]}]}`,
	} {
		read := func(text string) (string, error) {
			var ev event.Event
			err := NewReader(strings.NewReader("\n" + fmt.Sprintf(place, text))).Next(&ev)
			return string(AppendEvent(nil, &ev)), err
		}
		for _, text := range []string{`\udce4`, `\ud83d`, `\ud83dx`, `\ud83d\u0041`, `\ude00\ud83d`, `\ud83d\ude00\uDE00`, `\\\udce4`} {
			_, err := read(text)
			if bad, ok := errors.AsType[*LineError](err); !ok || bad.Line != 2 || !strings.Contains(err.Error(), "surrogate") {
				t.Errorf("%s gave %v", fmt.Sprintf(place, text), err)
			}
		}
		for text, want := range map[string]string{`\ud83d\ude00`: "\U0001F600", `\ufffd`: "\ufffd", `\\udce4`: `\\udce4`} {
			if got, err := read(text); err != nil || !strings.Contains(got, `"`+want+`"`) {
				t.Errorf("%s came back as %s, %v", fmt.Sprintf(place, text), got, err)
			}
		}
	}
}
