package client

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

func TestEachRequestIsToldTheRestOfItsArrival(t *testing.T) {
	const trace = `{"process":"a","seq":1,"time":10}
{"process":"b","seq":1,"time":10,"arrived":99}
{"process":"a","seq":2,"time":50}
{"process":"b","seq":2,"time":20,"arrived":99}
{"process":"b","seq":3,"time":30,"arrived":100}
{"process":"b","seq":4,"time":35,"arrived":100}
{"process":"a","seq":3,"time":20,"state":{"went":"back"}}
{"process":"a","seq":4,"time":30,"sequel":45}
{"process":"a","seq":5,"time":35,"sequel":null}
{"process":"a","seq":6,"time":40}
{"process":"a","incarnation":2,"seq":1,"time":60}
{"process":"a","incarnation":2,"seq":2,"time":70}
{"process":"c","seq":1,"time":10}
{"process":"c","seq":2,"time":20}
{"process":"c","seq":3,"time":130,"step":100}
{"process":"c","seq":4,"time":140}
`
	sequels := ReadSequels(strings.NewReader(trace + "a bad line"))
	var got []int64
	for line := range strings.Lines(trace) {
		var ev event.Event
		if err := jsonl.ParseEvent(sequels.mark([]byte(line), []int{len(got) + 1}), &ev); err != nil {
			t.Fatal(err)
		}
		got = append(got, ev.Measured.Sequel)
	}
	if want := []int64{50, 20, 0, 0, 35, 0, 40, 45, 40, 0, 70, 0, 40, 40, 140, 0}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
