package topology

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
)

// maxValueBytes keeps a condition's cost from depending on its edge.
const maxValueBytes = 256

// Table is a list of edges, with the columns that were asked for.
type Table struct {
	Edges   [][2]string
	Columns []string
	// Values has a row for each edge, unless there are no columns.
	Values [][]event.Value
}

// Row is an edge as it was written, with a cell for each column that was asked for.
type Row struct {
	Line  int
	Ends  [2]string
	Cells []Cell
}

// Cell is a value as it was written. IsText says that it must not be read as anything else.
type Cell struct {
	Text   string
	IsText bool
}

// FractionMark is what marshalled rules add to a whole number in a column of fractions, if that may be read as text.
// A plain ".0" could not be told from the end of a version.
const FractionMark = ".0e+00"

// written leaves that out.
func (c Cell) written(v event.Value) string {
	if v.Kind == event.Float {
		return strings.TrimSuffix(c.Text, FractionMark)
	}
	return c.Text
}

// Check returns why a value of a column is of no use to whoever asked for it, if so.
type Check func(column, written string, v event.Value) error

// Key is the same for an edge either way round.
func Key[T cmp.Ordered](a, b T) [2]T { return [2]T{min(a, b), max(a, b)} }

// NewTable gives each column one kind of value, and keeps each edge once, without self-loops.
func NewTable(columns []string, rows []Row, check Check) (Table, error) {
	t := Table{Edges: make([][2]string, len(rows))}
	for i := range rows {
		t.Edges[i] = rows[i].Ends
	}
	t.Edges = Distinct(t.Edges)
	if len(columns) == 0 {
		return t, nil
	}
	rows = slices.DeleteFunc(rows, func(r Row) bool { return r.Ends[0] == r.Ends[1] })
	values := make([][]event.Value, len(rows))
	for c, name := range columns {
		column, err := readColumn(rows, c, name)
		if err != nil {
			return Table{}, err
		}
		for i, v := range column {
			if err := check(name, rows[i].Cells[c].written(v), v); err != nil {
				return Table{}, fmt.Errorf("line %d: the value of %q is %q, but %w", rows[i].Line, name, rows[i].Cells[c].Text, err)
			}
			values[i] = append(values[i], v)
		}
	}
	first := make(map[[2]string]int, len(t.Edges))
	for i, r := range rows {
		key := Key(r.Ends[0], r.Ends[1])
		switch before, repeated := first[key]; {
		case !repeated:
			first[key], t.Values = i, append(t.Values, values[i])
		case !slices.Equal(values[before], values[i]):
			return Table{}, fmt.Errorf("line %d: the edge between %q and %q has other values in line %d", r.Line, r.Ends[0], r.Ends[1], rows[before].Line)
		}
	}
	t.Columns = columns
	return t, nil
}

// A number has no leading zero, since 007 is a name.
var (
	wholeNumber  = regexp.MustCompile(`^[-+]?(0|[1-9][0-9]*)$`)
	fraction     = regexp.MustCompile(`^[-+]?((0|[1-9][0-9]*)(\.[0-9]*)?|\.[0-9]+)([eE][-+]?[0-9]+)?$`)
	decimalComma = regexp.MustCompile(`^[-+]?[0-9]+,[0-9]+$`)
	// grouped is a whole number as German and other locales write it. With three points it may be an address.
	grouped = regexp.MustCompile(`^[-+]?(0|[1-9][0-9]{0,2}(\.[0-9]{3}){0,2})$`)
)

func (c Cell) value() (event.Value, error) {
	switch {
	case len(c.Text) > maxValueBytes:
		return event.Value{}, fmt.Errorf("has %d bytes; the limit is %d", len(c.Text), maxValueBytes)
	case c.IsText:
	case c.Text == "":
		return event.Value{}, errMissing
	case decimalComma.MatchString(c.Text):
		return event.Value{}, fmt.Errorf("is %q: write numbers with a decimal point, and no commas", c.Text)
	case strings.EqualFold(c.Text, "true"):
		return event.Value{Kind: event.Bool, Bits: 1}, nil
	case strings.EqualFold(c.Text, "false"):
		return event.Value{Kind: event.Bool}, nil
	case fraction.MatchString(c.Text):
		return number(c.Text)
	}
	return event.Value{Kind: event.String, Text: strings.Clone(c.Text)}, nil
}

var errMissing = errors.New("is missing")

func number(text string) (event.Value, error) {
	if n, err := strconv.ParseInt(text, 10, 64); err == nil {
		return event.Value{Kind: event.Int, Bits: uint64(n)}, nil
	}
	x, err := strconv.ParseFloat(text, 64)
	if err != nil || wholeNumber.MatchString(text) {
		return event.Value{}, fmt.Errorf("is %s, which does not fit in 64 bits", text)
	}
	return event.Value{Kind: event.Float, Bits: math.Float64bits(x)}, nil
}

// readColumn makes whole numbers fractions if any is one, since a spreadsheet saves 2.0 as 2.
func readColumn(rows []Row, c int, name string) ([]event.Value, error) {
	values := make([]event.Value, len(rows))
	for i, r := range rows {
		v, err := r.Cells[c].value()
		if err != nil {
			return nil, fmt.Errorf("line %d: the value of %q %w", r.Line, name, err)
		}
		values[i] = v
	}
	fractions := slices.ContainsFunc(values, func(v event.Value) bool { return v.Kind == event.Float })
	for i, v := range values {
		if fractions && v.Kind == event.Int {
			values[i] = event.Value{Kind: event.Float, Bits: math.Float64bits(float64(int64(v.Bits)))}
		}
		if values[i].Kind != values[0].Kind {
			return nil, fmt.Errorf("line %d: the value of %q is %q, but in line %d it is %q: a column holds only numbers, only true and false, or only text",
				rows[i].Line, name, rows[i].Cells[c].Text, rows[0].Line, rows[0].Cells[c].Text)
		}
	}
	return values, nil
}

// checkThousands refuses a column that reads as well with its points marking thousands as marking fractions.
func checkThousands(columns []string, rows []Row) error {
	for c, name := range columns {
		i := slices.IndexFunc(rows, func(r Row) bool { return strings.Contains(r.Cells[c].Text, ".") })
		if i >= 0 && !slices.ContainsFunc(rows, func(r Row) bool { return !grouped.MatchString(r.Cells[c].Text) }) {
			return fmt.Errorf("line %d: the value of %q is %q, whose point may mark thousands: if so, leave out the column's points, and if not, add a 0 to this value",
				rows[i].Line, name, rows[i].Cells[c].Text)
		}
	}
	return nil
}

// find returns where a header has each of some columns.
func (r row) find(columns []string) ([]int, error) {
	places := make([]int, len(columns))
	for i, name := range columns {
		places[i] = slices.Index(r.cells, name)
		if places[i] < 0 || slices.Contains(r.cells[places[i]+1:], name) {
			return nil, r.errorf("a rule reads edge.%s, so exactly one of the headings %q must be %q", name, r.cells, name)
		}
	}
	return places, nil
}

func errNoHeader(column string) error {
	return fmt.Errorf(`a rule reads edge.%s, so the file must be a table with a header such as "source,target,%s"`, column, column)
}
