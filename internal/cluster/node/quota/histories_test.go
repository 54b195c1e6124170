package quota

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/shard"
)

// keeping returns unrelated histories of some sizes, each of 16 steps a second apart.
func keeping(sizes ...uint64) (h Histories) {
	for _, size := range sizes {
		f := shard.Footprint{Kept: size, Now: 16 * time.Second}
		for i := range uint64(17) {
			f.Steps = append(f.Steps, shard.Step{At: time.Duration(i) * time.Second, Entry: i, Bytes: size / 16 * i})
		}
		h.Of = append(h.Of, f)
	}
	return h
}

// related has all the histories begin with the same bytes.
func related(h Histories, common uint64) Histories {
	h.PartedAt = make([][]uint64, len(h.Of))
	for i := range h.Of {
		for range h.Of {
			h.PartedAt[i] = append(h.PartedAt[i], common)
		}
	}
	return h
}

// ledByEach returns the histories as each of their replicas reports them.
func ledByEach(h Histories) (all []Histories) {
	for first := range h.Of {
		var order []int
		for i := range h.Of {
			order = append(order, (first+i)%len(h.Of))
		}
		all = append(all, h.Only(order))
	}
	return all
}

func TestSharedHistoryCountsOnce(t *testing.T) {
	// Shard 1 left shard 0 at byte 100, and shard 2 left shard 1 at 150.
	h := Histories{PartedAt: [][]uint64{{0, 100, 100}, {100, 0, 150}, {100, 150, 0}}}
	for want, extents := range map[uint64][][2]uint64{
		250: {{0, 200}, {0, 200}, {0, 200}},
		130: {{90, 200}, {30, 200}, {10, 160}},
		20:  {{0, 200}, {130, 200}, {120, 200}},
		0:   {{100, 200}, {150, 200}, {0, 200}},
	} {
		h.Of = nil
		for _, e := range extents {
			h.Of = append(h.Of, shard.Footprint{Expired: e[0], Kept: e[1] - e[0]})
		}
		if got := h.Shared(); got != want {
			t.Errorf("%v share %d bytes, not %d", extents, got, want)
		}
	}
}

// Steps are written one after another, to any shard, and now and then one splits. The test knows which are the newest that fit.
func TestANodeKeepsJustItsNewestStepsThatFit(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		all := []shard.Footprint{{Steps: make([]shard.Step, 1)}, {Steps: make([]shard.Step, 1)}}
		parted, sizes := [8][8]uint64{}, make([]uint64, 60)
		for n := range sizes {
			i := r.IntN(len(all))
			sizes[n] = 1 + r.Uint64N(mib)>>r.UintN(8)
			all[i].Kept += sizes[n]
			all[i].Steps = append(all[i].Steps, shard.Step{At: time.Duration(n + 1), Entry: uint64(n + 1), Bytes: all[i].Kept})
			if child := len(all); child < len(parted) && r.IntN(15) == 0 {
				all = append(all, all[i])
				all[child].Steps = append([]shard.Step(nil), all[i].Steps...)
				for j := range child {
					parted[child][j], parted[j][child] = parted[i][j], parted[i][j]
				}
				parted[child][i], parted[i][child] = all[i].Kept, all[i].Kept
			}
		}
		h := Histories{Of: all}
		for i := range all {
			all[i].Now, h.PartedAt = time.Duration(len(sizes)), append(h.PartedAt, parted[i][:len(all)])
		}
		budget, unfit := r.Uint64N(15*mib), uint64(len(sizes))
		for kept := sizes[unfit-1]; kept < shard.Keeps(budget); kept += sizes[unfit-1] {
			if unfit--; unfit == 0 {
				break
			}
		}
		for _, own := range ledByEach(h) {
			due := own.Use().due(budget)
			for _, step := range own.Of[0].Steps[1:] {
				if step.Entry <= due != (step.Entry <= unfit) {
					t.Fatalf("seed %d: steps up to %d do not fit, and a shard with step %d is told of %d", seed, unfit, step.Entry, due)
				}
			}
		}
	}
}

func TestOnlyTheOldestStepsOfABurstAreDue(t *testing.T) {
	h := related(keeping(16*mib, 16*mib), 16*mib)
	for _, f := range h.Of {
		for i := range f.Steps {
			f.Steps[i].At = 0
		}
	}
	if due := h.Use().due(16 * mib); due != 4 {
		t.Errorf("steps are due up to %d", due)
	}
}

func TestLastEventsAloneMakeNothingDue(t *testing.T) {
	h := keeping(10*mib, 10*mib)
	h.Of[0].Copied, h.Of[1].Copied = 9*mib, 9*mib
	if due := h.Use().due(10 * mib); due != 0 {
		t.Errorf("steps are due up to %d", due)
	}
}

func TestASilentNodeAsksForNothing(t *testing.T) {
	flags := Flags{Disk: 50 * mib, DiskLimit: 80 * mib}
	alone := Disk{Total: 100 * mib, Histories: keeping(30 * mib)}.Report()
	crowded := Disk{Total: 100 * mib, Histories: keeping(30*mib, 60*mib)}.Report()
	if got := flags.Sizes([]Report{alone, alone, crowded}); got.Due == 0 {
		t.Errorf("while it answers: %+v", got)
	}
	got, want := flags.Sizes([]Report{alone, alone, crowded.Silent()}), flags.Sizes([]Report{alone, alone, alone})
	if got.Due != 0 || got.Budget != want.Budget || got.Limit != want.Limit {
		t.Errorf("the sizes are %+v, not %+v", got, want)
	}
}
