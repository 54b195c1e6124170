//go:build unix

package main

import (
	"os"
	"slices"
	"time"
)

// checkOffline holds `skewmon check` on the exported events to the record, as the cluster was, and then to the cluster.
func (f *fleet) checkOffline(c *cluster, export []byte, reported map[string]*verdict) error {
	if err := os.WriteFile(c.path("events.jsonl"), export, 0o600); err != nil {
		return err
	}
	out, err := violations("--status", "all", "--rules", c.path("rules.yaml"), c.path("events.jsonl"))
	if err != nil {
		return err
	}
	offline, _ := f.checkVerdicts("check's verdicts:", convert(linesOf(out), f.parseVerdict), nil)
	f.checkAgree(reported, offline)
	return nil
}

// checkAgree requires the same violations, as certain, wherever the four tests leave a judge no choice.
func (f *fleet) checkAgree(live, offline map[string]*verdict) {
	determined := func(v *verdict) bool {
		r := f.rules[v.rule()]
		return r.over != "all" && r.lasts == 0 && f.badClocks(v.Processes) == nil
	}
	for cites, v := range offline {
		switch other := live[cites]; {
		case !determined(v):
		case other == nil:
			fail("check found a violation that the cluster did not", v)
		case v.Certainty == "proven" && other.Certainty != "proven" && f.outwaited(other):
			count("proofs that came too late for the cluster", 1)
		case other.Certainty != v.Certainty && !f.provenByEarlierRelease(other):
			fail("check and the cluster differ on certainty", v, other)
		}
	}
	for cites, v := range live {
		if determined(v) && offline[cites] == nil {
			fail("the cluster found a violation that check did not", v)
		}
	}
}

// outwaited reports whether a violation waited the full 5 s for its proof, while the cluster stalled, or a relay's events were unsaved.
func (f *fleet) outwaited(v *verdict) bool {
	var saved, ended int64
	for _, in := range v.Intervals {
		t := f.byName[in.Process]
		saved, ended = max(saved, t.savedAt(in.Seq).UnixNano()), max(ended, t.during(in.Seq).to)
	}
	// A sender hears of the saving a little after the judge does.
	due := saved + int64(4500*time.Millisecond)
	late := func(t *tower) bool { return t.before(ended) > 0 && t.savedAt(t.before(ended)).UnixNano() >= due }
	return v.seen >= due && (slices.ContainsFunc(f.stalls, span{saved, v.seen}.meets) || slices.ContainsFunc(f.towers, late))
}
