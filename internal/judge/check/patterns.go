package check

import (
	"context"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// A cluster learns of the members of an `all` rule's pattern as they appear. In
// a file, where one process may come long after another, that would judge part of
// a group as if it were the whole. So such a trace is read twice: first for its
// names.

func needsNames(r rules.Rule) bool { return r.Over == rules.All && len(r.Patterns) > 0 }

// withNames returns the rules with those patterns replaced by the names that
// match them.
func withNames(set *rules.Set, names map[string]bool) *rules.Set {
	resolved := *set
	resolved.Rules = slices.Clone(set.Rules)
	for i, r := range set.Rules {
		if !needsNames(r) {
			continue
		}
		group := slices.Clone(r.Processes)
		for _, name := range slices.Sorted(maps.Keys(names)) {
			if r.Includes(name) && !slices.Contains(r.Processes, name) {
				group = append(group, name)
			}
		}
		if len(group) > 0 {
			resolved.Rules[i] = rules.Rule{Name: r.Name, Over: r.Over, When: r.When, Processes: group}
		}
	}
	return &resolved
}

// readNames lists a trace's processes, and returns a file that holds the trace again.
func readNames(ctx context.Context, trace io.Reader) (names map[string]bool, again *os.File, err error) {
	if again, err = scratchFile(); err != nil {
		return nil, nil, err
	}
	names = map[string]bool{}
	for frames, err := range blocks(ctx, io.TeeReader(trace, again)) {
		if err != nil {
			again.Close()
			return nil, nil, err
		}
		for _, f := range frames {
			names[f.Process] = true
		}
	}
	_, err = again.Seek(0, io.SeekStart)
	return names, again, err
}
