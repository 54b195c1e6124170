package topology

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// headRows is how far down a header may stand, under a spreadsheet's titles.
const headRows = 6

const (
	nearWords  = `source|src|from|left|first`
	farWords   = `target|dst|dest|destination|to|right|second`
	otherWords = `neighbou?r|peer|endpoint`
)

var (
	// heading matches the usual names of the two columns of an edge.
	heading = regexp.MustCompile(`(?i)^(?:(?:` + nearWords + `|` + farWords + `|` + otherWords +
		`|node|vertex|tower|cell|site|host|process|name)(?:[ _.-]?(?:[ab12]|id|name))?[ _.-]?){1,2}$`)
	// These tell which end of the edge a heading stands for. "Tower" starts with "to", and says nothing.
	nearEnd   = regexp.MustCompile(`(?i)` + nearWords + `|[a1]$`)
	farEnd    = regexp.MustCompile(`(?i)` + farWords + `|` + otherWords + `|[b\d]$`)
	neighbour = regexp.MustCompile(`(?i)` + otherWords)
	tower     = regexp.MustCompile(`(?i)tower`)
	numbering = regexp.MustCompile(`(?i)[ _.-]?([ab]|\d+)$`)
	// A name is numbered by its digits, and by letters that stand alone or are its only capital at the end.
	digits  = regexp.MustCompile(`\d+`)
	letters = regexp.MustCompile(`([ _.-])[a-zA-Z]([ _.-]|$)|([a-z])[A-Z]$`)
)

// table is the rows of edges, and which of their columns name the two ends.
type table struct {
	body    []row
	columns [2]int
	// width is that of the header, or 0 if there is none.
	width int
}

// findHeader sets a header aside, with the titles above it.
func findHeader(rows []row) (table, error) {
	for i, r := range rows[:min(len(rows), headRows)] {
		var named []int
		for c, cell := range r.cells {
			if heading.MatchString(cell) {
				named = append(named, c)
			}
		}
		if len(named) < 2 {
			if len(r.cells) == 2 && !r.isTitle(r) && !strings.Contains(r.cells[0]+r.cells[1], " ") {
				break // plainly an edge
			}
			continue
		}
		// Files that were joined repeat their header.
		below := slices.DeleteFunc(slices.Clone(rows[i+1:]), func(other row) bool { return slices.Equal(other.cells, r.cells) })
		if headsRowNumbers(r.text) && len(below) > 0 && allWeighted(below) {
			return table{}, r.headerOrComment()
		}
		edge, maybe := namesProcesses(r.cells[named[0]], r.cells[named[1]], inColumns(slices.Concat(rows[:i], below), named[:2]))
		if edge || r.weighted() && (i > 0 || mirrored(r.cells[0], r.cells[1])) {
			break
		}
		if j := slices.IndexFunc(rows[:i], func(above row) bool { return !above.isTitle(r) }); j >= 0 {
			return table{}, r.errorf("%q looks like a header, but line %d above it looks like an edge: "+
				"put # before a title, or the header first; if both are edges, start the file with a row such as \"source,target\"", r.text, rows[j].number)
		}
		columns, err := r.edgeColumns(named)
		if maybe || err == nil && r.passesForEdge(named, below) {
			return table{}, r.errorf(`%q may be a header or an edge: if it is an edge, put a row such as "source,target" above it, and otherwise in its place`, r.text)
		}
		return table{below, columns, len(r.cells)}, err
	}
	return table{body: rows, columns: [2]int{0, 1}}, nil
}

func (r row) weighted() bool { return len(r.cells) == 3 && weight.MatchString(r.cells[2]) }

func (l line) headerOrComment() error {
	return l.errorf(`%q may be a header or a comment: if the first column names no process, head it "row", and otherwise remove this line`, l.text)
}

func allWeighted(rows []row) bool {
	return !slices.ContainsFunc(rows, func(r row) bool { return !r.weighted() })
}

// isTitle reports whether a row could be no edge, under the header or without one.
func (r row) isTitle(header row) bool {
	return len(r.cells) < 2 || r.cells[0] == "" || r.cells[1] == "" || strings.HasSuffix(r.cells[0], ":") ||
		len(r.cells) > len(header.cells) && !r.weighted() && !strings.ContainsAny(r.text, "\t;,|")
}

// mirrored reports whether two headings differ at most in their numbering, as "node1" and "node2" do.
func mirrored(a, b string) bool {
	return strings.EqualFold(numbering.ReplaceAllString(a, ""), numbering.ReplaceAllString(b, ""))
}

// numbered reports whether a heading ends in a number, as the name of a process may.
func numbered(name string) bool { return strings.TrimRight(name, "0123456789") != name }

// passesForEdge reports whether a row's only headings are numbered, and no column sets it apart from the rows below.
func (r row) passesForEdge(named []int, below []row) bool {
	if len(named) > 2 || !numbered(r.cells[named[0]]) || !numbered(r.cells[named[1]]) || !slices.ContainsFunc(inColumns(below, named), row.hasWords) {
		return false
	}
	for c, cell := range r.cells {
		numeric := func(o row) bool { return c < len(o.cells) && weight.MatchString(o.cells[c]) }
		if !slices.Contains(named, c) && cell != "" && !numeric(r) && slices.ContainsFunc(below, numeric) {
			return false
		}
	}
	return true
}

// headsRowNumbers reports whether a line may be a header such as "#,source,target", and so no comment.
func headsRowNumbers(text string) bool {
	if len(text) < 2 || text[0] != '#' || !strings.Contains(separators, text[1:2]) {
		return false
	}
	cells := strings.Split(text, text[1:2])
	return len(slices.DeleteFunc(cells, func(cell string) bool { return !heading.MatchString(strings.Trim(cell, ` "`)) })) >= 2
}

// dropCommentedHeaders leaves out such lines that have no column for the "#" below them.
func dropCommentedHeaders(lines []line) []line {
	kept := lines[:0]
	for i, l := range lines {
		if !headsRowNumbers(l.text) || i+1 < len(lines) && strings.Count(lines[i+1].text, l.text[1:2]) >= strings.Count(l.text, l.text[1:2]) {
			kept = append(kept, l)
		}
	}
	return kept
}

func (r row) hasWords() bool {
	return strings.ContainsFunc(strings.Join(r.cells, ""), unicode.IsLetter)
}

// inColumns cuts rows down to some of their columns.
func inColumns(rows []row, columns []int) []row {
	cut := make([]row, len(rows))
	for i, r := range rows {
		for _, c := range columns {
			if c < len(r.cells) {
				cut[i].cells = append(cut[i].cells, r.cells[c])
			}
		}
	}
	return cut
}

// edgeColumns chooses among the columns that have familiar headings. It takes the one that
// names the far end of an edge, and the one that goes with it.
func (r row) edgeColumns(named []int) ([2]int, error) {
	for c, cell := range r.cells {
		// "node3" is no usual heading, but beside "node2" it is a rival.
		if !slices.Contains(named, c) && slices.ContainsFunc(named, func(known int) bool { return mirrored(cell, r.cells[known]) }) {
			named = append(named, c)
		}
	}
	filled := slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return cell == "" })
	if len(named) == 2 && (len(filled) == 2 || mirrored(r.cells[named[0]], r.cells[named[1]])) {
		return [2]int(named), nil
	}
	var near, far, plain []int
	var quoted []string
	for _, c := range named {
		switch words := tower.ReplaceAllString(r.cells[c], ""); {
		case nearEnd.MatchString(words) && !neighbour.MatchString(words):
			near = append(near, c)
		case farEnd.MatchString(words):
			far = append(far, c)
		default:
			plain = append(plain, c)
		}
		quoted = append(quoted, fmt.Sprintf("%q", r.cells[c]))
	}
	if len(near) == 0 {
		// After the far end, a plain heading may be about that end, as in "id,neighbor,name".
		near = slices.DeleteFunc(plain, func(c int) bool { return len(far) > 0 && c > far[0] && r.cells[far[0]] != filled[0] })
	}
	if len(far) == 1 && len(near) > 1 {
		near = slices.DeleteFunc(near, func(c int) bool { return c > far[0] })
	}
	if len(far) != 1 || len(near) != 1 {
		return [2]int{}, r.errorf(`the headings %s do not say which two columns hold the ends of an edge: `+
			`head those "source" and "target", and rename or remove the others`, strings.Join(quoted, ", "))
	}
	return [2]int{min(near[0], far[0]), max(near[0], far[0])}, nil
}

// formOf returns what a name has in common with the others of its series.
func formOf(name string) string {
	return letters.ReplaceAllString(digits.ReplaceAllString(name, "#"), "$1$3@$2")
}

// namesProcesses tells "node1 node2" the edge from "node1 node2" the header: the
// names of an edge come again, or are of one series with those of other rows. It may be either
// if every other row has both its ends in the series of just one of them.
func namesProcesses(a, b string, others []row) (surely, maybe bool) {
	series := func(name string) string { return strings.TrimRight(name[:len(name)-1], "0123456789") }
	inSeries := func(name string) bool { return name != "" && series(name) == series(a) }
	if len(others) == 0 {
		return inSeries(b), false
	}
	if slices.ContainsFunc(others, func(r row) bool {
		return slices.Contains(r.cells, a) || slices.Contains(r.cells, b) || inSeries(b) && slices.ContainsFunc(r.cells, inSeries)
	}) {
		return true, false
	}
	// Each column may have its own series, as with "host-1 peer-1" above "host-2 peer-2".
	forms := []string{formOf(a), formOf(b)}
	goesOn := func(name string) bool { return forms[0] != a && forms[1] != b && slices.Contains(forms, formOf(name)) }
	if !slices.ContainsFunc(others, func(r row) bool { return slices.ContainsFunc(r.cells, goesOn) }) {
		return false, false
	}
	surely = forms[0] == forms[1] || slices.ContainsFunc(others, func(r row) bool { return len(r.cells) > 1 && formOf(r.cells[0]) != formOf(r.cells[1]) })
	return surely, !surely
}
