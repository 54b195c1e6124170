package topology

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnEdgeWhoseEndsBeginTwoSeriesIsNoHeader(t *testing.T) {
	for _, form := range []string{"host-%d peer-%[1]d\n", "src%d,dst%[1]d\n", "left_%d right_%[1]d\n", "cell%d node%[1]d\n"} {
		text := fmt.Sprintf(form, 1) + fmt.Sprintf(form, 2) + fmt.Sprintf(form, 3)
		if edges, err := Read(strings.NewReader(text)); err != nil || len(edges) != 3 {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
	}
	for text, want := range map[string]int{"host-1 peer-1\ndb-7 peer-2\n": 2, "site_a tower_a\nsite_b tower_b\n": 2, "host,peer\nhost-1,peer-1\n": 1, "src,dst\nsrv,dsl\n": 1} {
		if edges, err := Read(strings.NewReader(text)); err != nil || len(edges) != want {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
	}
}

func TestASeriesMayBeNumberedAnywhereInItsNames(t *testing.T) {
	for text, want := range map[string]int{
		"site1-node1 site1-node2\nsite2-node1 site2-node2\n":          2,
		"site-a-node-1 site-b-node-1\nsite-c-node-1 site-d-node-1\n":  2,
		"hostA peerA\nhostB peerB\n":                                  2,
		"srcA dstA\nsrcB dstB\n":                                      2,
		"site_a,tower_b\nsite_7,tower_8\n":                            1,
		"tower_1,neighbour_1\ntower_7,tower_8\ntower_8,neighbour_2\n": 3,
	} {
		if edges, err := Read(strings.NewReader(text)); err != nil || len(edges) != want {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
	}
}

func TestAFirstRowThatMayBeAnEdgeIsNotDroppedInSilence(t *testing.T) {
	for _, text := range []string{"host-1 peer-1\ndb-1 cache-1\n", "node-1 node-2\ndb-1 db-2\n", "node1,node2\nalpha,beta\n", "src2,dst2\nalpha,beta\n", "tower_1,neighbour_1\ntower_7,tower_8\n", "tower_1,peer_2\ntower_7,tower_8\n"} {
		if edges, err := Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), "a header or an edge") {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
		if edges, err := Read(strings.NewReader("source,target\n" + strings.ReplaceAll(text, " ", ","))); err != nil || len(edges) != 2 {
			t.Errorf("%q under a header: got %q, %v", text, edges, err)
		}
	}
}

func TestAFirstRowWithMoreColumnsIsNotDroppedInSilenceEither(t *testing.T) {
	for text, header := range map[string]string{
		"site1 tower2 5\nhub3 mast4 7\n":      "source target km\n",
		"host1,host2,fiber\ndb1,db2,copper\n": "source,target,kind\n",
		"host1,host2,1.5,20\ndb1,db2,2,30\n":  "source,target,km,ms\n",
	} {
		if edges, err := Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), "a header or an edge") {
			t.Errorf("%q: got %q, %v", text, edges, err)
		}
		if edges, err := Read(strings.NewReader(header + text)); err != nil || len(edges) != 2 {
			t.Errorf("%q under a header: got %q, %v", text, edges, err)
		}
	}
}
