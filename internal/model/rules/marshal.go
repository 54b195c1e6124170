package rules

import (
	"encoding/csv"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"cel.dev/cel-go/common/overloads"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// blockEdges is the size from which a topology is written as a block of text,
// which YAML reads many times faster than a list of lists.
const blockEdges = 1000

// Marshal writes the set as a rules file that needs no other file. Parse reads
// it back as an equal set, and equal sets give equal bytes.
func (s *Set) Marshal() []byte {
	var b []byte
	for _, setting := range s.settings() {
		if setting.key != "epsilon" || s.Epsilon > 0 {
			b = fmt.Appendf(b, "%s: %s\n", setting.key, setting.value)
		}
	}
	b = appendKey(b, "rules", len(s.Rules))
	for _, r := range s.Rules {
		b = r.append(b)
	}
	whole := s.appendTopologies(b, false)
	if yamlfile.CheckDensity(whole) != nil {
		return s.appendTopologies(b, true)
	}
	return whole
}

type setting struct{ key, value string }

func (s *Set) settings() []setting {
	return []setting{
		{"epsilon", s.Epsilon.String()}, {"max_drift", fmt.Sprint(s.MaxDrift)}, {"max_silence", s.MaxSilence.String()},
		{"refute", strconv.FormatBool(s.Refute)}, {"fold", strconv.FormatBool(s.Fold)},
	}
}

// append writes a line for each key.
func (r *Rule) append(b []byte) []byte {
	b = fmt.Appendf(b, "  - name: %q\n", r.Name)
	if r.part != "" {
		b = fmt.Appendf(b, "    set: %q\n", r.part)
	}
	b = r.appendCount(r.appendMembers(fmt.Appendf(b, "    over: %v\n", r.Over)))
	if r.Lasts {
		b = fmt.Appendf(b, "    for: %v\n", r.For)
	}
	if r.Size > 0 {
		b = fmt.Appendf(b, "    size: %d\n", r.Size)
	}
	b = fmt.Appendf(b, "    when: %q\n", r.When)
	return appendLabels(appendLabels(b, "labels", r.Labels), "annotations", r.Annotations)
}

func (r *Rule) appendMembers(b []byte) []byte {
	switch {
	case r.Groups != nil:
		return r.Groups.append(b)
	case r.Over != Neighbours:
		return appendList(append(b, "    processes: "...), slices.Concat(r.Processes, r.Patterns))
	case r.Topology != "":
		b = fmt.Appendf(b, "    topology: %q\n", r.Topology)
	}
	if r.Hops > 0 {
		b = fmt.Appendf(b, "    hops: %d\n", r.Hops)
	}
	return b
}

// appendTopologies writes each as a table wherever that can be read back, if lists would be too dense.
func (s *Set) appendTopologies(b []byte, dense bool) []byte {
	mark := ".0"
	if slices.ContainsFunc(s.Rules, func(r Rule) bool { return strings.Contains(r.When, overloads.TypeConvertString) }) {
		mark = topology.FractionMark
	}
	b = appendTopology(b, "topology", s.table(""), "  ", mark, dense)
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Topologies)), func(name string) bool { return name == "" })
	if len(names) > 0 {
		b = append(b, "topologies:\n"...)
	}
	for _, name := range names {
		b = appendTopology(b, "  "+strconv.Quote(name), s.Topologies[name], "    ", mark, dense)
	}
	return b
}

func appendTopology(b []byte, key string, t topology.Table, indent, mark string, dense bool) []byte {
	if fitsBlock(t) || dense && readsBack(t, mark) {
		b = fmt.Appendf(b, "%s: |\n", key)
		for line := range strings.Lines(tableText(t, mark)) {
			b = append(append(b, indent...), line...)
		}
		return b
	}
	b = appendKey(b, key, len(t.Edges))
	for i, e := range t.Edges {
		b = fmt.Appendf(b, "%s- [%q, %q", indent, e[0], e[1])
		if len(t.Columns) > 0 {
			b = append(b, ", {"...)
			for c, name := range t.Columns {
				b = append(appendValue(fmt.Appendf(b, "%q: ", name), t.Values[i][c], mark), ", "...)
			}
			b = append(b[:len(b)-len(", ")], '}')
		}
		b = append(b, "]\n"...)
	}
	return b
}

// tableText parts its values with spaces.
func tableText(t topology.Table, mark string) string {
	var text strings.Builder
	out := csv.NewWriter(&text)
	out.Comma = ' '
	row := slices.Concat([]string{"source", "target"}, t.Columns)
	_ = out.Write(row) // A builder never fails.
	for i, e := range t.Edges {
		row = append(row[:0], e[:]...)
		for c := range t.Columns {
			if v := t.Values[i][c]; v.Kind == event.String {
				row = append(row, v.Text)
			} else {
				row = append(row, string(appendValue(nil, v, mark)))
			}
		}
		_ = out.Write(row)
	}
	out.Flush()
	return text.String()
}

// readsBack reports whether a table's text gives the same table. It does not if some text looks like a number, say.
func readsBack(t topology.Table, mark string) bool {
	text := tableText(t, mark)
	if strings.ContainsFunc(text, func(c rune) bool { return c != '\n' && !strconv.IsPrint(c) }) {
		return false
	}
	back, err := topology.ReadTable(strings.NewReader(text), t.Columns, func(string, string, event.Value) error { return nil })
	return err == nil && slices.Equal(back.Edges, t.Edges) && slices.EqualFunc(back.Values, t.Values, slices.Equal)
}

// fitsBlock reports whether a table is large, and has nothing that would need quotes.
func fitsBlock(t topology.Table) bool {
	if len(t.Edges) < blockEdges || slices.ContainsFunc(t.Edges, func(e [2]string) bool { return !plain(e[0]) || !plain(e[1]) }) {
		return false
	}
	for c, name := range t.Columns {
		if t.Values[0][c].Kind == event.String || !plain(name+"1") || topology.MayHeadEnds(name) {
			return false
		}
	}
	return true
}

// appendValue adds mark to a fraction that would look like a whole number.
func appendValue(b []byte, v event.Value, mark string) []byte {
	switch v.Kind {
	case event.String:
		return strconv.AppendQuote(b, v.Text)
	case event.Float:
		text := strconv.FormatFloat(math.Float64frombits(v.Bits), 'g', -1, 64)
		if !strings.ContainsAny(text, ".e") {
			text += mark
		}
		return append(b, text...)
	default:
		return fmt.Append(b, v.Any())
	}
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
