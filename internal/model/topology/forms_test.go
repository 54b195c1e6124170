package topology

import (
	"fmt"
	"strings"
	"testing"
)

func TestAHeaderNamesTheColumnsOfTheEdge(t *testing.T) {
	for _, text := range []string{
		"name,source,target\nlink-1,t1,t2\nlink-2,t2,t3\n",
		"site,Target,Source\nnorth,t1,t2\nnorth,t2,t3\n",
		"source,name,target\nt1,link-1,t2\nt2,link-2,t3\n",
		"from,to,source\nt1,t2,survey\nt2,t3,survey\n",
		"tower,neighbour,site\nt1,t2,north\nt2,t3,north\n",
		"source\ttarget\tnote\nt1\tt2\nt2\tt3\tx\n",
		"id\tsource\ttarget\tnote\n1\tt1\tt2\t\n2\tt2\tt3\tx\n",
		"source,target # the ends\nt1,t2 # north\nt2,t3\n",
		"src dst km\nt1 t2 3\nt2 t3 4\n",
		"source,target,role\nt1,t2,source\nt2,t3,relay\n",
		"source,target\nt1,t2\nsource,target\nt2,t3\n",
		"# Neighbours as of March\nfrom to\nt1 t2\nt2 t3\n",
		"\"#\",source,target\n7,t1,t2\n8,t2,t3\n",
		"note,source,target\nx,t1,t2\n# y,t1,t3\n#later\n#,,\n\"#101\",t2,t3\n",
		"source,target,note\nt1,t2,x\n#t1,t3,y\nt2,t3\n",
		"id source target\n// north side\n% the north side\n7 t1 t2\n8 t2 t3\n",
	} {
		if edges, err := readEdges(strings.NewReader(text)); err != nil || fmt.Sprint(edges) != "[[t1 t2] [t2 t3]]" {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
	}
}

func TestEveryLineOfAnEdgeListIsAnEdge(t *testing.T) {
	for _, text := range []string{
		"a b\nc d", "alice bob\ncarol dave", "node1 node2\nnode3 node4", "tower-a tower-b\ntower-c tower-d", "left right\nright up", "\"a b\" c\nd e",
		"1.1 1.2\n1.2 1.3", "host-1 peer-1\ndb-1 cache-1", "site_a tower_a\nsite_b tower_b", "1,2\n3,4", "Main Hall,North Mast\nMain Hall,Tower A",
		"[::1]:80 db(old)\n[::1]:80 web/1",
	} {
		if edges, err := readEdges(strings.NewReader(text)); err != nil || len(edges) != 2 {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
	}
}

// Each of these has two readings, or none. To pick one would leave real edges unwatched.
func TestOtherFormsAreRefusedWithTheirLine(t *testing.T) {
	for want, texts := range map[string][]string{
		"line 1: expected two process names": {
			"4101 -- 4102\n4102 -- 4103\n", "4101 pp 4102\n", "1 2 0.5\n2 3 7\n", "a->b\n", "site1 tower2 5\nhub3 mast4 7\n",
			"tower,neighbour1,neighbour2\nt1,t2,t3\n", "source_id,target_id,source_name,target_name\n1,2,a,b\n",
		},
		"line 2: expected two process names": {"#name,source,target\n1,1,2\n2,1,3\n", "#,source,target\n1,2,5\n", "# source target\n1 2 7\n"},
		"may be a header or an edge": {
			"node1,node2\ndb1,db2\n", "von,nach\nalpha,beta\n", "von nach\nt1 t2\n", "tower_a tower_b\n1 2\n", "host peer\nalpha beta\n", "host-1,peer-1\ndb-1,cache-1\n",
		},
		"is above the header in line 2": {"Neighbour list,March 2026\nsource,target\nt1,t2\n", "Neighbours as of March\nfrom to\nt1 t2\n", "a1,a2,wired\nsource,target,note\nt1,t2,radio\n"},
		"line 1: the headings":          {"source,target,from,to\na,b,c,d\n", "tower,cell,neighbour\na,b,c\n", "tower,neighbour,neighbour_2\na,b,c\n", "source,target,target\na,b,c\n"},
		"looks like a list":             {"cell,neighbour\nc1,\"c2,c3\"\n", "cell,neighbour\nc1,c2;c3\n", "cell,neighbour\nc1,c2 c3\nc2,c1\nc3,c1\n", "c1 c2,c3\nc2 c1\nc3 c1\n"},
		"punctuation":                   {"t1: t2\nt2: t3\n", "(1, 2)\n(2, 3)\n", "- [a, b]\n- [a, c]\n", "a --\na b\n"},
		"line 3: \"#101,t1,t3\" may be": {"note,source,target\nx,t1,t2\n#101,t1,t3"},
		"values under":                  {"link name source target km\nl1 t1 t2 3\n", "site source target km\nnorth t1 t2 3\n      t2 t3 4\n", "source target km\nt1 3\n", "name\t\tsource\ttarget\tkm\nlong-name\tt1\tt2\t3\n"},
		"line 3: this header differs":   {"id,source,target\n1,t1,t2\nsource,target,id\nt2,t3,2\n", "source,target\nt1,t2\nSource,Target\nt2,t3\n"},
		"may be a row or a comment":     {"note,source,target\nx,t1,t2\n% of it,t1,t3", "note,source,target\nx,t1,t2\n//share/a,t1,t3", "id from to\n1 a b\n#2 a c\n", "note\tticket\tfrom\tto\nx\t1\ta\tb\n\t#2\ta\tc\n"},
	} {
		for _, text := range texts {
			if edges, err := readEdges(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%q: got %q, %v; want %q", text, edges, err, want)
			}
		}
	}
}
