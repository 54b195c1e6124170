package node_test

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node"
)

func TestASplitKeepsAHistoryOfLargeViolationsAtItsSize(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("it fills disks, and files are shared only on Linux")
	}
	t.Parallel()
	source := "epsilon: 1ms\nrules: [{name: r, over: neighbours, when: a.channel == b.channel}]\ntopology:\n"
	for i := 0; i < 16; i += 2 {
		source += fmt.Sprintf("  - [t%d, t%d]\n", i, i+1)
	}
	members := plan(t, 3, 0, source)
	for _, m := range members {
		m.config.FS, m.config.Disk = new(linkingVolume), 10<<30
	}
	m, seq := startAll(members)[0], 0
	round := func(state func(tower int) string) {
		var b strings.Builder
		seq++
		for i := range 16 {
			fmt.Fprintf(&b, `{"process":"t%d","seq":%d,"time":%d,"offset":[0,0]%s}`+"\n", i, seq, time.Now().UnixNano(), state(i))
		}
		m.send(b.String())
	}
	history := func() float64 {
		for range 10 {
			round(func(int) string { return "" })
			time.Sleep(200 * time.Millisecond)
		}
		return m.metric(`skewmon_shard_history_bytes{shard="0"`)
	}
	for range 19 {
		round(func(int) string {
			var note strings.Builder
			for range 230 {
				note.WriteString(rand.Text())
			}
			return fmt.Sprintf(`,"state":{"channel":-1,"note":%q}`, &note)
		})
		time.Sleep(10 * time.Millisecond)
	}
	round(func(tower int) string { return fmt.Sprintf(`,"state":{"channel":%d}`, tower) })
	before := history()
	m.change(node.Change{Add: strings.Join(addresses(newcomers(t, members, 3)), ",")})
	if after := history(); after > before*1.05 || after < before {
		t.Errorf("%.0f bytes have become %.0f", before, after)
	}
}
