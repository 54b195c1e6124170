package topology

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/skewmon/skewmon/internal/model/event"
)

// maxLines bounds the memory that one file can take.
const maxLines = 5_000_000

// line is a line that is neither blank nor a comment.
type line struct {
	number int
	text   string
}

func (l line) errorf(format string, args ...any) error {
	return fmt.Errorf("line %d: %w", l.number, fmt.Errorf(format, args...))
}

// Load reads the edges of the topology file at path.
func Load(path string) ([][2]string, error) {
	t, err := LoadTable(path, nil, nil)
	return t.Edges, err
}

// LoadTable is ReadTable for the file at path.
func LoadTable(path string, columns []string, check Check) (Table, error) {
	f, err := os.Open(path)
	if err != nil {
		return Table{}, err
	}
	defer func() { _ = f.Close() }()
	t, err := ReadTable(f, columns, check)
	if err != nil {
		return Table{}, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

// ReadTable reads an edge list, a CSV table or a DIMACS graph, telling them apart by
// their content. It returns each edge once, without self-loops, and ignores other columns than the given ones.
func ReadTable(r io.Reader, columns []string, check Check) (Table, error) {
	lines, comments, err := readLines(r)
	if err != nil {
		return Table{}, err
	}
	var t Table
	switch {
	case !isDIMACS(lines):
		t, err = readTable(lines, comments, columns, check)
	case len(columns) > 0:
		err = errNoHeader(columns[0])
	default:
		t.Edges, err = readDIMACS(lines)
		t.Edges = Distinct(t.Edges)
	}
	if err == nil && len(t.Edges) == 0 {
		err = errors.New(`it has no edges: write two process names on each line, such as "tower-1 tower-2"`)
	}
	return t, err
}

func readLines(r io.Reader) (lines, comments []line, _ error) {
	scanner := bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	scanner.Split(scanLines)
	l := line{number: 1}
	// A quoted cell may go on over several lines, which open gathers.
	var open []string
	inQuotes := false
	for ; scanner.Scan(); l.number++ {
		// Joining Windows files leaves a byte order mark in the middle.
		l.text = strings.Trim(scanner.Text(), " \x1a\ufeff")
		switch start := strings.TrimSpace(l.text); {
		case start == "":
		case !inQuotes && isComment(start):
			if len(comments) < maxLines {
				comments = append(comments, l)
			}
		case !utf8.ValidString(l.text) || strings.ContainsRune(l.text, 0):
			return nil, nil, l.errorf("this is not UTF-8 text: save the file as UTF-8")
		case inQuotes:
			open = append(open, l.text)
			if inQuotes = strings.Count(l.text, `"`)%2 == 0; !inQuotes {
				lines[len(lines)-1].text = strings.Join(open, "\n")
			}
		case len(lines) == maxLines:
			return nil, nil, l.errorf("a topology may have at most %d lines", maxLines)
		default:
			lines = append(lines, l)
			if inQuotes = opensCell(l.text); inQuotes {
				open = []string{l.text}
			}
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, nil, l.errorf("%w", err)
	}
	if inQuotes {
		return nil, nil, lines[len(lines)-1].errorf("the quotes in %q do not match", open[0])
	}
	return lines, comments, nil
}

// scanLines is bufio.ScanLines, except that a lone CR ends a line too, as in Excel's Macintosh CSV.
func scanLines(data []byte, atEOF bool) (advance int, token []byte, err error) {
	if i := bytes.IndexAny(data, "\r\n"); i >= 0 && i+1 < len(data) && data[i] == '\r' && data[i+1] != '\n' {
		return i + 1, data[:i], nil
	}
	return bufio.ScanLines(data, atEOF)
}

func isComment(text string) bool {
	return text[0] == '#' && !errorCell.MatchString(text) || text[0] == '%' || strings.HasPrefix(text, "//")
}

var (
	unclosedCell  = regexp.MustCompile(`(^|[,;|\t]) *"([^"]|"")*$`)
	dimacsComment = regexp.MustCompile(`^c [^"]`)
)

// opensCell reports whether a line ends inside a quoted cell of a table.
func opensCell(text string) bool {
	return strings.Count(text, `"`)%2 == 1 && unclosedCell.MatchString(text) && !dimacsComment.MatchString(text)
}

var problemLine = regexp.MustCompile(`^p\s+(edges?|col)\s+\d+\s+\d+`)

// isDIMACS looks for the problem line, which only comments may precede.
func isDIMACS(lines []line) bool {
	for _, l := range lines {
		if l.text[0] != 'c' {
			return problemLine.MatchString(l.text)
		}
	}
	return false
}

func readDIMACS(lines []line) (edges [][2]string, err error) {
	var problem line
	nodes, declared := 0, 0
	for _, l := range lines {
		switch f := strings.Fields(l.text); {
		case l.text[0] == 'c' || f[0] == "n":
		case problemLine.MatchString(l.text) && problem.number == 0:
			// Absurd counts fail further on.
			nodes, _ = strconv.Atoi(f[2])
			declared, _ = strconv.Atoi(f[3])
			problem = l
		case f[0] == "e" && len(f) >= 3:
			for _, name := range f[1:3] {
				if n, err := strconv.Atoi(name); err != nil || n < 0 || n > nodes {
					return nil, l.errorf("%q is not one of the %d nodes that the p line declares", name, nodes)
				}
			}
			edges = append(edges, [2]string{f[1], f[2]})
		default:
			return nil, l.errorf(`expected a DIMACS edge such as "e 1 2", but found %q`, l.text)
		}
	}
	// Files that list each edge both ways round count either the lines or the edges.
	if len(edges) != declared && (len(Distinct(slices.Clone(edges))) != declared || len(edges) != 2*declared) {
		return nil, problem.errorf("the p line declares %d edges, but the file has %d: it may be cut short; if not, correct the count", declared, len(edges))
	}
	return edges, nil
}

func (l line) edge(a, b string) ([2]string, error) {
	for _, name := range []string{a, b} {
		if err := event.CheckName(name); err != nil {
			return [2]string{}, l.errorf("%w", err)
		}
		if strings.Contains(name, "\n") {
			return [2]string{}, l.errorf("the name %q goes on over several lines: a closing quote may be missing", name)
		}
		if strings.ContainsRune(name, '\x1b') {
			return [2]string{}, l.errorf("the name %q holds a terminal's colour codes: write the file without colours", name)
		}
	}
	return [2]string{a, b}, nil
}
