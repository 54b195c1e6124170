package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// gossip has a group and two relays exchange the SDK's stamps under dragged HLCs, and saves their events a little out of
// order. It returns the members between which some chain was early. No single message is.
func gossip(r *rig, rng *rand.Rand, group []string, spread int64) (early map[[2]string]bool) {
	all := append(slices.Clone(group), "c", "e")
	r.beginOn(coarseBounds, all...)
	r.drag(coarseBounds, all...)
	offsets, knows, unsaved := map[string]int64{}, map[string]map[string]int64{}, map[string][]event.Frame{}
	for _, process := range all {
		offsets[process], knows[process] = rng.Int64N(spread+1), map[string]int64{}
	}
	save := func(process string) {
		for _, f := range unsaved[process] {
			r.offer(f)
		}
		unsaved[process] = nil
	}
	early = map[[2]string]bool{}
	for at := int64(100); at < 3000; at++ {
		for range 8 * rng.IntN(2) {
			from, to := all[rng.IntN(len(all))], all[rng.IntN(len(all))]
			if from == to || offsets[from]-offsets[to] > 5 || at%300 > 30 {
				continue
			}
			sent := r.draft(from, at+offsets[from], coarseBounds)
			received := r.draft(to, at+offsets[to], coarseBounds, heard(sent), untimed)
			unsaved[from], unsaved[to] = append(unsaved[from], frameOf(sent)), append(unsaved[to], frameOf(received))
			knows[from][from] = sent.Time
			for origin, reading := range knows[from] {
				knows[to][origin] = max(knows[to][origin], reading)
				if reading-received.Time > 5*ms && slices.Contains(group, origin) && slices.Contains(group, to) {
					early[[2]string{min(origin, to), max(origin, to)}] = true
				}
			}
		}
		if process := all[rng.IntN(len(all))]; at%2 == 0 {
			unsaved[process] = append(unsaved[process], frameOf(r.draft(process, at+offsets[process], coarseBounds)))
			save(process)
		}
		if at%50 == 0 {
			r.pass(50 * time.Millisecond)
		}
	}
	for _, process := range all {
		save(process)
	}
	r.beatsOn(coarseBounds, 4000, 6000, all...)
	return early
}

func TestALargeGroupDoubtsExactlyThePairsThatAChainShowsSkewed(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for seed := range 8 * *groupSeeds {
		for _, kind := range []string{"pairs", "all"} {
			t.Run(fmt.Sprint(kind, seed), func(t *testing.T) {
				t.Parallel()
				group := pairAnd(18)
				r := newRig(t, ruleOver(kind, "many", group))
				early := gossip(r, rand.New(rand.NewPCG(seed, 61)), group, 5+int64(seed%4))
				doubted := map[[2]string]bool{}
				for _, v := range r.verdicts {
					if v.Status == verdict.Uncertain {
						doubted[[2]string{slices.Min(v.Processes), slices.Max(v.Processes)}] = true
					}
				}
				if kind == "all" && (len(doubted) > 0) != (len(early) > 0) || kind == "pairs" && fmt.Sprint(doubted) != fmt.Sprint(early) {
					t.Errorf("doubted %v, and chains were early between %v", doubted, early)
				}
				if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.To > t0+4000*ms }) {
					t.Error("it fell behind")
				}
			})
		}
	}
}
