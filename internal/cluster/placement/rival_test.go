package placement

import (
	"fmt"
	"testing"
)

func ordered(t *testing.T, r *Roster, add, drain string, at int64) *Roster {
	t.Helper()
	next, err := r.Change(add, drain, nil)
	if err != nil {
		t.Fatal(err)
	}
	next.Orders = r.OrdersWith(at * 1e12)
	return next
}

func TestNoRosterOverrulesOneOfItsOwnLine(t *testing.T) {
	line := []*Roster{Found(1, []string{"a", "b", "c"}, 1)}
	for _, step := range []func(*Roster) *Roster{
		(*Roster).Founded,
		func(r *Roster) *Roster { return ordered(t, r, "d", "c", 1) },
		func(r *Roster) *Roster { return r.Outrank(r.next().next()) },
		func(r *Roster) *Roster { return r.Settle([]int{0}) },
		func(r *Roster) *Roster { return r.Divide(&Split{Share: 0.5}) },
		func(r *Roster) *Roster { return r.Bear(7, nil) },
	} {
		line = append(line, step(line[len(line)-1]))
	}
	for i := range keptOrders + 1 {
		line = append(line, ordered(t, line[len(line)-1], fmt.Sprint("n", i), "", 1))
	}
	for _, a := range line {
		for _, b := range line {
			if a.Overrules(b) || a.Strands(b, "c") {
				t.Errorf("version %d takes %d for a rival", a.Version, b.Version)
			}
		}
	}
}

func TestAnOverruledRosterStrandsOnlyTheNodesThatCannotGoOn(t *testing.T) {
	first := Found(1, []string{"a", "b", "c"}, 1)
	grown, split := ordered(t, first, "x", "", 1), first.Divide(&Split{Share: 0.5})
	for name, c := range map[string]struct {
		live, archived *Roster
		stranded       string
	}{
		"one version":             {ordered(t, first, "y", "", 2), grown, "x"},
		"a later version":         {ordered(t, first, "y", "", 2), grown.next(), "x"},
		"the clock has gone back": {ordered(t, grown, "", "b", 2), ordered(t, grown, "", "c", 3).next(), ""},
		"another number":          {ordered(t, first, "y,x", "", 2), grown, "x"},
		"the same change":         {ordered(t, first, "x", "", 2), grown.next(), ""},
		"the archive has a split": {ordered(t, first, "y", "", 2), split.Bear(1, nil), "ax"},
		"the cluster has split":   {split, first.next().next(), ""},
	} {
		next, stranded := c.live.Outrank(c.archived), ""
		for _, address := range []string{"a", "x"} {
			if next.Strands(c.archived, address) {
				stranded += address
			}
		}
		if !c.live.Overrules(c.archived) || next.Overrules(c.archived) || stranded != c.stranded {
			t.Errorf("%s: overruled is %v, and %q are stranded", name, c.live.Overrules(c.archived), stranded)
		}
	}
}

func TestANewcomerOfAShorterLineKeepsItsFolder(t *testing.T) {
	first := Found(1, []string{"a", "b", "c"}, 1)
	live, archived := ordered(t, first, "y", "", 2).next(), ordered(t, first, "x", "", 1)
	if !live.Strands(archived, "x") || live.Strands(archived, "a") {
		t.Error("only x should be stranded")
	}
}
