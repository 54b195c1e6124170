package jsonl

import (
	"fmt"
	"strings"
	"testing"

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
