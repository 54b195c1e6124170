package sdk_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/sdk"
)

func TestNoStampMakesItsReceiversEventsUnacceptable(t *testing.T) {
	c, taken := newCluster(t, 1), 0
	client, err := sdk.Dial(c.addrs)
	must(t, err)
	defer client.Close()
	extremes := []uint64{0, 1, 1 << 32, event.MaxTime - 1<<40, event.MaxTime - 1, event.MaxTime}
	for _, incarnation := range []uint64{0, 1, 1<<64 - 1} {
		for _, l := range extremes {
			for _, count := range extremes {
				var s sdk.Stamp
				if s.UnmarshalBinary(varint.AppendInts(varint.AppendUints([]byte("\x01\x02\x01x"), incarnation, 1, count), 5, int64(l)-5)) != nil {
					continue
				}
				taken++
				p, err := client.Process("a", sdk.WithIncarnation(uint64(taken)))
				must(t, err)
				p.Receive(s)
				save(t, p, 1)
				must(t, p.Close())
			}
		}
	}
	for _, ev := range c.events("a") {
		line := jsonl.AppendEvent(nil, &ev)
		if err := jsonl.ParseEvent(line, new(event.Event)); err != nil {
			t.Errorf("%v: %s", err, line)
		}
	}
	if taken == 0 {
		t.Error("no stamp was taken")
	}
}

// The monitor calls what hinges on a stamp that contradicts its event uncertain.
func TestARelayThatFindsNoRoomGivesAStampThatContradictsItsEvent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	origin, receiver := c.connect("origin"), c.connect("receiver")
	relay, heal := c.connectCutOff(sdk.WithBuffer(4096))
	var honest, marked, heard sdk.Stamp
	for marked = relay.Stamp(); marked.Seq() != honest.Seq(); {
		must(t, origin.Set(sdk.Int("n", 1)))
		heard = origin.Stamp()
		relay.Receive(heard)
		honest, marked = marked, relay.Stamp()
	}
	for _, s := range []sdk.Stamp{honest, marked, honest} {
		var copied sdk.Stamp
		b, _ := s.MarshalBinary()
		must(t, copied.UnmarshalBinary(b))
		receiver.Receive(copied)
	}
	save(t, receiver, 1)
	heal()
	must(t, flush(relay))
	named, l := c.events("a")[marked.Seq()-1], event.HLC{}
	l.L, l.C = heard.HLC()
	var last event.Stamp
	for _, ev := range c.events("receiver") {
		if len(ev.Received) > 0 && last.HLC.Less(ev.Received[0].HLC) {
			last = ev.Received[0]
		}
	}
	if !last.Full || last.Time != named.Time || !named.HLC.Less(last.HLC) || !l.Less(last.HLC) {
		t.Errorf("the stamp was saved as %+v; its event has HLC %v, and the relay had heard %v", last, named.HLC, l)
	}
}

func TestAStampInJSONIsOneThatEventsAccept(t *testing.T) {
	t.Parallel()
	p := newCluster(t, 1).connect(`t"ü`, sdk.WithIncarnation(1<<63))
	sent := p.Stamp()
	text, err := json.Marshal(sent)
	must(t, err)
	var ev event.Event
	must(t, jsonl.ParseEvent(fmt.Appendf(nil, `{"process":"b","seq":2,"time":1,"hlc":[%d,0],"received":[%s]}`, int64(event.MaxTime), text), &ev))
	var back sdk.Stamp
	must(t, json.Unmarshal(text, &back))
	if want := described(sent); ev.Received[0] != want || described(back) != want {
		t.Errorf("%s was read as %+v and %+v", text, ev.Received[0], described(back))
	}
}

func described(s sdk.Stamp) event.Stamp {
	l, c := s.HLC()
	return event.Stamp{Stream: event.Stream{Process: s.Process(), Incarnation: s.Incarnation()}, Seq: s.Seq(), Full: true, Time: s.Time(), HLC: event.HLC{L: l, C: c}}
}

func TestAStampIsReadFromEachJSONFormAndSavedWhole(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	want := event.Stamp{Stream: event.Stream{Process: "tower-8", Incarnation: 1}, Seq: 90, Full: true, Time: 1790000000001300001, HLC: event.HLC{L: 1790000000001300001, C: 2}}
	for i, text := range []string{
		`{"process":"tower-8","seq":90,"time":1790000000001300001,"hlc":[1790000000001300001,2]}`,
		`{"process":"tower-8","seq":"90","time":"1790000000001300001","hlc":["1790000000001300001","2"],"incarnation":null}`,
		`{"hlc":["2026-09-21T14:13:20.001300001Z",2],"time":"2026-09-21T16:13:20.001300001+02:00","seq":90,"incarnation":1,"process":"tower-8"}`,
	} {
		var s sdk.Stamp
		must(t, json.Unmarshal([]byte(text), &s))
		name := fmt.Sprint("p", i)
		p := c.connect(name)
		p.Receive(s)
		save(t, p, 1)
		if !slices.ContainsFunc(c.events(name), func(ev event.Event) bool { return slices.Contains(ev.Received, want) }) {
			t.Errorf("%s was saved as %+v", text, c.events(name))
		}
	}
}

func TestTheZeroStampIsNullInJSON(t *testing.T) {
	var message struct{ S sdk.Stamp }
	text, err := json.Marshal(message)
	must(t, err)
	if must(t, json.Unmarshal(text, &message)); string(text) != `{"S":null}` || message.S != (sdk.Stamp{}) {
		t.Errorf("it is %s, and then %+v", text, message.S)
	}
}

func TestAMalformedStampInJSONIsAnError(t *testing.T) {
	const good = `{"process":"a","incarnation":1,"seq":2,"time":3,"hlc":[4,5]}`
	for _, change := range [][2]string{
		{good, `{}`}, {good, `"a"`}, {good, `[]`},
		{`"process":"a",`, ``}, {`"seq":2,`, ``}, {`"time":3,`, ``}, {`,"hlc":[4,5]`, ``}, {`"incarnation"`, `"incarnatoin"`},
		{`"a"`, `""`}, {`:1`, `:0`}, {`:2`, `:0`}, {`:2`, `:-2`}, {`:2`, `:2.5`}, {`:2`, `:"2026-09-21T14:13:20Z"`},
		{`:3`, `:-3`}, {`:3`, `:1.79e18`}, {`:3`, `:"noon"`}, {`:3`, `:null`}, {`:3`, `:"2600-01-01T00:00:00Z"`},
		{`[4,5]`, `[4]`}, {`[4,5]`, `[4,5,6]`}, {`[4,5]`, `[4,null]`}, {`[4,5]`, `[4611686018427387904,5]`},
	} {
		var s sdk.Stamp
		must(t, json.Unmarshal([]byte(good), &s))
		before, text := s, strings.Replace(good, change[0], change[1], 1)
		if err := json.Unmarshal([]byte(text), &s); err == nil || s != before {
			t.Errorf("%s gives %v and %+v", text, err, described(s))
		}
	}
}
