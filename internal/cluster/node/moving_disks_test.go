package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

const tightVolumeBytes = 16 << 20

// filler sends for a process in each shard. No rule names them, so their history is decided at once.
type filler struct {
	to    *member
	names map[int]string
	seq   map[int]int
}

func newFiller(to *member, home func(string) int, shards int) *filler {
	f := &filler{to, map[int]string{}, map[int]int{}}
	for i := 0; len(f.names) < shards; i++ {
		f.names[home(fmt.Sprint("p", i))] = fmt.Sprint("p", i)
	}
	return f
}

func (f *filler) next(shard, events, size int) string {
	f.seq[shard] += events
	return bulky(f.names[shard], f.seq[shard]-events+1, f.seq[shard], size)
}

// fill gives each of some shards so many hundredths of a volume.
func (f *filler) fill(percent int, shards ...int) {
	for range tightVolumeBytes / 100 * percent / 100_000 {
		for _, shard := range shards {
			f.to.send(f.next(shard, 100, 1000))
		}
	}
}

func (f *filler) wantAllKept(shards ...int) {
	f.to.t.Helper()
	for _, shard := range shards {
		if kept := strings.Count(f.to.events(f.names[shard]), "\n"); kept != f.seq[shard] {
			f.to.t.Errorf("shard %d has %d events of %d", shard, kept, f.seq[shard])
		}
	}
}

// onTightVolumes starts six nodes.
func onTightVolumes(t *testing.T, shards int, disk uint64, rebalance time.Duration) ([]*member, *filler) {
	t.Helper()
	if testing.Short() {
		t.Skip("it fills disks, which is slow under the race detector")
	}
	members := plan(t, 6, shards, ring(8))
	for _, m := range members {
		m.config.Disk, m.config.Rebalance = disk, rebalance
		m.disk().SetCapacity(tightVolumeBytes)
	}
	for _, m := range startAll(members) {
		await.Until(t, "the volumes to be measured", func() bool { return m.metric("skewmon_shard_budget_bytes") < tightVolumeBytes*float64(shards/2) })
	}
	return members, newFiller(holders(members, 0)[0], placement.NewPlan(parseRules(t, ring(8)), shards).Home, shards)
}

func TestADrainEndsThoughTheReceiverCannotHoldBothShardsAsTheyAre(t *testing.T) {
	t.Parallel()
	for _, disk := range []uint64{tightVolumeBytes / 100 * 85, 10 << 30} {
		t.Run(fmt.Sprint(disk>>20, "MiB"), func(t *testing.T) {
			members, f := onTightVolumes(t, 2, disk, 0)
			f.fill(58, 0, 1)
			f.to.change(node.Change{Drain: holders(members, 1)[0].config.Address})
			wantNoneFilled(t, members)
		})
	}
}

func TestAShardWaitsForRoomBesideAnotherAndExpiresNothingThatFits(t *testing.T) {
	t.Parallel()
	members, f := onTightVolumes(t, 2, 10<<30, 0)
	f.fill(15, 0)
	f.fill(40, 1)
	receivers := holders(members, 0)
	for _, m := range receivers {
		if other, err := m.disk().Create("/other"); err != nil || other.Allocate(tightVolumeBytes/2) != nil {
			t.Fatal("cannot take half of the volume")
		}
	}
	body, _ := json.Marshal(node.Change{Drain: holders(members, 1)[0].config.Address})
	f.to.must(func(ctx context.Context) error {
		return f.to.Call(ctx, http.MethodPost, node.ClusterPath, body, new(placement.Roster))
	})
	await.Until(t, "a warning", func() bool {
		return slices.ContainsFunc(receivers, func(m *member) bool { return strings.Contains(m.log.String(), "cannot move here") })
	})
	for _, m := range receivers {
		_ = m.disk().Remove("/other")
	}
	f.to.change(node.Change{})
	wantNoneFilled(t, members)
	f.wantAllKept(0, 1)
}

func TestBusyShardsStayWhereASwapWouldExpireHistory(t *testing.T) {
	t.Parallel()
	members, f := onTightVolumes(t, 4, 10<<30, 300*time.Millisecond)
	// The load stays even meanwhile.
	f.fill(30, 0, 1, 2, 3)
	await.Until(t, "a swap to be considered", func() bool {
		f.to.send(f.next(0, 300, 1) + f.next(2, 300, 1))
		time.Sleep(100 * time.Millisecond)
		return slices.ContainsFunc(members, func(m *member) bool { return strings.Contains(m.log.String(), "moving replicas") })
	})
	time.Sleep(1200 * time.Millisecond) // The sizes follow within two surveys.
	if roster := f.to.roster(); roster.Version > 1 {
		t.Errorf("the shards are %+v", roster.Shards)
	}
	wantNoneFilled(t, members)
	f.wantAllKept(0, 1, 2, 3)
}

// linkingVolume is a smallVolume on which a file takes room once, however many names it has.
type linkingVolume struct{ smallVolume }

func (v *linkingVolume) Space(dir string) (free, total int64, _ error) {
	v.size.Store(tightVolumeBytes + int64(vfs.Linked(dir)))
	free, _, err := v.smallVolume.Space(dir)
	return min(free, tightVolumeBytes), tightVolumeBytes, err
}

func TestHistoryGoesOnExpiringWhileAMoveStalls(t *testing.T) {
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("it fills disks, and files are shared only on Linux")
	}
	t.Parallel()
	for _, stuck := range []int{1, 3} {
		t.Run(fmt.Sprint(stuck, " stuck"), func(t *testing.T) {
			members := plan(t, 3, 0, ring(8))
			for _, m := range members {
				m.config.FS, m.config.Disk = new(linkingVolume), 10<<30
			}
			m := startAll(members)[0]
			(&filler{m, map[int]string{0: "early"}, map[int]int{}}).fill(60, 0)
			later := newcomers(t, members, 3)
			for _, m := range later[:stuck] {
				m.disk().SetFault(func(_, name string) error {
					if strings.Contains(name, "/shard-") {
						return errors.New("the disk is out of reach")
					}
					return nil
				})
			}
			m.beginAdding(later)
			await.Until(t, "the move", func() bool { shards := m.roster().Shards; return len(shards) == 2 && shards[1].Moving() })
			roster := m.roster()
			layout := placement.NewPlan(parseRules(t, ring(8)), 1).With(roster.Splits())
			f := newFiller(m, layout.Home, 2)
			if stuck == 1 {
				await.Until(t, "the replicas that were voted out to go", func() bool {
					return len(slices.DeleteFunc(slices.Clone(members), func(m *member) bool {
						_, err := os.Stat(m.config.Dir + "/shard-1")
						return err != nil
					})) == 1
				})
			}
			f.fill(60, 0, 1)
			for _, m := range later {
				m.disk().SetFault(nil)
			}
			m.change(node.Change{})
		})
	}
}

func TestANewcomerThatWasDownAsItsShardSplitGetsAReplica(t *testing.T) {
	t.Parallel()
	members := plan(t, 3, 0, ring(8))
	for _, m := range members {
		m.config.Rebalance = 300 * time.Millisecond
	}
	m, added := startAll(members)[0], newcomers(t, members, 1)[0]
	held := func() int { return new(m.roster()).Held(4) }
	m.beginAdding([]*member{added})
	added.stop()
	await.Until(t, "the split", func() bool { return held() > 0 || new(m.roster()).Moving() == 0 })
	t.Logf("it was given %d replicas before it stopped", held())
	added.start()
	await.Until(t, "a replica", func() bool { return held() > 0 && new(m.roster()).Moving() == 0 })
}

func TestADeadNodesOtherShardsStopTakingFromTheBudget(t *testing.T) {
	members := onVolumes(t, tightVolumeBytes, 10<<30, ring(8))
	for _, m := range members {
		m.config.Shards, m.config.Retain = 2, 4*time.Second
	}
	m := startAll(members)[0]
	f := newFiller(m, placement.NewPlan(parseRules(t, ring(8)), 2).Home, 2)
	lowered := func(m *member) bool {
		return m.metric(`skewmon_shard_budget_bytes{shard="1"`) < tightVolumeBytes/100*70
	}
	await.Until(t, "shard 0 to take from the budget", func() bool {
		f.fill(10, 0)
		return lowered(m)
	})
	f.fill(10, 0)
	time.Sleep(1200 * time.Millisecond) // The reports follow within two surveys.
	members[2].stop()
	await.Until(t, "shard 0 to expire", func() bool { return m.metric(`skewmon_shard_history_bytes{shard="0"`) < tightVolumeBytes/20 })
	time.Sleep(6 * time.Second) // The dead node's free space has ceased to count by then.
	if lowered(m) {
		t.Error("the budget has not returned")
	}
}

// While it is away, each of its shards has only nodes to itself, and may grow to their whole budget.
func TestShardsFillNoVolumeWhileTheirOneCommonNodeIsAway(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills disks, which is slow under the race detector")
	}
	t.Parallel()
	members := plan(t, 5, 2, ring(8))
	for _, m := range members {
		m.config.Disk = tightVolumeBytes / 100 * 85
		m.disk().SetCapacity(tightVolumeBytes)
	}
	startAll(members)
	first, second := holders(members, 0), holders(members, 1)
	common := first[slices.IndexFunc(first, func(m *member) bool { return slices.Contains(second, m) })]
	others := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m == common })
	f := newFiller(others[0], placement.NewPlan(parseRules(t, ring(8)), 2).Home, 2)
	f.fill(25, 0, 1)
	common.stop()
	f.fill(25, 0, 1)
	awaitSurveys()
	f.wantAllKept(0, 1)
	f.fill(70, 0, 1)
	wantNoneFilled(t, others)
	startAll([]*member{common})
	await.Until(t, "both to fit there", func() bool { return common.metric("skewmon_history_bytes") < common.metric("skewmon_budget_bytes") })
	f.fill(10, 0, 1)
}
