package rules

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// blockEdges is the size from which a topology is written as a block of text,
// which YAML reads many times faster than a list of lists.
const blockEdges = 1000

// Marshal writes the set as a rules file that needs no other file. Parse reads
// it back as an equal set, and equal sets give equal bytes.
func (s *Set) Marshal() []byte {
	b := fmt.Appendf(nil, "epsilon: %v\nmax_drift: %v\nmax_silence: %v\nrefute: %t\nfold: %t\n",
		s.Epsilon, s.MaxDrift, s.MaxSilence, s.Refute, s.Fold)
	b = appendKey(b, "rules", len(s.Rules))
	for _, r := range s.Rules {
		b = fmt.Appendf(b, "  - name: %q\n    over: %v\n", r.Name, r.Over)
		if r.Over != Neighbours {
			b = appendList(append(b, "    processes: "...), slices.Concat(r.Processes, r.Patterns))
		}
		if r.Size > 0 {
			b = fmt.Appendf(b, "    size: %d\n", r.Size)
		}
		b = fmt.Appendf(b, "    when: %q\n", r.When)
	}
	return s.appendTopology(b)
}

func (s *Set) appendTopology(b []byte) []byte {
	if len(s.Edges) >= blockEdges && !slices.ContainsFunc(s.Edges, func(e [2]string) bool { return !plain(e[0]) || !plain(e[1]) }) {
		b = append(b, "topology: |\n  source target\n"...)
		for _, e := range s.Edges {
			b = fmt.Appendf(b, "  %s %s\n", e[0], e[1])
		}
		return b
	}
	b = appendKey(b, "topology", len(s.Edges))
	for _, e := range s.Edges {
		b = appendList(append(b, "  - "...), e[:])
	}
	return b
}

// plain reports whether a name cannot be mistaken for anything else in an edge
// list. The digit tells it from a heading, and a final ".0" looks like a spreadsheet's.
func plain(name string) bool {
	return strings.ContainsAny(name, "0123456789") && !strings.HasSuffix(name, ".0") && !strings.ContainsFunc(name, func(c rune) bool {
		return (c < '0' || c > '9') && (c < 'a' || c > 'z') && (c < 'A' || c > 'Z') && !strings.ContainsRune("-_.:", c)
	})
}

func appendKey(b []byte, key string, items int) []byte {
	if items == 0 {
		return append(b, key+": []\n"...)
	}
	return append(b, key+":\n"...)
}

func appendList(b []byte, items []string) []byte {
	b = append(b, '[')
	for i, item := range items {
		if i > 0 {
			b = append(b, ", "...)
		}
		b = strconv.AppendQuote(b, item)
	}
	return append(b, "]\n"...)
}
