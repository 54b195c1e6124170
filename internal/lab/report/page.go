// Package report writes what an experiment found: one HTML page that needs no
// other file, and a table for programs. Equal results give equal bytes.
package report

import (
	_ "embed"
	"encoding/csv"
	"fmt"
	"html/template"
	"io"
	"strconv"
	"strings"

	"github.com/skewmon/skewmon/internal/lab/chart"
)

// The widths of a chart that has a row to itself, and of one that shares it.
const wide, narrow = 900, 450

// Report is an experiment's findings.
type Report struct {
	Title, Setting string
	// Answer is a few sentences, the first of which stands alone.
	Answer   []string
	Terms    []Term
	Sections []Section
	Source   string
	// rows are those of the CSV file, headings first. They hold no text of the user's.
	rows [][]string
}

// Term explains a word of the answer.
type Term struct{ Name, Meaning string }

// Section is one part of the page. Its charts share the first one's legend, and
// its table starts with the headings.
type Section struct {
	Title, Note string
	Charts      []chart.Chart
	HeatMaps    []HeatMap
	Table       [][]string
	// Prose says that the table's last column holds phrases.
	Prose bool
}

//go:embed page.html
var pageSource string

var page = template.Must(template.New("page").Funcs(template.FuncMap{"labelled": labelled}).Parse(pageSource))

// labelled splits off the words before a sentence's first colon, which the page sets in bold.
func labelled(sentence string) []string { return strings.SplitAfterN(sentence, ": ", 2) }

// WriteHTML writes the page.
func (r *Report) WriteHTML(w io.Writer) error { return page.Execute(w, r) }

// WriteCSV writes the table.
func (r *Report) WriteCSV(w io.Writer) error { return csv.NewWriter(w).WriteAll(r.rows) }

var number = chart.Number

func percent(share float64) string { return number(100*share) + "%" }

// cells writes values for the CSV file, in full.
func cells(values ...any) []string {
	row := make([]string, len(values))
	for i, v := range values {
		if f, ok := v.(float64); ok {
			row[i] = strconv.FormatFloat(f, 'f', -1, 64)
		} else {
			row[i] = fmt.Sprint(v)
		}
	}
	return row
}
