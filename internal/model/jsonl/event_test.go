package jsonl

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	typical = `{"process":"tower-7","seq":42,"time":1790000000001100000,"hlc":[1790000000001300000,1],"state":{"channel":11},` +
		`"received":[{"process":"tower-8","seq":90,"time":1790000000001300000,"hlc":[1790000000001300000,0]}]}`
	everything = `{"process":"t\u00f6wer \"7\"","incarnation":"18446744073709551615","seq":"42","time":"2026-09-21T16:13:20.0011+02:00",` +
		`"hlc":["1790000000001300001",1],"offset":[-40000,"55000"],"left":9,"contested":[7,"1970-01-01T00:00:01Z"],"gap":true,"last":true,"step":-5,"slewing":true,"sequel":8,` +
		`"state":{"z":null,"big":-9223372036854775808,"on":true,"off":false,"f":2.0,"s":"é","inf":{ "double" : "-Inf" }},` +
		`"received":[{"process":"b","incarnation":3,"seq":9},{"process":"c","seq":1,"time":7,"hlc":[7,0]}],` +
		`"measured":{"wall":"1744817139545250561","acked":40,"bounds":[{"ref":5,"lo":-1,"hi":2}]}}`
)

func mustState(tb testing.TB, fields ...event.Field) event.State {
	tb.Helper()
	s, err := event.NewState(fields...)
	if err != nil {
		tb.Fatal(err)
	}
	return s
}

func field(name string, kind event.Kind, bits uint64, text string) event.Field {
	return event.Field{Name: name, Value: event.Value{Kind: kind, Bits: bits, Text: text}}
}

func TestEveryFieldIsReadExactly(t *testing.T) {
	want := event.Event{
		Stream: event.Stream{Process: `töwer "7"`, Incarnation: math.MaxUint64}, Seq: 42, Time: 1790000000001100000,
		HLC: event.HLC{L: 1790000000001300001, C: 1}, HasOffset: true, Offset: event.Range{Lo: -40000, Hi: 55000},
		Gap: true, Last: true, Step: -5, HasState: true, Standing: event.Standing{Left: 9, Contested: event.Range{Lo: 7, Hi: 1e9}},
		State: mustState(t, field("z", event.Null, 0, ""), field("big", event.Int, 1<<63, ""), field("on", event.Bool, 1, ""),
			field("off", event.Bool, 0, ""), field("f", event.Float, math.Float64bits(2), ""), field("s", event.String, 0, "é"),
			field("inf", event.Float, math.Float64bits(math.Inf(-1)), "")),
		Received: []event.Stamp{
			{Stream: event.Stream{Process: "b", Incarnation: 3}, Seq: 9},
			{Stream: event.Stream{Process: "c", Incarnation: 1}, Seq: 1, Full: true, Time: 7, HLC: event.HLC{L: 7}},
		},
		Measured: event.Measurement{Slewing: true, Sequel: 8, N: 1, Wall: 1744817139545250561, Acked: 40, Bounds: [4]event.Bound{{Ref: 5, Range: event.Range{Lo: -1, Hi: 2}}}},
	}
	for _, line := range [][]byte{[]byte(everything), AppendEvent(nil, &want)} {
		var got event.Event
		if err := ParseEvent(line, &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s\n got %+v, %v\nwant %+v", line, got, err, want)
		}
	}
}

func TestBadEventsNameTheirCause(t *testing.T) {
	const start = `{"process":"a","seq":1,"time":5`
	for line, want := range map[string]string{
		`[]`:                                                "JSON object",
		`{"process":"a","time":5}`:                          `needs "seq"`,
		`{"process":"a","seq":0}`:                           "from 1 to",
		`{"process":""}`:                                    "name is empty",
		"{\"process\":\"\xe9\"}":                            "not UTF-8",
		`{"time":1790000000.25}`:                            "Unix seconds",
		`{"time":1.79e18}`:                                  "whole Unix nanoseconds",
		`{"time":-1}`:                                       "1970",
		`{"time":"9999-01-01T00:00:00Z"}`:                   "2116",
		`{"time":"2026-09-21T14:13:20"}`:                    "with a zone",
		`{"process":"a","seq":1,"time":1790000000}`:         "Unix seconds",
		`{"process":"a","seq":1,"time":1790000000123}`:      "Unix milliseconds",
		`{"process":"a","seq":1,"time":"1790000000123456"}`: "Unix microseconds",
		start:                                         "the line ends",
		start + `}{}`:                                 "needs its own line",
		start + `} x`:                                 "end of the line",
		start + `,"Seq":1}`:                           `no field "Seq"`,
		start + `,"seq":1}`:                           "twice",
		start + `,"offset":[2,1]}`:                    "may not exceed",
		start + `,"contested":[2,1]}`:                 "ends before",
		start + `,"offset":[0.001,1]}`:                "nanoseconds",
		start + `,"state":{"x":{}}}`:                  "flat",
		start + `,"state":{"x":1,"x":2}}`:             "twice",
		start + `,"state":{"x":01}}`:                  "expected a number",
		start + `,"state":{"x":9223372036854775808}}`: "as a string",
		start + `,"state":{"x":"` + strings.Repeat("x", event.MaxStateBytes) + `"}}`:      "limit",
		start + `,"received":[{"process":"b","seq":1}]}`:                                  `needs an "hlc"`,
		start + `,"hlc":[5,0],"received":[{"process":"b","seq":1,"time":5}]}`:             `both "time" and "hlc"`,
		start + `,"hlc":[5,0],"received":[{"process":"b","seq":1,"hlc":[4,0]}]}`:          `both "time" and "hlc"`,
		start + `,"hlc":[5,0],"received":[{"process":"b","seq":1}]}`:                      `both "time" and "hlc"`,
		start + `,"hlc":[5,0],"received":[{"process":"b","seq":1,"time":5,"hlc":[5,0]}]}`: "must exceed",
	} {
		if err := ParseEvent([]byte(line), new(event.Event)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80s: got %v, want %q", line, err, want)
		}
	}
}

func TestAnExportKeepsTheStampsThatWereSavedWithoutTimes(t *testing.T) {
	for name, measured := range map[string]event.Measurement{
		"from the SDK":           {N: 1, Bounds: [4]event.Bound{{Ref: 5}}},
		"posted":                 {Arrived: 9},
		"from the first release": {},
	} {
		want := event.Event{
			Stream: event.Stream{Process: "a", Incarnation: 1}, Seq: 2, Time: 5, HLC: event.HLC{L: 5}, Measured: measured,
			Received: []event.Stamp{{Stream: event.Stream{Process: "b", Incarnation: 1}, Seq: 7}},
		}
		var got event.Event
		line := AppendEvent(nil, &want)
		if err := ParseEvent(line, &got); err != nil || !reflect.DeepEqual(got.Received, want.Received) {
			t.Errorf("%s: %s gives %+v, %v", name, line, got.Received, err)
		}
		// Earlier releases' exports have no mark.
		if marked := strings.Contains(string(line), "untimed"); marked != (measured == event.Measurement{}) {
			t.Errorf("%s: %s", name, line)
		}
	}
}

func TestTimesHaveNineDigits(t *testing.T) {
	for _, ns := range []int64{0, -1, 1, 59_999_999_999, 60e9, 1744817139545250561, math.MaxInt64, -event.MaxTime, math.MinInt64, event.MaxTime} {
		if got, want := FormatTime(ns), time.Unix(0, ns).UTC().Format("2006-01-02T15:04:05.000000000Z"); got != want {
			t.Errorf("%d is %s, not %s", ns, want, got)
		}
	}
}

func TestToyTimesAreLegal(t *testing.T) {
	for _, ns := range []int64{0, 1000, 1e9, 15e8, 1e12, 5e12, 1e15} {
		if err := ParseEvent(fmt.Appendf(nil, `{"process":"a","seq":1,"time":%d}`, ns), new(event.Event)); err != nil {
			t.Error(err)
		}
	}
}

func TestReaderTakesWindowsFiles(t *testing.T) {
	text := "# a trace\r\n\r\n" + typical + "\r\n  \r\n" + typical + "\r\n{oops"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	for _, input := range []string{text, "\ufeff" + text, utf16} {
		r := NewReader(strings.NewReader(input))
		var ev event.Event
		for _, line := range []int{3, 5} {
			if err := r.Next(&ev); err != nil || r.Line() != line || ev.Seq != 42 {
				t.Fatalf("line %d: got line %d, seq %d, %v", line, r.Line(), ev.Seq, err)
			}
		}
		if bad, ok := errors.AsType[*LineError](r.Next(&ev)); !ok || bad.Line != 6 {
			t.Errorf("got %v, want an error on line 6", bad)
		}
		if err := r.Next(&ev); !errors.Is(err, io.EOF) {
			t.Errorf("got %v at the end", err)
		}
	}
	if _, err := NewReader(bytes.NewReader(make([]byte, MaxLineBytes+1))).Bytes(); !errors.Is(err, ErrTooLong) {
		t.Errorf("got %v for a long line", err)
	}
}

func TestFramerCutsWhereItMust(t *testing.T) {
	var f Framer
	for i, rest := range []string{
		`"a","seq":1`, `"b","seq":1`, `"a","seq":2`, `"a","seq":3,"measured":{"acked":2}`, `"a","seq":3`,
		`"a","incarnation":2,"seq":1,"last":true`, `"a","incarnation":2,"seq":2,"hlc":[5,0]`,
	} {
		var ev event.Event
		if err := errors.Join(ParseEvent([]byte(`{"time":1,"process":`+rest+`}`), &ev), f.Add(&ev, i+1)); err != nil {
			t.Fatal(err)
		}
	}
	stale := event.Event{Stream: event.Stream{Process: "a", Incarnation: 2}, Seq: 3, HLC: event.HLC{L: 5}}
	if err := f.Add(&stale, 8); err == nil {
		t.Error("an hlc that does not rise was taken")
	}
	var got []string
	for _, frame := range f.Flush() {
		got = append(got, fmt.Sprint(frame.Process, frame.Lines, frame.Key, frame.Measured.Acked))
	}
	if want := "a[1 3] true 0|a[4] true 2|a[5] true 0|a[6] true 0|a[7] true 0|b[2] true 0"; strings.Join(got, "|") != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func sampleViolation(tb testing.TB) *verdict.Verdict {
	tb.Helper()
	state := mustState(tb, field("channel", event.Int, 11, ""))
	return &verdict.Verdict{
		Predicate: &verdict.Predicate{Rule: "clash", Processes: []string{"a", "b"}, Epsilon: 5 * time.Millisecond},
		Status:    verdict.Violated, Proven: true, Measured: true, From: 1744817139545250561,
		Intervals: []verdict.Interval{
			{Stream: event.Stream{Process: "a", Incarnation: 1}, Seq: 41, Start: 1744817139000000000, Open: true, State: state},
			{Stream: event.Stream{Process: "b", Incarnation: 2}, Seq: 7, Start: 1744817139545250561, End: 1744817139545250562, State: state},
		},
	}
}

func TestVerdictsRoundTrip(t *testing.T) {
	v := sampleViolation(t)
	folded := *v
	folded.Folded, folded.To, folded.Proven = true, v.From+1, false
	const want = `{"rule":"clash","processes":["a","b"],"status":"violated","certainty":"proven","basis":"measured",` +
		`"from":"2025-04-16T15:25:39.545250561Z","epsilon":"5ms","cursor":"c1","intervals":[{"process":"a","incarnation":1,"seq":41,` +
		`"start":"2025-04-16T15:25:39.000000000Z","end":null,"state":{"channel":11}},`
	if got := string(AppendVerdict(nil, v, "c1")); !strings.HasPrefix(got, want) {
		t.Errorf("got %s", got)
	}
	for _, v := range []*verdict.Verdict{
		v, &folded,
		{Predicate: v.Predicate, Status: verdict.Clear, From: -5, To: 9},
		{Predicate: v.Predicate, Status: verdict.Uncertain, Reason: verdict.Error, Message: "no such key: \"x\"\n", From: 5, To: 9},
	} {
		line := append([]byte(`{"later":[{"x":1}],`), AppendVerdict(nil, v, "c1")[1:]...)
		if got, cursor, err := ParseVerdict(line); err != nil || cursor != "c1" || !reflect.DeepEqual(got, v) || !json.Valid(line) {
			t.Errorf("%s: got %+v, %v", line, got, err)
		}
	}
}

// FuzzParseEvent holds that whatever is accepted is JSON, survives being
// written and read again, and makes a frame that decodes.
func FuzzParseEvent(f *testing.F) {
	f.Add([]byte(typical))
	f.Add([]byte(everything))
	f.Add(AppendVerdict(nil, sampleViolation(f), "c"))
	f.Fuzz(func(t *testing.T, line []byte) {
		if _, _, err := ParseVerdict(line); err == nil && !json.Valid(line) {
			t.Fatal("accepted a verdict that is not JSON")
		}
		var ev, again event.Event
		if ParseEvent(line, &ev) != nil {
			return
		}
		if err := ParseEvent(AppendEvent(nil, &ev), &again); err != nil || !json.Valid(line) || !reflect.DeepEqual(ev, again) {
			t.Fatalf("%+v became %+v, %v", ev, again, err)
		}
		var framer Framer
		var d event.Decoder
		if err := framer.Add(&ev, 1); err != nil {
			t.Fatal(err)
		}
		if d.Open(&framer.Flush()[0].Frame); !d.Next() {
			t.Fatal(d.Err())
		}
	})
}

func BenchmarkParseEvent(b *testing.B) {
	line, ev := []byte(typical), new(event.Event)
	b.SetBytes(int64(len(line)))
	b.ReportAllocs()
	for b.Loop() {
		if err := ParseEvent(line, ev); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkParseEventStandardLibrary(b *testing.B) {
	type stamp struct {
		Process   string
		Seq, Time json.Number
		HLC       [2]json.Number
	}
	line := []byte(typical)
	b.ReportAllocs()
	for b.Loop() {
		var ev struct {
			stamp
			State    map[string]any
			Received []stamp
		}
		if err := json.Unmarshal(line, &ev); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkAppendVerdict(b *testing.B) {
	v, line := sampleViolation(b), []byte(nil)
	b.ReportAllocs()
	for b.Loop() {
		line = AppendVerdict(line[:0], v, "c1")
	}
}
