package shard

import "testing"

func TestStepsShowWhereTwoHalvesParted(t *testing.T) {
	// They parted at byte 250. Steps after that differ in their entries.
	half := func(own uint64, kept ...uint64) Footprint {
		f := Footprint{Expired: kept[0], Kept: 500 - kept[0]}
		for _, bytes := range kept {
			f.Steps = append(f.Steps, Step{Entry: bytes + bytes/250*own, Bytes: bytes})
		}
		return f
	}
	for want, pair := range map[uint64][2]Footprint{
		280: {half(1, 0, 100, 200, 300, 400), half(2, 200, 280)},
		300: {half(1, 0, 100, 200, 300), half(2, 100, 200)},
		500: {half(1, 0), half(2, 0)},
		0:   {half(1, 0, 100, 200, 300), half(2, 300, 400)},
	} {
		if got := pair[0].PartedBy(pair[1]); got != want || pair[1].PartedBy(pair[0]) != want {
			t.Errorf("%+v parted by byte %d, not %d", pair, got, want)
		}
	}
}
