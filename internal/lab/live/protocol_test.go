package live

import (
	"reflect"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/world"
)

func FuzzDatagram(f *testing.F) {
	const origin, towers = 1e18, 10
	m := &world.Message{Kind: world.Grant, From: towers, To: 3, Ticket: 9, Asked: -5, News: []world.News{{Tower: 2, Version: 7, State: [4]int32{-1, 4}, Stamp: "stamp"}}}
	seed := appendMessage(appendMessage(appendHeader(nil, origin), m), m)
	if got := readDatagram(seed, origin, towers); !reflect.DeepEqual(got, []*world.Message{m, m}) || readDatagram(seed, origin+1, towers) != nil {
		f.Errorf("got %+v, or took the messages of another run", got)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, b []byte) {
		messages, again := readDatagram(b, origin, towers), appendHeader(nil, origin)
		for _, m := range messages {
			again = appendMessage(again, m)
		}
		if !reflect.DeepEqual(readDatagram(again, origin, towers), messages) {
			t.Error("the messages changed when written again")
		}
	})
}
