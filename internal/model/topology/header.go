package topology

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// endHeadings are the only pairs of headings that name the two ends of an edge.
var endHeadings = [][2]string{
	{"source", "target"}, {"from", "to"}, {"src", "dst"},
	{"tower", "neighbour"}, {"tower", "neighbor"}, {"cell", "neighbour"}, {"cell", "neighbor"}, {"node", "neighbour"}, {"node", "neighbor"},
}

// headings returns the pairs of endHeadings that a row holds.
func (r row) headings() (pairs [][2]string) {
	has := func(heading string) bool {
		return slices.ContainsFunc(r.cells, func(cell string) bool { return strings.EqualFold(cell, heading) })
	}
	for _, pair := range endHeadings {
		if has(pair[0]) && has(pair[1]) {
			pairs = append(pairs, pair)
		}
	}
	return pairs
}

func (r row) isHeader() bool { return len(r.headings()) > 0 }

// endColumns returns the columns of a header that hold an edge's ends, from the left.
func (r row) endColumns() ([2]int, error) {
	pairs := r.headings()
	var columns []int
	for c, cell := range r.cells {
		// "neighbour_2" beside "neighbour" holds more edges, which would go unread.
		if slices.Contains(pairs[0][:], strings.ToLower(strings.TrimRight(cell, "0123456789 _-"))) {
			columns = append(columns, c)
		}
	}
	if len(pairs) > 1 || len(columns) != 2 {
		return [2]int{}, r.errorf(`the headings %q do not say which two columns hold the ends of an edge: `+
			`head those "source" and "target", and rename or remove the others`, r.cells)
	}
	return [2]int(columns), nil
}

var headingWord = regexp.MustCompile(`(?i)^(source|target|src|dst|dest|destination|from|to|first|second|left|right|neighbou?r|peer|endpoint|node|vertex|tower|cell|site|host|process|name)([ _.-]?(id|name))?$`)

// MayHeadEnds reports whether a heading could be taken for that of an edge's end.
func MayHeadEnds(heading string) bool {
	return headingWord.MatchString(strings.TrimRight(heading, "0123456789 _-"))
}

// mayHead reports whether a first row of two values may be a header of other words. As an edge
// it would join two processes that never report. This only ever refuses a file, and drops no row.
func (r row) mayHead(rest []row, sep rune) bool {
	holds := func(o row, kind func(rune) bool) bool { return strings.ContainsFunc(o.text, kind) }
	repeats := func(o row) bool { return slices.Contains(o.cells, r.cells[0]) || slices.Contains(o.cells, r.cells[1]) }
	if len(rest) == 0 || !holds(r, unicode.IsLetter) || slices.ContainsFunc(rest, repeats) {
		return false
	}
	onlyUnnumbered := !holds(r, unicode.IsDigit) && !slices.ContainsFunc(rest, func(o row) bool { return !holds(o, unicode.IsDigit) })
	return sep != ' ' || onlyUnnumbered || headingWord.MatchString(r.cells[0]) && headingWord.MatchString(r.cells[1])
}
