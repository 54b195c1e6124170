package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// Each request has two backlogs, of which one falls ever further behind. The shard fills
// while it waits for that one, whose next events are held back until the whole request is saved.
func TestAFullShardSealsNoProcessThatEveryRequestNames(t *testing.T) {
	t.Parallel()
	slow, fast := ends(t)
	for shards := 1; shards <= 2; shards++ {
		t.Run(fmt.Sprint("shards: ", shards), func(t *testing.T) {
			m := cramped(t, shards)
			for i := range 20 {
				request := lines(slow, i+1, i+1) + bulky(fast, 1000*i+1, 1000*i+1000, 100)
				await.Until(t, "the request to be saved", func() bool {
					code := m.postOnce(request)
					if code != "" && !code.Temporary() {
						t.Fatalf("request %d got %s", i, code)
					}
					return code == ""
				})
			}
		})
	}
}

// onVolumes plans three nodes, each with a volume of its own.
func onVolumes(t *testing.T, size int64, disk uint64, source string) []*member {
	t.Helper()
	if testing.Short() {
		t.Skip("it fills disks, which is slow under the race detector")
	}
	t.Parallel()
	members := plan(t, 3, 0, source)
	for _, m := range members {
		m.config.Disk = disk
		m.disk().SetCapacity(size)
	}
	return members
}

func wantNoneFilled(t *testing.T, members []*member) {
	t.Helper()
	for _, m := range members {
		if strings.Contains(m.log.String(), "no space left") {
			t.Fatalf("%s has filled its disk", m.config.Address)
		}
	}
}

func TestLastEventsFillNoDisk(t *testing.T) {
	const processes = 200
	members := startAll(onVolumes(t, 16<<20, 0, strings.Replace(ring(processes), "==", "> 1000 +", 1)))
	m, saved := members[0], 0
	for refusals := 0; refusals < 150; {
		switch code := m.postOnce(bulky(fmt.Sprint("t", saved), 1, 100, 1000)); {
		case code == "" && saved < processes:
			saved++
		case code == api.CodeDiskFull:
			refusals++
		case !code.Temporary():
			t.Fatalf("process %d got %q", saved, code)
		}
		wantNoneFilled(t, members)
		time.Sleep(30 * time.Millisecond)
	}
	if m.events("t0") == "" || saved < processes/2 {
		t.Errorf("the first of %d processes cannot be read, or those are too few", saved)
	}
}
