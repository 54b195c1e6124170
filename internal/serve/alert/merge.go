package alert

import (
	"cmp"
	"encoding/json"
	"slices"
)

// Receivers read the same verdicts, and differ by what they were down for. One that missed the end of an
// episode keeps it open, and counts the next trouble in it. The others have a later episode for that subject.

// mergeStates returns one state for the heirs of several, if there is any. It goes on from the one that missed the fewest
// ends of violations, or else the fullest. What only the others have open is resolved, once it has been announced.
// The states may be of different moments, so an episode that is taken from another is followed on from that one's cursor.
func mergeStates(texts [][]byte) ([]byte, error) {
	if len(texts) == 0 {
		return nil, nil
	}
	var states []savedState
	var open []inherited
	var strays []*episode
	finals := map[string]final{}
	for _, text := range texts {
		state, err := parseState(text)
		if err != nil {
			return nil, err
		}
		states, strays = append(states, state), append(strays, state.Strays...)
		for _, e := range state.Episodes {
			cursor, keys := state.cursorOf(&e)
			open = append(open, inherited{e, cursor, keys})
		}
		for _, f := range state.Finals {
			finals[f.ID] = f
		}
	}
	latest := latestOf(open)
	merged := slices.MinFunc(states, func(a, b savedState) int {
		return cmp.Or(latest.missedBy(&a)-latest.missedBy(&b), len(b.Episodes)-len(a.Episodes))
	})
	known := map[string]bool{}
	for _, e := range merged.Episodes {
		known[e.State.ID] = true
	}
	for i, e := range merged.Episodes {
		if next := latest.after(&e); next != nil && !next.State.Storm && !e.State.Storm && !known[next.State.ID] {
			known[next.State.ID], known[e.State.ID] = true, false
			if next.followable() {
				merged.Episodes[i] = next.savedEpisode
				merged.followFrom(next.cursor, next.keys)
			} else {
				merged.Episodes[i].State = next.State
			}
		}
	}
	for _, e := range open {
		f, ended := finals[e.State.ID]
		if ended && !known[f.ID] {
			e.State.Proven, e.State.Possible, e.State.Subjects = f.Proven, f.Possible, f.Subjects
		}
		// The merged state may have yet to read of it.
		unread := !known[e.State.ID] && !ended && e.cursor != merged.Cursor && latest.after(&e.savedEpisode) == nil
		switch {
		case unread && e.followable() && len(e.Active) > 0:
			known[e.State.ID] = true
			merged.Episodes = append(merged.Episodes, e.savedEpisode)
			merged.followFrom(e.cursor, e.keys)
		case e.State.Announced:
			strays = append(strays, e.State)
		case !known[e.State.ID]:
			// With no subjects, it fires for Config.Hold.
			known[e.State.ID], e.State.Wide, e.State.Undecided = true, false, false
			merged.Episodes = append(merged.Episodes, savedEpisode{State: e.State, Whole: true})
		}
	}
	merged.Strays = nil
	for _, e := range strays {
		if !known[e.ID] {
			known[e.ID], e.Status = true, resolved
			e.Summary = e.summarise()
			merged.Strays = append(merged.Strays, e)
		}
	}
	return json.Marshal(merged)
}

// inherited is an episode of a predecessor, which has followed the subjects with those keys up to the cursor.
type inherited struct {
	savedEpisode
	cursor string
	keys   [][]byte
}

// followable reports whether a side reader can keep its count.
func (e *inherited) followable() bool {
	return e.State.Kind == Violated && e.State.Likely == nil && !e.State.Storm
}

// latestEpisodes has the episode that began last, for each subject of each book.
type latestEpisodes map[bookedSubject]*inherited

type bookedSubject struct {
	kind     Kind
	unlikely bool
	key      string
}

func (e *savedEpisode) subjects() (all []bookedSubject) {
	for _, s := range slices.Concat(e.Active, e.Cleared) {
		all = append(all, bookedSubject{e.State.Kind, e.State.Likely != nil, string(s.key())})
	}
	return all
}

func latestOf(episodes []inherited) latestEpisodes {
	latest := latestEpisodes{}
	for _, e := range episodes {
		for _, s := range e.subjects() {
			if other := latest[s]; other == nil || other.State.Since < e.State.Since {
				latest[s] = &e
			}
		}
	}
	return latest
}

// after returns a later episode of one of e's subjects, if there is any.
func (l latestEpisodes) after(e *savedEpisode) *inherited {
	for _, s := range e.subjects() {
		if l[s].State.Since > e.State.Since {
			return l[s]
		}
	}
	return nil
}

func (l latestEpisodes) missedBy(state *savedState) (ends int) {
	for _, e := range state.Episodes {
		if e.State.Kind == Violated && l.after(&e) != nil {
			ends++
		}
	}
	return ends
}
