package jsonl

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// BenchmarkReadFrames does what a request's body, or a block of a trace, goes through.
func BenchmarkReadFrames(b *testing.B) {
	const towers, events = 600, 18_000
	var text []byte
	for n := range events {
		text = fmt.Appendf(text, `{"process":"tower-%d","seq":%d,"time":%d,"hlc":[%[3]d,0],"offset":[-50000,50000],"state":{"channel":%d},`+
			`"received":[{"process":"tower-%d","seq":%[2]d,"time":%[6]d,"hlc":[%[6]d,0]}]}`+"\n",
			n%towers, 1000+n/towers, 1790000000e9+int64(n)*800, n*7%64, (n+1+n/towers%6)%towers, 1789999999e9+int64(n)*800)
	}
	b.ReportAllocs()
	for b.Loop() {
		var framer Framer
		var ev event.Event
		for r := NewReader(bytes.NewReader(text)); r.Line() < events; {
			if err := r.Next(&ev); err != nil {
				b.Fatal(err)
			}
			if err := framer.Add(&ev, r.Line()); err != nil {
				b.Fatal(err)
			}
		}
		framer.Flush()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*events), "ns/event")
}

func TestUnusualSpellingsAreReadAlike(t *testing.T) {
	var want, got event.Event
	const usual = `{"process":"a","seq":1,"time":5,"offset":[-7,0],"state":{"x":-3,"y":0}}`
	const unusual = ` { "\u0070rocess" : "a", "seq" :1, "hlc": null, "time": "5", "offset" : [ "-7", -0 ], "state": {"y": -0, "x": -3} } `
	if err := errors.Join(ParseEvent([]byte(usual), &want), ParseEvent([]byte(unusual), &got)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, number := range []string{"- 7", "-", "-07", "--7", `-"7"`} {
		if err := ParseEvent(fmt.Appendf(nil, `{"process":"a","seq":1,"time":5,"state":{"x":%s}}`, number), &got); err == nil {
			t.Errorf("%s was accepted", number)
		}
	}
}
