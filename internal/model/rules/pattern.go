package rules

import (
	"fmt"
	"slices"
	"strings"
)

// IsPattern reports whether a name in a list of processes stands for many.
func IsPattern(name string) bool { return strings.ContainsAny(name, "*?") }

// Selector returns a test for the processes that some names and patterns stand for. None stands for all.
func Selector(names []string) (func(process string) bool, error) {
	group := Rule{Over: All, Processes: names, Patterns: slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !IsPattern(name) })}
	for _, pattern := range group.Patterns {
		if _, err := matchGlob(pattern, ""); err != nil {
			return nil, fmt.Errorf("the pattern %q is malformed", pattern)
		}
	}
	return func(process string) bool { return len(names) == 0 || group.Includes(process) }, nil
}
