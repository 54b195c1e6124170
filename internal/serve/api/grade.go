package api

import "github.com/skewmon/skewmon/internal/model/verdict"

// Grade orders the kinds of trouble that people are shown apart, mildest first.
type Grade uint8

// The grades.
const (
	GradeUncertain Grade = iota
	// GradePossible is a violation that is neither proven nor likely.
	GradePossible
	GradeLikely
	GradeProven
	// Grades is how many there are.
	Grades
)

func (g Grade) String() string { return [...]string{"uncertain", "possible", "likely", "proven"}[g] }

// GradeOf grades a verdict that is not clear.
func GradeOf(v *verdict.Verdict) Grade {
	return gradeOf(v.Status == verdict.Violated, v.Proven, v.Likelihood() == verdict.Likely)
}

func gradeOf(violated, proven, likely bool) Grade {
	switch {
	case !violated:
		return GradeUncertain
	case proven:
		return GradeProven
	case likely:
		return GradeLikely
	default:
		return GradePossible
	}
}
