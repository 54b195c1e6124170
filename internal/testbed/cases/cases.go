// Package cases gives tests the traces under testdata/cases, and judges
// verdicts against their known answers.
package cases

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Case is one trace with its answer.
type Case struct {
	// Rules and Events are the paths of its files.
	Rules, Events string

	expect struct {
		Violations []struct {
			Intervals []string
			Certainty string
		}
		Uncertain []doubt
		ClearAt   []int64 `json:"clear_at"`
	}
}

// doubt is a moment at which a predicate must be uncertain.
type doubt struct {
	Processes []string
	Reason    string
	Covers    int64
}

// Each runs test as a subtest for every case.
func Each(t *testing.T, test func(*testing.T, Case)) {
	t.Helper()
	_, here, _, _ := runtime.Caller(0)
	answers, err := filepath.Glob(filepath.Join(here, "../../../../testdata/cases/*/expect.json"))
	if len(answers) == 0 {
		t.Fatal("found no cases", err)
	}
	for _, answer := range answers {
		dir := filepath.Dir(answer)
		t.Run(filepath.Base(dir), func(t *testing.T) {
			c := Case{Rules: filepath.Join(dir, "rules.yaml"), Events: filepath.Join(dir, "events.jsonl")}
			test(t, c.answeredBy(t, answer))
		})
	}
}

// answeredBy returns the case with the answer in a file.
func (c Case) answeredBy(t *testing.T, answer string) Case {
	t.Helper()
	c = Case{Rules: c.Rules, Events: c.Events}
	text, err := os.ReadFile(answer)
	if err == nil {
		err = json.Unmarshal(text, &c.expect)
	}
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// Judge compares all verdicts, clear ones included, with the answer.
func (c Case) Judge(verdicts []*verdict.Verdict) error {
	var got, want []string
	for _, v := range c.expect.Violations {
		want = append(want, witness(v.Intervals, v.Certainty))
	}
	for _, v := range verdicts {
		if v.Status == verdict.Violated {
			var intervals []string
			for _, in := range v.Intervals {
				intervals = append(intervals, fmt.Sprintf("%s/%d/%d", in.Process, in.Incarnation, in.Seq))
			}
			got = append(got, witness(intervals, jsonl.Certainty(v.Proven)))
		}
	}
	if set(got) != set(want) {
		return fmt.Errorf("the violations are [%s], not [%s]", set(got), set(want))
	}
	if err := c.judgeUncertain(verdicts); err != nil {
		return err
	}
	return c.judgeClear(verdicts)
}

func set(items []string) string { return strings.Join(slices.Sorted(slices.Values(items)), ", ") }

func witness(intervals []string, certainty string) string { return set(intervals) + " " + certainty }

func (c Case) judgeUncertain(verdicts []*verdict.Verdict) error {
	for _, d := range c.expect.Uncertain {
		if !slices.ContainsFunc(verdicts, func(v *verdict.Verdict) bool {
			return v.Reason.String() == d.Reason && set(v.Processes) == set(d.Processes) && v.From <= d.Covers && d.Covers <= v.To
		}) {
			return fmt.Errorf("%v is not uncertain (%s) at %d", d.Processes, d.Reason, d.Covers)
		}
	}
	for _, v := range verdicts {
		if v.Status == verdict.Uncertain && !slices.ContainsFunc(c.expect.Uncertain, func(d doubt) bool { return set(d.Processes) == set(v.Processes) }) {
			return fmt.Errorf("%v is uncertain (%s) from %d", v.Processes, v.Reason, v.From)
		}
	}
	return nil
}

func (c Case) judgeClear(verdicts []*verdict.Verdict) error {
	if len(verdicts) == 0 {
		return errors.New("there are no verdicts")
	}
	for _, of := range verdicts {
		for _, at := range c.expect.ClearAt {
			if !strings.Contains(of.Rule, "/via/") && !slices.ContainsFunc(verdicts, func(v *verdict.Verdict) bool {
				return v.Status == verdict.Clear && v.Rule == of.Rule && set(v.Processes) == set(of.Processes) && v.From <= at && at < v.To
			}) {
				return fmt.Errorf("%s of %v is not clear at %d", of.Rule, of.Processes, at)
			}
		}
	}
	return nil
}
