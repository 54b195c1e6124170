package topology

import (
	"fmt"
	"io"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestFilesAsPeopleSaveThem(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("From\tTo\r\n1\t2\r\n2\t3\r\n")
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"plain":                  "1 2\n2 3",
		"Windows":                "\ufeff1 2\r\n\r\n2   3 \r\n",
		"Excel's Unicode":        utf16,
		"comments":               "# towers, by id\n1 2 # north, mostly\n// next\n% more\n2\t3\n",
		"repeats and loops":      "1 2\n2 1\n3 3\n2 3\n1 2\n",
		"weights":                "source target weight\n1 2 0.5\n2 3 7\n",
		"CSV":                    "source,target\n1,2\n\"2\", 3\n,\n",
		"semicolons":             "sep=;\nSource;Target;Signal\n1;2;0,5\n2;3;\n",
		"titles":                 "# Neighbour list,\n# Exported 2026-01-05,\n,\ncell,neighbor\n1,2\n2,3\n",
		"notes of two lines":     "source,target,note\n1,2,\"a \"\"first\"\" line\n\n# and, then\n3,4\"\n2,3,\"x\r\ny\"\n",
		"a heading of two lines": "source;target;\"length\nin km\"\n1;2;3\n2;3;4\n",
		"DIMACS both ways":       "c an inch, \" is\np edge 3 2\ne 1 2\ne 2 1\ne 2 3\ne 3 2\n",
		"Macintosh":              "from,to\r1,2\r\r2,3\r",
		"joined files":           "\ufeff1 2\n\ufeff2 3\n",
		"an index column":        ",source,target\n0,1,2\n1,2,3\n",
		"DIMACS":                 "c a graph\nc\np edge 3 4 9\ne 1 2\ne 2 1\ne 2 2\nn 1 5\ne 2 3\n",
		"a header with blanks":   "from to\n1 2\n2 3\n",
	} {
		if edges, err := readEdges(strings.NewReader(text)); err != nil || fmt.Sprint(edges) != "[[1 2] [2 3]]" {
			t.Errorf("%s: got %q, %v", name, edges, err)
		}
	}
}

func TestDoubtfulFilesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"":                                        "no edges",
		"source,target\n":                         "no edges",
		"a b\nc\n":                                "line 2: expected two",
		"1 2 3\n2 3\n":                            "line 1: expected two",
		"a,b\n,c\n":                               "line 2: the process name is empty",
		"von,nach\nt1,t2\nt2,t3\n":                "line 1: \"von,nach\" may be a header",
		"from,to\na,b\nc,d,e\n":                   "line 3: there are 3 values",
		"a b\ncaf\xe9 b\n":                        "line 2: this is not UTF-8",
		"a,b\n\"c,d\n":                            "line 2: the quotes",
		"from,to\n#N/A,2\n2,3\n":                  "line 2: \"#N/A\" is a spreadsheet's error",
		"1,2\n2,1.2E+11\n":                        "line 2: \"1.2E+11\" looks like a number",
		"1,2\n2,\"1,004\"\n":                      "line 2: \"1,004\" looks like a number",
		"1,2.0\n2,3.0\n":                          "line 1: \"2.0\" and all names below",
		"p edge 3 3\ne 1 2\ne 2 3\n":              "line 1: the p line declares 3 edges, but the file has 2",
		"a b\n\x1b[32mb\x1b[0m c\n":               "line 2: the name \"\\x1b[32mb\\x1b[0m\" holds a terminal",
		"p edge 3 1\ne 1 2\ne 2 3\n":              "line 1: the p line declares 1 edges",
		"a,b\n\"c,d\ne\",f\n":                     "line 2: the name",
		"#id,x,y\n7,26.72,58.38\n8,26.73,58.37\n": "line 2: \"7,26.72,58.38\" looks like a position",
		"t1;-3,5;4,25\nt2;2;1,5\n":                "looks like a position",
		"26.72 58.38\n26.73 58.37\n":              "looks like a position",
		"p edge 2 1\ne 1 3\n":                     "line 2: \"3\" is not one of the 2 nodes",
		"p edge 2 1\ne 1 2\nwhat\n":               "line 3: expected a DIMACS edge",
	} {
		if _, err := readEdges(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestGenerators(t *testing.T) {
	for n := 9; n <= 700; n++ {
		if g := Hexagonal(n); g.MaxDegree() != 6 || len(g.Edges()) != 3*n {
			t.Fatalf("a hexagonal grid of %d has %d edges", n, len(g.Edges()))
		}
	}
	if got := fmt.Sprint(Ring(4).Neighbours); got != "[[1 3] [0 2] [1 3] [0 2]]" {
		t.Errorf("the ring is %s", got)
	}
	g := Geometric(2000, 8, 1)
	if mean := 2 * float64(len(g.Edges())) / 2000; mean < 7 || mean > 8.5 || !reflect.DeepEqual(g, Geometric(2000, 8, 1)) {
		t.Errorf("the geometric graph has mean degree %v, or differs for one seed", mean)
	}
	hubs := g.WithHubs(2, 300, 1)
	if len(hubs.Neighbours[0]) < 300 || len(hubs.Neighbours[1000]) < 300 || g.MaxDegree() > 30 {
		t.Errorf("the hubs have %d and %d neighbours", len(hubs.Neighbours[0]), len(hubs.Neighbours[1000]))
	}
	if again := FromEdges(hubs.Edges()); len(again.Edges()) != len(hubs.Edges()) {
		t.Error("FromEdges changed the graph")
	}
}

func FuzzRead(f *testing.F) {
	f.Add("source,target\n\"a\",b\n")
	f.Add("c x\np edge 2 1\ne 1 2\n")
	f.Fuzz(func(t *testing.T, text string) {
		edges, _ := readEdges(strings.NewReader(text))
		for _, e := range edges {
			if e[0] == "" || e[1] == "" || e[0] == e[1] {
				t.Fatalf("got the edge %q", e)
			}
		}
	})
}

// readEdges is ReadTable for only the edges.
func readEdges(r io.Reader) ([][2]string, error) {
	t, err := ReadTable(r, nil, nil)
	return t.Edges, err
}
