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
}

var (
	trailingComment = regexp.MustCompile(`\s#(\s.*)?$`)
	plainComment    = regexp.MustCompile(`^#+ `)
	coordinate      = regexp.MustCompile(`^[-+]?[0-9]+([.,][0-9]+)?([eE][-+]?[0-9]+)?$`)
	weight          = regexp.MustCompile(`^([-+]?[0-9][0-9.,]*([eE][-+]?[0-9]+)?|\{\})$`)
)

func readTable(lines, comments []line) ([][2]string, error) {
	rows, err := split(lines)
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	t, err := findHeader(rows)
	if err == nil && t.width == 0 {
		err = checkHeadless(rows)
	}
	if err == nil {
		err = t.checkComments(comments, rows[0].number, separator(lines))
	}
	if err != nil {
		return nil, err
	}
	body, columns, width := t.body, t.columns, t.width
	edges := make([][2]string, len(body))
	for i, r := range body {
		switch {
		case len(r.cells) <= columns[1]:
			return nil, r.errorf("expected two process names, but found %q", r.text)
		case width > 0 && len(r.cells) > width:
			return nil, r.errorf("there are %d values under %d headings: quote a name that holds the separator", len(r.cells), width)
		}
		if edges[i], err = r.edge(r.cells[columns[0]], r.cells[columns[1]]); err != nil {
			return nil, err
		}
	}
	return edges, checkNames(body, columns)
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

func split(lines []line) ([]row, error) {
	for i, l := range lines {
		if strings.Contains(l.text, "#") && !strings.Contains(l.text, `"`) {
			lines[i].text = trailingComment.ReplaceAllString(l.text, "")
		}
	}
	sep := separator(lines)
	rows := make([]row, 0, len(lines))
	for _, l := range lines {
		cells, err := splitCells(l.text, sep)
		if err != nil {
			return nil, l.errorf("the quotes in %q do not match", l.text)
		}
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		for len(cells) > 0 && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
		if len(cells) > 0 && !strings.HasPrefix(l.text, "sep=") {
			rows = append(rows, row{l, cells})
		}
	}
	return rows, nil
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

// checkComments refuses a comment that would pass for a part of the table whose first value begins with a mark, as
// "#101" does. That is a row where the first column names no process, or a header that says so above the top line.
func (t table) checkComments(comments []line, top int, sep rune) error {
	mayLackHeader := t.width == 0 && sep != ' ' && allWeighted(t.body)
	for _, l := range comments {
		cells, err := splitCells(strings.TrimRight(l.text, string(sep)), sep)
		// Where spaces part the values, any prose would pass for a row.
		if err != nil || len(cells) < 3 || !strings.ContainsRune(l.text, sep) || sep == ' ' && !digits.MatchString(cells[0]) {
			continue
		}
		heads := func(c int) bool {
			cell := strings.TrimSpace(cells[c])
			return heading.MatchString(cell[strings.LastIndexAny(cell, "#%/ ")+1:])
		}
		if l.number < top && mayLackHeader && len(cells) == 3 && !heads(0) && heads(1) && heads(2) {
			return l.headerOrComment()
		}
		if near, far := t.columns[0], t.columns[1]; l.number > top && near > 0 && far < len(cells) && cells[near] != "" && cells[far] != "" && !plainComment.MatchString(l.text) {
			return l.errorf(`%q may be a row or a comment: put a row's first value in quotes, and begin a comment with "# "`, l.text)
		}
	}
	return nil
}

// checkHeadless refuses the tables whose meaning would be a guess.
func checkHeadless(rows []row) error {
	weighted := allWeighted(rows)
	numbered := func(r row) bool { return strings.ContainsAny(strings.Join(r.cells, ""), "0123456789") }
	if first, rest := rows[0], rows[1:]; len(first.cells) >= 2 && len(rest) >= 2 && !numbered(first) &&
		!slices.ContainsFunc(rest, func(r row) bool {
			return !numbered(r) || slices.Contains(r.cells, first.cells[0]) || slices.Contains(r.cells, first.cells[1])
		}) {
		return first.errorf("%q may be a header or an edge: put # before a header, or move an edge further down", first.text)
	}
	if holdsPositions(rows) {
		return rows[0].errorf("%q looks like a position, and not an edge between two processes: a topology lists who is whose neighbour; "+
			`if these are the names, head them with a row such as "source,target"`, rows[0].text)
	}
	for _, r := range rows {
		if len(r.cells) > 2 && !weighted {
			return r.errorf(`expected two process names, but found %d values in %q: write one edge on each line, quote names that hold spaces, `+
				`and head other columns with a row such as "source,target,note"`, len(r.cells), r.text)
		}
	}
	return nil
}
