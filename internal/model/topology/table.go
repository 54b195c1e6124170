package topology

import (
	"encoding/csv"
	"regexp"
	"slices"
	"strings"
)

// row is a line of an edge list or a CSV file, split into cells.
type row struct {
	line
	cells []string
	// written counts the cells with the empty ones at the end.
	written int
}

var (
	trailingComment = regexp.MustCompile(`\s#(\s.*)?$`)
	plainComment    = regexp.MustCompile(`^#+ `)
	numberedMark    = regexp.MustCompile(`^\S*\d`)
	// numberSign is a comment that may be the end of a name, and decimalWeight a row that may have three values.
	numberSign    = regexp.MustCompile(`^# +\d+ *([\t;,|].*)?$`)
	decimalWeight = regexp.MustCompile(`^[^\s",]+( +[^\s",]+)+ +[-+]?\d+,\d+$`)
	coordinate    = regexp.MustCompile(`^[-+]?[0-9]+([.,][0-9]+)?([eE][-+]?[0-9]+)?$`)
)

const addHeader = `start the file with a header that names the edge's two columns "source" and "target"`

// readTable reads two forms: two names on every line, or a header and any columns below it.
func readTable(lines, comments []line, wanted []string, check Check) (Table, error) {
	rows, sep, err := split(lines)
	if err != nil || len(rows) == 0 {
		return Table{}, err
	}
	columns, width := [2]int{0, 1}, 2
	header := slices.IndexFunc(rows, row.isHeader)
	var places []int
	headed := 0
	switch {
	case header < 0 && len(wanted) > 0:
		err = errNoHeader(wanted[0])
	case header < 0:
		err = checkHeadless(rows)
	case header > 0:
		err = rows[0].errorf(`%q is above the header in line %d: put "# " before a title, or the header first`, rows[0].text, rows[header].number)
	default:
		top := rows[0]
		// Files that were joined repeat their header.
		rows = slices.DeleteFunc(rows, func(r row) bool { return slices.Equal(r.cells, top.cells) })
		width, headed = len(top.cells), top.written
		if columns, err = top.endColumns(); err == nil {
			err = checkComments(comments, top, columns, sep)
		}
		if err == nil {
			places, err = top.find(wanted)
		}
	}
	if err != nil {
		return Table{}, err
	}
	// Blanks also line columns up, so a short row does not show which value it lacks.
	mayShift := sep == ' ' || sep == '\t' && (columns[1] > 1 || len(wanted) > 0)
	edges := make([]Row, len(rows))
	for i, r := range rows {
		switch {
		case r.isHeader():
			return Table{}, r.errorf("this header differs from the first: give all the rows one order of columns, under one header")
		case len(r.cells) <= columns[1]:
			return Table{}, r.errorf("expected two process names, but found %q", r.text)
		case len(r.cells) > width:
			return Table{}, r.errorf("there are %d values under %d headings: quote a value that holds the separator", len(r.cells), width)
		case sep == ',' && r.written > headed && slices.ContainsFunc(places, r.splitsNumber):
			return Table{}, r.errorf("there are %d values under %d headings: write numbers with a decimal point, and no commas", r.written, headed)
		case mayShift && r.written < width:
			return Table{}, r.errorf("there are %d values under %d headings: give each row all its values, and quote a heading that holds spaces", r.written, width)
		}
		if edges[i].Ends, err = r.edge(r.cells[columns[0]], r.cells[columns[1]]); err != nil {
			return Table{}, err
		}
		edges[i].Line, edges[i].Cells = r.number, r.cellsAt(places)
	}
	if err := checkNames(rows, columns); err != nil {
		return Table{}, err
	}
	if header < 0 && rows[0].mayHead(rows[1:], sep) {
		return Table{}, rows[0].errorf(`%q may be a header or an edge: if it is an edge, put the row "source%ctarget" above it, and otherwise in its place`, rows[0].text, sep)
	}
	// No spreadsheet parts its values with spaces, and marshalled rules do.
	if err := checkThousands(wanted, edges); err != nil && sep != ' ' {
		return Table{}, err
	}
	return NewTable(wanted, edges, check)
}

// splitsNumber reports whether a cell and the next may be one number with a comma in it.
func (r row) splitsNumber(place int) bool {
	return place+1 < len(r.cells) && wholeNumber.MatchString(r.cells[place]) && coordinate.MatchString(r.cells[place+1])
}

// cellsAt leaves empty those that the row lacks.
func (r row) cellsAt(places []int) []Cell {
	cells := make([]Cell, len(places))
	for i, place := range places {
		if place < len(r.cells) {
			cells[i] = Cell{Text: r.cells[place]}
		}
	}
	return cells
}

const separators = "\t;,|"

// separator picks the character that most lines hold, or else a space.
func separator(lines []line) rune {
	for _, c := range separators {
		count := 0
		for _, l := range lines {
			if strings.ContainsRune(strings.TrimSpace(l.text), c) {
				count++
			}
		}
		if 2*count > len(lines) {
			return c
		}
	}
	return ' '
}

func split(lines []line) ([]row, rune, error) {
	var numbered line
	for i, l := range lines {
		if strings.Contains(l.text, "#") && !strings.Contains(l.text, `"`) {
			lines[i].text = trailingComment.ReplaceAllString(l.text, "")
			if comment := strings.TrimSpace(l.text[len(lines[i].text):]); numbered.number == 0 && numberSign.MatchString(comment) {
				numbered = line{l.number, comment}
			}
		}
	}
	sep := separator(lines)
	if numbered.number != 0 && sep != ' ' {
		return nil, sep, numbered.errorf("%q may be a comment or part of a value: put such a value in quotes, or the comment on a line of its own", numbered.text)
	}
	rows := make([]row, 0, len(lines))
	for _, l := range lines {
		cells, err := splitCells(l.text, sep)
		if err != nil {
			return nil, sep, l.errorf("the quotes in %q do not match", l.text)
		}
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		written := len(cells)
		for len(cells) > 0 && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
		if len(cells) > 0 && !strings.HasPrefix(l.text, "sep=") {
			rows = append(rows, row{l, cells, written})
		}
	}
	return rows, sep, nil
}

func splitCells(text string, sep rune) ([]string, error) {
	switch {
	case strings.Contains(text, `"`):
		r := csv.NewReader(strings.NewReader(text))
		r.Comma, r.TrimLeadingSpace = sep, sep != '\t'
		return r.Read()
	case sep == ' ' || sep == '\t' && !strings.Contains(text, "\t"):
		return strings.Fields(text), nil
	default:
		return strings.Split(text, string(sep)), nil
	}
}

// holdsPositions reports whether the second column has only numbers, some with a
// fraction, while it names nothing of the first: as in "name x y", or "x y".
func holdsPositions(rows []row) bool {
	first, fractions := map[string]bool{}, false
	for _, r := range rows {
		if len(r.cells) < 2 || !coordinate.MatchString(r.cells[1]) {
			return false
		}
		first[r.cells[0]], fractions = true, fractions || strings.ContainsAny(r.cells[1], ".,") && !wholeWithPoint(r.cells[1])
	}
	shared := 0
	for _, r := range rows {
		if first[r.cells[1]] {
			shared++
		}
	}
	return fractions && 10*shared < len(rows)
}

// checkComments refuses a comment that would pass for a row, where the first column is free text such as "#101".
func checkComments(comments []line, header row, columns [2]int, sep rune) error {
	for _, l := range comments {
		// Where spaces part the values, any prose would pass for a row.
		if columns[0] == 0 || l.number < header.number || plainComment.MatchString(l.text) || sep == ' ' && !numberedMark.MatchString(l.text) {
			continue
		}
		cells, err := splitCells(l.text, sep)
		if err == nil && columns[1] < len(cells) && cells[columns[0]] != "" && cells[columns[1]] != "" {
			return l.errorf(`%q may be a row or a comment: put a row's first value in quotes, and begin a comment with "# "`, l.text)
		}
	}
	return nil
}

// checkHeadless refuses a file with no header, unless each line is plainly an edge.
func checkHeadless(rows []row) error {
	if holdsPositions(rows) {
		return rows[0].errorf("%q looks like a position, and not an edge between two processes: a topology lists who is whose neighbour; "+
			"if these are the names, %s", rows[0].text, addHeader)
	}
	if !slices.ContainsFunc(rows, func(r row) bool { return !decimalWeight.MatchString(r.text) }) {
		return rows[0].errorf("%q may be two names and a number with a decimal comma: write numbers with a point, and %s", rows[0].text, addHeader)
	}
	for _, r := range rows {
		if len(r.cells) != 2 {
			return r.errorf("expected two process names, but found %q: write one edge on each line, and quote names that hold spaces; "+
				"for more columns, %s, with no # before it", r.text, addHeader)
		}
	}
	return nil
}
