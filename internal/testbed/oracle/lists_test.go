package oracle_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// worldsWith returns some of the others with a feature, or all of them if more or other seeds than usual are asked for.
func worldsWith(add func(*oracle.Features)) (worlds []world) {
	usual := []string{"everything", "ends-measured", "change-midway", "long-wide-measured", "bad-ends", "group"}
	if !testing.Short() {
		usual = append(usual, "group-ends")
	}
	groups := []world{
		{"group", oracle.Features{Processes: 18, Actions: 1100, Silent: true, Bounds: oracle.Offsets}},
		{"group-ends", oracle.Features{Processes: 18, Actions: 300, Bounds: oracle.Mixed, Restarts: true, Ends: true}},
		{"group-errors", oracle.Features{Processes: 18, Actions: 300, Bounds: oracle.Mixed, Restarts: true, Errors: true}},
		{"group-change", oracle.Features{Processes: 18, Actions: 300, Bounds: oracle.Measured, Change: oracle.Midway}},
	}
	for _, w := range slices.Concat(goodWorlds, badWorlds, groups) {
		if slices.Contains(usual, w.name) || *seeds > 100 || *firstSeed != 1 {
			w.Wide = false
			add(&w.Features)
			worlds = append(worlds, w)
		}
	}
	return worlds
}

func agreesAcrossRestores(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
	findings, want := agrees(x, d)
	d.restore = min(0.2, 10/float64(len(x.Events)))
	if got, err := d.detect(x); err != nil || !reflect.DeepEqual(got, want) {
		findings = append(findings, oracle.Finding{Kind: "restore matters"})
	}
	return findings, want
}

func agreesThoughLate(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
	d.tick, d.burst = time.Second, 20
	return agrees(x, d)
}

func TestListsAgreeWithOracleAcrossRestores(t *testing.T) {
	forAll(t, worldsWith(func(f *oracle.Features) { f.Lists = true }), agreesAcrossRestores)
}

func TestLateRelaysLoseNoMatchOfLists(t *testing.T) {
	forAll(t, []world{{"declared", oracle.Features{Lists: true}}}, agreesThoughLate)
}

// In these stories a partner's slow clock dates a match with a run that has ended, before the next run is saved.
func TestAReturnIsDatedNoEarlierThanAMatchWithTheRunBefore(t *testing.T) {
	for _, seed := range []uint64{1137, 3001} {
		script, d := draw(seed, oracle.Features{Processes: 18, Actions: 300, Bounds: oracle.Mixed, Restarts: true, Ends: true, Lists: true})
		if findings, _ := agrees(script.Run(), d); len(findings) > 0 {
			t.Errorf("seed %d: %v", seed, findings)
		}
	}
}
