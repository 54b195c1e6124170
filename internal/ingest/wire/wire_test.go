package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/model/event"
)

var sampleItems = []Item{
	{
		Lane: 1, Opens: true,
		Frame: event.Frame{Stream: event.Stream{Process: "p", Incarnation: 2}, Seq: 3, Count: 4, Key: true, Body: []byte("body")},
		Evidence: refclock.Evidence{
			Declined: true, N: 1, Floors: [event.MaxBounds]refclock.Floor{{Ref: 7, Tight: 110, Loose: 100, Ceiling: 120}},
			First: 20, Span: 5, Epoch: event.Range{Lo: 80, Hi: 81}, Acked: 2, CappedAge: 6,
		},
	},
	{Lane: 1, Closes: true},
}

var sampleReply = Reply{
	Settings: Settings{Cluster: 9, Ready: true, Epsilon: 5, Drift: 0.5, FlushEvery: time.Nanosecond}, Waiting: true,
	Acks:     []Ack{{Lane: 1, Saved: 6}, {Lane: 2, Outcome: Outcome{Code: Moved, Incarnation: 3, NextSeq: 4, Nodes: []string{"n:1"}, Message: "m"}}},
	Readings: []refclock.Reading{{Ref: 7, At: 8, Ceiling: 5}}, Echo: 9, Left: 10, Wall: 12, Clients: 11,
}

func writeBatch(items []Item) []byte {
	var w BatchWriter
	w.Reset()
	for i := range items {
		w.Add(&items[i])
	}
	return w.Finish(true, 11, 12, 14, 13)
}

func readBatch(b []byte) (items []Item, err error) {
	batch, err := NewReader(bytes.NewReader(b)).Batch()
	for err == nil && batch.More() {
		items = append(items, Item{})
		err = batch.Next(&items[len(items)-1])
	}
	return items, err
}

func readReply(b []byte) (m Reply, err error) {
	err = NewReader(bytes.NewReader(b)).Reply(&m)
	return m, err
}

// A change to these bytes needs a new Version.
func TestFormat(t *testing.T) {
	for want, b := range map[string][]byte{
		"f753444b600500000108050174" + strings.Repeat("00", 1371):                                                                                Hello{Token: "t", Boot: 5}.Append(nil),
		"3f00000002030b000000000000000c000000000000000d0000000e00000000000000010b01700203040104626f6479280aa001020c0107000000000000001414140104": writeBatch(sampleItems),
		"390000000303000000000000e03f09000000000000000a021214181602010600020007016d030401036e3a310700000000000000080000000000000005":             sampleReply.Append(nil),
	} {
		if got := hex.EncodeToString(b); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	if got, err := readBatch(writeBatch(sampleItems)); err != nil || !reflect.DeepEqual(got, sampleItems) {
		t.Errorf("the batch came back as %+v, %v", got, err)
	}
	if got, err := readReply(sampleReply.Append(nil)); err != nil || !reflect.DeepEqual(got, sampleReply) {
		t.Errorf("the reply came back as %+v, %v", got, err)
	}
}

func TestABatchOfVersion7HasNoEcho(t *testing.T) {
	old, _ := hex.DecodeString("3700000002010b000000000000000c000000000000000d000000010b01700203040104626f6479280aa001020c0107000000000000001414140104")
	for echo, b := range map[int64][]byte{0: old, 14: writeBatch(sampleItems)} {
		if head, _ := NewReader(bytes.NewReader(b)).Batch(); !head.Prompt || head.Lead != 12 || head.Flush != 13 || head.Echo != echo {
			t.Errorf("the head came back as %+v", head)
		}
		if got, err := readBatch(b); err != nil || !reflect.DeepEqual(got, sampleItems) {
			t.Errorf("the batch came back as %+v, %v", got, err)
		}
	}
}

func TestAReplyCarriesAHolderTheNodesAndACue(t *testing.T) {
	m := sampleReply
	m.Cue, m.Suggested = 1<<31, "b:1"
	m.Nodes, m.Acks = []string{"n:1", "n:2"}, []Ack{{Lane: 1, Outcome: Outcome{Code: Sealed, Holder: Holder{Since: 7, Ended: true, GivenUp: true, Asked: 3}}}, {Lane: 2}}
	if got, err := readReply(m.Append(nil)); err != nil || !reflect.DeepEqual(got, m) {
		t.Errorf("the reply came back as %+v, %v", got, err)
	}
}

func TestBatchesReadTogetherShareTheLastDeparture(t *testing.T) {
	var w BatchWriter
	var b []byte
	for sent := range int64(3) {
		w.Reset()
		w.Add(&sampleItems[0])
		b = append(b, w.Finish(false, sent, 0, 0, 0)...)
	}
	if batch, err := NewReader(bytes.NewReader(b[:len(b)-1])).Batch(); err != nil || batch.Sent != 2 {
		t.Errorf("got %+v, %v", batch, err)
	}
}

func TestHello(t *testing.T) {
	hello := func(b []byte) (Hello, error) { return NewReader(bytes.NewReader(b)).Hello() }
	b := Hello{Token: "secret", Boot: 5}.Append(nil)
	if got, err := hello(b); got != (Hello{Token: "secret", Boot: 5}) || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
	b[len(Magic)+lengthBytes+1] = oldestVersion
	if got, err := hello(b); !got.Basic || err != nil {
		t.Errorf("the oldest version gave %+v, %v", got, err)
	}
	b[len(Magic)+lengthBytes+1] = Version + 1
	if _, err := hello(b); err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Errorf("another version gave %v", err)
	}
	for _, b := range [][]byte{[]byte("GET / HTTP/1.1"), Hello{Token: strings.Repeat("x", maxHelloBytes)}.Append(nil)} {
		if _, err := hello(b); !errors.Is(err, ErrForeign) {
			t.Errorf("%.14q gave %v", b, err)
		}
	}
}

// Whatever decodes must encode to something that decodes the same.
func FuzzMessages(f *testing.F) {
	f.Add(writeBatch(sampleItems))
	f.Add(sampleReply.Append(nil))
	f.Add(Hello{Token: "t", Boot: 5}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _ = NewReader(bytes.NewReader(b)).Hello()
		if items, err := readBatch(b); err == nil {
			if again, err := readBatch(writeBatch(items)); err != nil || !reflect.DeepEqual(again, items) {
				t.Fatalf("%+v came back as %+v, %v", items, again, err)
			}
		}
		if m, err := readReply(b); err == nil {
			if again, err := readReply(m.Append(nil)); err != nil || !reflect.DeepEqual(again, m) {
				t.Fatalf("%+v came back as %+v, %v", m, again, err)
			}
		}
	})
}
