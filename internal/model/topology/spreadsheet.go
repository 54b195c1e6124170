package topology

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// errorCell would otherwise pass for a comment, or for a name.
	errorCell = regexp.MustCompile(`^#(N/A|(DIV/0|REF|VALUE|NUM|NULL|SPILL)!|NAME\?)([,;|\t]|$)`)
	// formattedNumber is what a spreadsheet makes of a long numeric name.
	formattedNumber = regexp.MustCompile(`^(\d([.,]\d+)?E\+\d+|\d{1,3}([,\x{a0}\x{202f}]\d{3})+)$`)
)

// checkNames refuses names that a spreadsheet has rewritten. No process would
// ever report under one, so its real edges would go unwatched.
func checkNames(rows []row, columns [2]int) error {
	const advice = "format the column as text, or list the edges in the rules file if that is the name"
	for _, c := range columns {
		for _, r := range rows {
			switch name := r.cells[c]; {
			case errorCell.MatchString(name):
				return r.errorf("%q is a spreadsheet's error, not a process", name)
			case formattedNumber.MatchString(name):
				return r.errorf("%q looks like a number that a spreadsheet formatted: %s", name, advice)
			}
		}
		if len(rows) > 1 && !slices.ContainsFunc(rows, func(r row) bool { return !wholeWithPoint(r.cells[c]) }) {
			return rows[0].errorf(`%q and all names below it end in ".0", as numbers do in some exports: %s`, rows[0].cells[c], advice)
		}
	}
	return nil
}

func wholeWithPoint(name string) bool { return strings.TrimLeft(name, "0123456789") == ".0" }
