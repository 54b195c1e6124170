package topology

import (
	"strings"
	"testing"
)

func TestADecimalCommaOrANumberSignIsNotGuessedAt(t *testing.T) {
	for text, want := range map[string]string{
		"t1 t2 0,5\nt2 t3 1,5\n":                   "decimal comma",
		"t1 t2 0,5\nt2 t3 12,25\nt3 t4 -1,5\n":     "decimal comma",
		"t1,t2\nt1,Mast # 2\n":                     `line 2: "# 2" may be`,
		"source\ttarget\nt1\tMast # 2\n":           `line 2: "# 2" may be`,
		"source,target,km\nt1,Mast # 2,7\n":        `line 2: "# 2,7" may be`,
		"t1,t2\nt1,\"Mast # 2\"\n":                 "",
		"t1 t2 # 2\nt2 t3\n":                       "",
		"t1,t2 # 2 km\nt2,t3\n":                    "",
		"Mast 1,2\nMast 1,3\n":                     "",
		"source,target\nNorth Mast 1,2\nt1 t2 0,5": "",
	} {
		if edges, err := readEdges(strings.NewReader(text)); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
	}
}
