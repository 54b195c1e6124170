package topology

import (
	"fmt"
	"strings"
	"testing"
)

func TestAHeaderNamesTheColumnsOfTheEdge(t *testing.T) {
	for _, text := range []string{
		"name,source,target\nlink-1,t1,t2\nlink-2,t2,t3\n",
		"site,source,target\nnorth,t1,t2\nnorth,t2,t3\n",
		"site,target,source\nnorth,t1,t2\nnorth,t2,t3\n",
		"source,name,target\nt1,link-1,t2\nt2,link-2,t3\n",
		"source,target,site\nt1,t2,north\nt2,t3,north\n",
		"from,to,source\nt1,t2,survey\nt2,t3,survey\n",
		"tower,neighbour,site\nt1,t2,north\nt2,t3,north\n",
		"cell_id,neighbour_cell_id,km\nt1,t2,3\nt2,t3,4\n",
		"host,endpoint,latency\nt1,t2,3\nt2,t3,4\n",
		"name,tower_a,tower_b\nlink-1,t1,t2\nlink-2,t2,t3\n",
		"peer1,peer2,weight\nt1,t2,3\nt2,t3,4\n",
		"tower,tower,weight\nt1,t2,3\nt2,t3,4\n",
		"Link,,Length\nsource,target,km\nt1,t2,3\nt2,t3,4\n",
		"neighbour,tower,km\nt1,t2,3\nt2,t3,4\n",
		"site,host\nt1,t2\nt2,t3\n",
		"Neighbours as of March\nfrom to\nt1 t2\nt2 t3\n",
		"Exported:,2026-01-05\nfrom,to\nt1,t2\nt2,t3\n",
	} {
		if edges, err := Read(strings.NewReader(text)); err != nil || fmt.Sprint(edges) != "[[t1 t2] [t2 t3]]" {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
	}
}

func TestAmbiguousColumnsAreNamed(t *testing.T) {
	for header, want := range map[string]string{
		"source_site,source_cell,target_site,target_cell": `"source_site", "source_cell", "target_site", "target_cell"`,
		"source_id,target_id,source_name,target_name":     `"source_id", "target_id", "source_name", "target_name"`,
		"tower,neighbour1,neighbour2":                     `"tower", "neighbour1", "neighbour2"`,
		"tower,peer_a,peer_b":                             `"tower", "peer_a", "peer_b"`,
		"site,tower,neighbour":                            `"site", "tower", "neighbour"`,
		"node1,node2,node3":                               `"node1", "node2", "node3"`,
		"id,neighbor,name":                                `"neighbor", "name"`,
		"name,source,sink":                                `"name", "source"`,
		"site,tower,adjacent":                             `"site", "tower"`,
		"source_site,source_cell,other":                   `"source_site", "source_cell"`,
	} {
		row := strings.Join([]string{"x1", "x2", "x3", "x4"}[:strings.Count(header, ",")+1], ",")
		if edges, err := Read(strings.NewReader(header + "\n" + row)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %q, %v; want an error that names %s", header, edges, err, want)
		}
	}
}

func TestNoRowIsDroppedInSilence(t *testing.T) {
	for _, text := range []string{
		"gateway node1 1\ngateway node2 1\nnode1 node2 1\ngateway db 1\n",
		"a b\nc d\nleft right\ne f\n",
		"node1 node2 1\ngateway db 1\ngateway web 1\ndb web 2\n",
		"Main Hall,North Mast\nMain Hall,Tower A\nTower A,Tower B\nMain Hall,South Mast\n",
		"Tower C,Tower D\nMain Hall,North Mast\nTower A,Tower B\nMain Hall,South Mast\n",
	} {
		if edges, err := Read(strings.NewReader(text)); err != nil || len(edges) != 4 {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
	}
	for _, text := range []string{
		"Main Hall,North Mast\nTower A,Tower B\nMain Hall,South Mast\n",
		"Neighbour list,March 2026\nsource,target\nt1,t2\n",
		"a1,a2,wired,old\nsource,target,note\nt1,t2,radio\n",
		"a1,a2,wired\nsource,target,note\nt1,t2,radio\n",
	} {
		if edges, err := Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), "line 2") || !strings.Contains(err.Error(), "line 1") {
			t.Errorf("%q: got %q, %v; want an error that names both lines", text, edges, err)
		}
	}
}

func TestJoinedTablesRepeatTheirHeader(t *testing.T) {
	const text = "source,target\nt1,t2\nsource,target\nt2,t3\n"
	if edges, err := Read(strings.NewReader(text)); err != nil || fmt.Sprint(edges) != "[[t1 t2] [t2 t3]]" {
		t.Errorf("got %q, %v", edges, err)
	}
}

func TestAHeadingMayComeAgainInAnotherColumn(t *testing.T) {
	for _, text := range []string{"source,target,role\nt1,t2,source\nt2,t3,relay\n", "node,peer,kind\nt1,t2,peer\nt2,t3,client\n"} {
		if edges, err := Read(strings.NewReader(text)); err != nil || fmt.Sprint(edges) != "[[t1 t2] [t2 t3]]" {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
	}
}

func TestOtherColumnsCanShowAHeader(t *testing.T) {
	for text, want := range map[string]string{
		"node1,node2,km\ndb1,db2,1.5\n":           "[[db1 db2]]",
		"node1,node2,kind\n1,2,fiber\n":           "[[1 2]]",
		"#,source,target\n1,a,b\n2,a,c\n":         "[[a b] [a c]]",
		"#\tsource\ttarget\n1\ta\tb\n2\ta\tc\n":   "[[a b] [a c]]",
		"#|source|target\n1|a|b\n2|a|c\n":         "[[a b] [a c]]",
		"#,\"source\",\"target\"\n1,a,b\n2,a,c\n": "[[a b] [a c]]",
		"#\tsource\ttarget\n1\t2\n1\t3\n":         "[[1 2] [1 3]]",
		"#;From;To\n1;a;b\n2;a;c\n":               "[[a b] [a c]]",
		"# source,target\n1,2,7\n1,3,8\n":         "[[1 2] [1 3]]",
		"#,,\n#, a remark,\n1,2,7\n1,3,8\n":       "[[1 2] [1 3]]",
	} {
		if edges, err := Read(strings.NewReader(text)); err != nil || fmt.Sprint(edges) != want {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
	}
}

func TestAHeaderThatMayBeACommentAboveWeightedEdgesIsRefused(t *testing.T) {
	for _, text := range []string{"#,source,target\n1,2,5\n2,3,7\n", "#,source,target\n1,1,2\n2,1,3\n", "#,\"from\",\"to\"\na,b,5\nb,c,7\n"} {
		for _, sep := range separators {
			text := strings.ReplaceAll(text, ",", string(sep))
			if edges, err := Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), "may be a header or a comment") {
				t.Errorf("%q: got %q, %v", text, edges, err)
			}
		}
	}
}

func TestARowWhoseFirstCellLooksLikeACommentIsNotDroppedInSilence(t *testing.T) {
	for _, row := range []string{"#101,t1,t3", "% of it,t1,t3", "//share/a,t1,t3"} {
		if edges, err := Read(strings.NewReader("note,source,target\nx,t1,t2\n" + row)); err == nil || !strings.Contains(err.Error(), "line 3") {
			t.Errorf("%q: got %q, %v", row, edges, err)
		}
	}
	for _, text := range []string{
		"note,source,target\nx,t1,t2\n# y,t1,t3\n#later\n#,,\n", "source,target,note\nt1,t2,x\n#t1,t3,y\n", "#by,hand,today\nnote,source,target\nx,t1,t2\n",
		"note,source,target\n\"#101\",t1,t2\n",
	} {
		if edges, err := Read(strings.NewReader(text)); err != nil || fmt.Sprint(edges) != "[[t1 t2]]" {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
	}
}

func TestACommentThatHeadsTheLastTwoOfThreeColumnsIsRefused(t *testing.T) {
	for _, top := range []string{"#id,source,target", "% load,source,target", "# , source , target", "#id,source,target,"} {
		if edges, err := Read(strings.NewReader(top + "\n1,1,2\n2,1,3\n")); err == nil || !strings.Contains(err.Error(), "may be a header or a comment") {
			t.Errorf("%q: got %q, %v", top, edges, err)
		}
	}
	for _, text := range []string{
		"id source target\n// north side\n% the north side\n#--- north side ---\n7 1 2\n", "# columns: from,to,site\n1,2,7\n",
		"# source target\n1 2 7\n", "#source,target,name\n1,2,7\n", "\"#\",source,target\n7,1,2\n", "id\tfrom\tto\n// north side\n7\t1\t2\n",
	} {
		if edges, err := Read(strings.NewReader(text)); err != nil || fmt.Sprint(edges) != "[[1 2]]" {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
	}
	if edges, err := Read(strings.NewReader("note\tticket\tfrom\tto\nx\t1\ta\tb\n\t#2\ta\tc\n")); err == nil {
		t.Errorf("got %q", edges)
	}
}
