package jsonl

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func parseTime(text string) (string, error) {
	var ev event.Event
	err := ParseEvent(fmt.Appendf(nil, `{"process":"a","seq":1,"time":%q}`, text), &ev)
	return FormatTime(ev.Time), err
}

func TestTimesAsLoggersWriteThem(t *testing.T) {
	for _, text := range []string{
		"2017-01-01T00:00:00.2Z", "2017-01-01t00:00:00.2z", "2017-01-01T00:00:00.200+0000", "2017-01-01 05:30:00,200+0530",
		"2016-12-31 19:00:00.2-05", "2017-01-01 01:00:00.2 +0100 CET", "2017-01-01 00:00:00.2 UTC",
		"2016-12-31T23:59:60.2Z", "2017-01-01T00:59:60.2+01:00",
	} {
		if got, err := parseTime(text); got != "2017-01-01T00:00:00.200000000Z" || err != nil {
			t.Errorf("%s is %s, %v", text, got, err)
		}
	}
}

func TestDoubtfulTimesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"2016-12-31T12:00:60Z":      "RFC 3339",
		"2016-12-31 23:59:59 CST":   "with a zone",
		"2016-02-30T00:00:00+0000":  "RFC 3339",
		"2016-12-31T23:59:59+01000": "RFC 3339",
		"1470150004000000":          "Unix microseconds",
		"946684801234":              "Unix milliseconds",
		"1470150004.5":              "Unix seconds",
	} {
		if _, err := parseTime(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

// Times in the product's own form take a short cut each way, which must agree with the time package.
func TestTimesAreWrittenAndReadAsTheTimePackageDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s, ns := scanner{}, int64(0)
	for i := range 50_000 {
		if ns += random.Int64N(1e9 << random.IntN(12)); i%100 == 0 {
			ns = random.Int64N(event.MaxTime)
		}
		text := AppendTime(nil, ns)
		if want := time.Unix(0, ns).UTC().Format("2006-01-02T15:04:05.000000000Z"); string(text) != want {
			t.Fatalf("%s was written as %s", want, text)
		}
		if i%2 == 0 {
			text[random.IntN(len(text))] = "0169:;./Zx"[random.IntN(10)]
		}
		want, valid := parseDate(text)
		s.b, s.at, s.err = fmt.Appendf(nil, "%q", text), 0, nil
		if got := s.time("time"); valid != (s.err == nil) || valid && got != want.UnixNano() && got != math.MaxInt64 {
			t.Fatalf("%s was read as %d, %v", text, got, s.err)
		}
	}
}

func TestTheUnitOfAMeasuredClockIsNotGuessed(t *testing.T) {
	const line = `{"process":"a","seq":1,"time":1700000000123456`
	if ParseEvent([]byte(line+"}"), new(event.Event)) == nil {
		t.Error("microseconds were accepted")
	}
	if err := ParseEvent([]byte(line+`,"steady":[1,2]}`), new(event.Event)); err != nil {
		t.Error(err)
	}
}
