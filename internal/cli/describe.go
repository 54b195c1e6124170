package cli

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// namesShown keeps a wide rule's verdict on one line.
const namesShown = 4

// printable returns a user's text as it is, or quoted if it holds anything that
// a terminal would act on.
func printable(s string) string {
	if strings.ContainsFunc(s, func(c rune) bool { return !strconv.IsPrint(c) }) {
		return strconv.Quote(s)
	}
	return s
}

// counted writes a number with its noun.
func counted[N ~int | ~int64 | ~uint64](n N, noun string) string {
	switch {
	case n == 1:
	case strings.HasSuffix(noun, "s"):
		noun += "es"
	default:
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}

// describeVerdict writes a verdict as one line for people.
func describeVerdict(v *verdict.Verdict) string {
	status, detail := v.Status.String(), " for "+time.Duration(v.To-v.From).String()
	switch {
	case v.Status == verdict.Uncertain:
		status += " (" + v.Reason.String() + ")"
	case v.Status == verdict.Violated && v.Proven:
		status += " (proven, " + jsonl.BasisOf(v) + ")"
	case v.Status == verdict.Violated:
		status += " (possible" + [...]string{verdict.Unlikely: ", unlikely", verdict.Likely: ", likely"}[v.Likelihood()] + ")"
	}
	if v.Folded {
		detail = describeOverlap(v) + " and others" + detail
	} else if v.Status == verdict.Violated {
		detail = describeOverlap(v)
	}
	if v.Total != 0 {
		detail = fmt.Sprintf(", total %s%s", jsonl.AppendSum(nil, v.Total), detail)
	}
	if v.Message != "" {
		detail += ": " + printable(v.Message)
	}
	return fmt.Sprintf("%s  %-29s  %s  %s%s", jsonl.FormatTime(v.From), status, printable(v.Rule), describeSubjects(v), detail)
}

// describeOverlap gives the estimate of a violation that is not proven.
func describeOverlap(v *verdict.Verdict) string {
	overlap := time.Duration(v.Overlap).Round(time.Microsecond)
	switch {
	case v.Proven || !v.Estimated:
		return ""
	case v.Overlap > 0:
		return fmt.Sprintf(" (together for about %v)", overlap)
	}
	return fmt.Sprintf(" (about %v apart)", -overlap)
}

// likelihoods counts the violations that are not proven, by likelihood.
type likelihoods [verdict.Likely + 1]int

func (l *likelihoods) count(v *verdict.Verdict) {
	if v.Status == verdict.Violated && !v.Proven {
		l[v.Likelihood()]++
	}
}

// String follows the total, and is empty if none has an estimate.
func (l likelihoods) String() string {
	if l[verdict.Likely]+l[verdict.Unlikely] == 0 {
		return ""
	}
	return fmt.Sprintf(", of which %d likely and %d unlikely", l[verdict.Likely], l[verdict.Unlikely])
}

// describeSubjects lists the cited intervals, or else the processes.
func describeSubjects(v *verdict.Verdict) string {
	var names []string
	cited := v.Cited()
	for i, name := range cited[:min(len(cited), namesShown)] {
		if i < len(v.Intervals) {
			name = fmt.Sprintf("%s #%d %s", name, v.Intervals[i].Seq, jsonl.BriefState(v.Intervals[i].State))
		}
		names = append(names, printable(name))
	}
	if more := len(cited) - namesShown; more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}
