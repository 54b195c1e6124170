package jsonl

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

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

func TestUTF16IsReadExactlyOrRefusedWithItsLine(t *testing.T) {
	for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		read := func(name ...uint16) (ev event.Event, _ error) {
			var file []byte
			for _, unit := range slices.Concat(utf16.Encode([]rune("\ufeff\n{\"process\":\"")), name, utf16.Encode([]rune(`","seq":1,"time":5}`))) {
				file = order.AppendUint16(file, unit)
			}
			err := NewReader(iotest.OneByteReader(bytes.NewReader(file))).Next(&ev)
			return ev, err
		}
		if ev, err := read(0xd83d, 0xde00, 0xfffd); err != nil || ev.Process != "\U0001F600\ufffd" {
			t.Errorf("read %q, %v", ev.Process, err)
		}
		for _, half := range []uint16{0xd83d, 0xdce4} {
			ev, err := read('a', half)
			if bad, ok := errors.AsType[*LineError](err); !ok || bad.Line != 2 {
				t.Errorf("%#x was read as %q, %v", half, ev.Process, err)
			}
		}
	}
}
