//go:build unix

package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// otherRules returns the same towers under rules that the cluster never had.
func (f *fleet) otherRules() *fleet {
	other := &fleet{towers: f.towers, byName: f.byName, edges: f.edges, rules: map[string]*rule{}, named: map[string]predicate{}}
	var towers []*tower
	for _, name := range []string{"s-3", "s-13", "h-4", "h-5", "b-3", "n-0", "n-5"} {
		towers = append(towers, f.byName[name])
	}
	r := other.addPairs("five", towers, nil)
	r.when, r.holds = "a.channel + b.channel == 5", func(c []int64) bool { return c[0]+c[1] == 5 }
	return other
}

// backtest has other rules judge a range of the cluster's history, which must change nothing there.
func (f *fleet) backtest(c *cluster, s span) error {
	other := f.otherRules()
	if err := os.WriteFile(c.path("other.yaml"), other.rulesFile(0, false), 0o600); err != nil {
		return err
	}
	before, errBefore := get(c.addrs[0], "/v1/rules")
	out, err := violations("--rules", c.path("other.yaml"), "--cluster", strings.Join(c.addrs, ","), "--from", timeText(s.from), "--to", timeText(s.to))
	after, errAfter := get(c.addrs[0], "/v1/rules")
	if err := errors.Join(errBefore, err, errAfter); err != nil {
		return err
	}
	if !bytes.Equal(before, after) {
		fail("a backtest changed the rules")
	}
	other.checkBacktest(s, convert(linesOf(out), other.parseVerdict))
	return nil
}

// violations runs `skewmon check`, which must find some.
func violations(args ...string) ([]byte, error) {
	cmd := exec.Command(finalBinary(), slices.Concat([]string{"check", "--json"}, args)...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if cmd.ProcessState.ExitCode() != 1 {
		return nil, fmt.Errorf("check did not exit with 1: %w", err)
	}
	return out, nil
}

// checkBacktest requires every true violation of the range, and nothing false. Its clocks are all good.
func (f *fleet) checkBacktest(s span, verdicts []*verdict) {
	reported := map[string]bool{}
	for _, v := range verdicts {
		if v.Status != "violated" {
			continue
		}
		if _, perhaps := f.reaches(v, s.from); !perhaps || v.From.UnixNano() >= s.to || reported[v.cites] {
			fail("a backtest's violation is repeated or outside its range", s, v)
		}
		reported[v.cites] = true
		f.checkViolation(v, nil)
	}
	timelines := byPredicate(verdicts)
	for _, p := range f.predicates {
		_, doubts := split(timelines[p.String()])
		f.overlaps(p, func(cites string, during span) {
			if !during.meets(s.widened(-epsilon)) {
				return
			}
			count("true violations in a backtest", 1)
			switch {
			case reported[cites]:
			case doubts.touch(during):
				fail("a backtest doubted good clocks", cites, during)
			default:
				fail("a backtest missed a true violation", cites, during)
			}
		})
	}
}
