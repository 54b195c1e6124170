package placement

import "testing"

func TestRunsLackOnlyWhatRanApart(t *testing.T) {
	history := []Runs{{}}
	for name := range uint32(100) {
		history = append(history, history[name].With(name+1))
	}
	last := history[100]
	for count, backup := range history {
		if last.Lack(backup) {
			t.Errorf("a backup after %d runs is taken to have run apart", count)
		}
		if known := count >= 100-keptRuns; last.Lack(backup.With(1000)) != known {
			t.Errorf("a backup after %d runs has run again, and Lack is not %v", count, known)
		}
	}
	if wiped := (Runs{}).With(2000); wiped.Lack(last) || (Runs{}).Lack(last) {
		t.Error("a folder that was emptied vouches for the one before")
	}
}

func TestARosterKeepsTheRunsOfSomeThatHaveLeft(t *testing.T) {
	r := Found(1, []string{"a", "b", "c"}, 1)
	r.Runs = map[uint64]Runs{}
	for id := range uint64(4 + keptDeparted) {
		r.Runs[id+1] = Runs{}.With(uint32(id))
	}
	kept := r.Departed()
	if len(kept) != keptDeparted || kept[4].Count != 0 || kept[5].First != 4 {
		t.Errorf("it keeps %v", kept)
	}
}
