package ferry

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func TestHistoryComesInSmallEntriesThatPartNoProcessFromItsStanding(t *testing.T) {
	t.Parallel()
	const processes = 32
	c, behind := newCrossing(t, webPairs), places{}
	for i := 0; len(behind) < processes; i++ {
		if s := (event.Stream{Process: fmt.Sprint("web-", i), Incarnation: 1}); c.layout.Home(s.Process) == 0 {
			behind[s.Process] = Place{}
			c.save(c.home, bulky(s, 4))
			c.commit(c.home, func(b *entry.Builder) { b.Retire(entry.Retire{Process: s.Process, Incarnation: 1}) })
		}
	}
	reply, err := c.importer.Fetch(t.Context(), 0, Request{For: 1, Once: true, Round: 1, Behind: behind})
	if err != nil || len(reply.Behind) > 0 {
		t.Fatalf("%v are left behind: %v", reply.Behind, err)
	}
	ids, standings := map[entry.ID]bool{}, 0
	for _, data := range reply.Entries {
		var d entry.Decoder
		if err := d.Open(data); err != nil || ids[d.ID] || len(data) > 2*entryBytes {
			t.Fatalf("entry %v of %d has %d bytes: %v", d.ID, len(reply.Entries), len(data), err)
		}
		ids[d.ID] = true
		framed := map[string]bool{}
		for item := d.Next(); item != nil; item = d.Next() {
			switch item := item.(type) {
			case *entry.Frame:
				framed[item.Process] = true
			case *entry.Standing:
				if standings++; !framed[item.Process] {
					t.Errorf("%s could be judged before it is known to have left", item.Process)
				}
			}
		}
	}
	if standings != processes {
		t.Errorf("%d of %d processes are said to have left", standings, processes)
	}
}
