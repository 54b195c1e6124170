package sdk_test

import (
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
