package quota

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const mib = 1 << 20

func thrice(d Disk) []Report { return slices.Repeat([]Report{d.Report()}, 3) }

func expires(kept uint64, s Sizes) bool { return s.Due > 0 || kept >= s.Budget/16*13 }

func TestFreeSpaceSetsOnlyTheCeiling(t *testing.T) {
	for _, flags := range []Flags{{}, {Disk: 100 * mib}, {Disk: 10 << 30}, {DiskLimit: 150 * mib}} {
		roomy := Disk{Free: 150 * mib, Total: 200 * mib, Histories: keeping(50 * mib)}
		reports, full := thrice(roomy), roomy
		want := flags.Sizes(reports)
		full.Free = mib
		for i := range reports {
			reports[i] = full.Report()
			got := flags.Sizes(reports)
			if refuses := got.Ceiling <= 50*mib; got.Budget != want.Budget || got.Limit != want.Limit || refuses != (i > 0) {
				t.Errorf("%+v: %d full disks turn %+v into %+v", flags, i+1, want, got)
			}
		}
	}
}

func TestOnlyAMajorityOfSmallVolumesLowersTheBudget(t *testing.T) {
	small := Disk{Free: 40 * mib, Total: 40 * mib, Histories: keeping(0)}.Report()
	flags := Flags{Disk: 100 * mib}
	if got := flags.Sizes([]Report{small, Unknown, Unknown}); got.Budget != 90*mib || got.Ceiling != 100*mib {
		t.Errorf("with one: %+v", got)
	}
	if got := flags.Sizes([]Report{small, Unknown, small}); got.Budget > 36*mib || got.Ceiling > 40*mib {
		t.Errorf("with two: %+v", got)
	}
}

func TestAReplicaThatIsGoneLeavesTheOthersTheirRoom(t *testing.T) {
	reports := thrice(Disk{Free: 900 * mib, Total: 1000 * mib, Histories: keeping(mib)})
	reports[1].Room = 0
	if got := (Flags{Disk: 10 * mib}).Sizes(reports); got.Ceiling < 800*mib {
		t.Errorf("%+v", got)
	}
}

// However a node's history is spread over its shards, none expires or refuses while all of it fits, and one expires once it does not.
func TestShardsExpireOnlyWhatDoesNotFitTogether(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		shards, common := 1+r.Uint64N(5), r.Uint64N(2)*r.Uint64N(80*mib)
		d, flags, stored, fits := Disk{Total: 1000 * mib}, Flags{Disk: 100 * mib}, common, uint64(73*mib)
		var kept []uint64
		for range shards {
			own := r.Uint64N(80*mib) >> r.UintN(6)
			kept, stored = append(kept, common+own), stored+own
		}
		if seed%2 == 0 {
			flags, d.Total, fits = Flags{}, 100*mib, 69*mib
		}
		d.Free = d.Total - min(d.Total, stored)
		expiring, refusing := false, false
		for _, d.Histories = range ledByEach(related(keeping(kept...), common)) {
			own, sizes := d.Of[0].Kept, flags.Sizes(thrice(d))
			expiring, refusing = expiring || expires(own, sizes), refusing || own >= usable(sizes.Ceiling)
		}
		if stored < fits && (expiring || refusing) || stored > fits+mib && !expiring {
			t.Fatalf("seed %d: %+v under %+v expires: %t, refuses: %t", seed, d, flags, expiring, refusing)
		}
	}
}

func TestNodesThatShareAVolumeExpireBeforeTheyRefuse(t *testing.T) {
	for kept := uint64(0); ; kept += mib {
		sizes := Flags{}.Sizes(thrice(Disk{Total: 9 << 30, Free: 9<<30 - 3*kept, Sharers: 3, Histories: keeping(kept)}))
		if kept >= usable(sizes.Ceiling) || expires(kept, sizes) && kept < 1800*mib {
			t.Fatalf("%d MiB meet %+v", kept/mib, sizes)
		} else if expires(kept, sizes) {
			return
		}
	}
}

func TestNoOtherFileChangesWhatExpires(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 1))
		size := func() uint64 { return r.Uint64N(1<<40) >> r.UintN(24) }
		var alone, crowded []Report
		for range 1 + r.IntN(4) {
			d := Disk{Histories: keeping([]uint64{size(), size()}[r.IntN(2):]...), Overhead: size(), Free: size(), Sharers: r.Uint64N(4)}
			d.Total = d.Stored() + d.Overhead + d.Free
			alone = append(alone, d.Report())
			d.Free >>= r.UintN(30)
			crowded = append(crowded, d.Report())
		}
		flags := Flags{size() * r.Uint64N(2), size() * r.Uint64N(2)}
		if want, got := flags.Sizes(alone), flags.Sizes(crowded); got.Due != want.Due || got.Budget != want.Budget || got.Limit != want.Limit {
			t.Fatalf("seed %d: other files turn %+v into %+v", seed, want, got)
		}
	}
}

func TestManyShardsRefuseBeforeTheyFillAVolume(t *testing.T) {
	const shards, free = 64, 30 * mib
	sizes := Flags{}.Sizes(thrice(Disk{Total: 256 * mib, Free: free, Histories: keeping(slices.Repeat([]uint64{mib}, shards)...)}))
	if growth := shards * (sizes.Ceiling - mib); growth > free || growth < free/2 {
		t.Errorf("they may grow by %d MiB, under %+v", growth/mib, sizes)
	}
}

func TestHistoryThatIsStoredTwiceExpiresBeforeItRefuses(t *testing.T) {
	const common = 25 * mib
	for kept := uint64(common); ; kept += mib / 4 {
		twice := related(keeping(kept, kept), common)
		twice.Twice = common
		sizes := Flags{}.Sizes(thrice(Disk{Total: 100 * mib, Free: 100*mib - 2*kept, Histories: twice}))
		if kept >= usable(sizes.Ceiling) {
			t.Fatalf("%d MiB meet %+v", kept/mib, sizes)
		} else if expires(kept, sizes) {
			return
		}
	}
}

func TestADiskLacksRoomOnlyIfItWouldFillBeforeHistoryExpires(t *testing.T) {
	for others, want := range map[uint64]bool{0: false, 10 * mib: false, 25 * mib: true} {
		d := Disk{Total: 100 * mib, Free: 40*mib - others, Histories: keeping(0, 60*mib)}
		if got := d.Lacks(Flags{}, Flags{}.Sizes(thrice(d))); got != want {
			t.Errorf("beside %d MiB of other files: %t", others/mib, got)
		}
	}
}

func TestANodeWithTwoShardsLowersTheLimitAsIfItHadTheUsualVolumeAtLeast(t *testing.T) {
	volume := func(total uint64, kept ...uint64) Report {
		return Disk{Total: total * mib, Histories: keeping(kept...)}.Report()
	}
	usual := volume(100, 60*mib)
	whole, _ := Fits([]Report{usual, usual, usual})
	for total, want := range map[uint64]uint64{10: whole / 2, 100: whole / 2, 300: whole} {
		if got, _ := Fits([]Report{usual, volume(total, 60*mib, 60*mib), usual}); got != want {
			t.Errorf("on %d MiB the limit is %d MiB, not %d", total, got/mib, want/mib)
		}
	}
}

func TestADiskWithLessRoomThanItsReserveStillTakesASmallShard(t *testing.T) {
	laptop := Disk{Total: 500 << 30, Free: 900 * mib}
	if !laptop.Takes(400*mib) || laptop.Takes(800*mib) || !(Disk{}).Takes(1<<40) {
		t.Error("it should take up to half of what is free, or anything if that is unknown")
	}
}
