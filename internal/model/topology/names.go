package topology

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	// errorCell would otherwise pass for a comment, or for a name.
	errorCell = regexp.MustCompile(`^#(N/A|(DIV/0|REF|VALUE|NUM|NULL|SPILL)!|NAME\?)([,;|\t]|$)`)
	// formattedNumber is what a spreadsheet makes of a long numeric name.
	formattedNumber = regexp.MustCompile(`^(\d([.,]\d+)?E\+\d+|\d{1,3}([,\x{a0}\x{202f}]\d{3})+)$`)
)

// checkNames refuses names that a spreadsheet has rewritten, or that are part of another format. No
// process would ever report under one, so its real edges would go unwatched.
func checkNames(rows []row, columns [2]int) error {
	const advice = "format the column as text, or list the edges in the rules file if that is the name"
	names := map[string]bool{}
	for _, r := range rows {
		names[r.cells[columns[0]]], names[r.cells[columns[1]]] = true, true
	}
	const inline = "if that is the name, list the edges in the rules file"
	for _, c := range columns {
		for _, r := range rows {
			switch name := r.cells[c]; {
			case errorCell.MatchString(name):
				return r.errorf("%q is a spreadsheet's error, not a process", name)
			case formattedNumber.MatchString(name):
				return r.errorf("%q looks like a number that a spreadsheet formatted: %s", name, advice)
			case isList(name, names):
				return r.errorf("%q looks like a list: write one edge on each line; %s", name, inline)
			case hasStrayPunctuation(name):
				return r.errorf("%q has punctuation that seems no part of a name: write only the two names on each line; %s", name, inline)
			}
		}
		if len(rows) > 1 && !slices.ContainsFunc(rows, func(r row) bool { return !wholeWithPoint(r.cells[c]) }) {
			return rows[0].errorf(`%q and all names below it end in ".0", as numbers do in some exports: %s`, rows[0].cells[c], advice)
		}
	}
	return nil
}

func isList(name string, names map[string]bool) bool {
	return strings.ContainsAny(name, separators) ||
		strings.Contains(name, " ") && !slices.ContainsFunc(strings.Fields(name), func(word string) bool { return !names[word] })
}

func hasStrayPunctuation(name string) bool {
	unpaired := func(brackets string) bool {
		return strings.Count(name, brackets[:1]) != strings.Count(name, brackets[1:])
	}
	return strings.HasSuffix(name, ":") || slices.ContainsFunc([]string{"()", "[]", "{}"}, unpaired) ||
		!strings.ContainsFunc(name, func(c rune) bool { return c > unicode.MaxASCII || unicode.IsLetter(c) || unicode.IsDigit(c) })
}

func wholeWithPoint(name string) bool { return strings.TrimLeft(name, "0123456789") == ".0" }
