package kernel

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Naming is how a rule names a process, from a label up to the next change of that.
type Naming struct {
	From int64
	// Roles is 0 if the process is no member.
	Roles rules.Role
	// Listed says that its name is spelt out, so that it stays a member when it ends. One that only a pattern names leaves then.
	Listed bool
}

// NamingIn returns how a version of a rule names a process. Over neighbours, the process must have an edge.
func NamingIn(r *rules.Rule, process string, from int64) Naming {
	if !r.Includes(process) {
		return Naming{From: from}
	}
	return Naming{from, r.Groups.Role(process), r.Over == rules.Neighbours || r.Lists(process)}
}

// Rename adds a naming to the end of a list, unless it changes nothing. It takes the place of one of the same date.
func Rename(namings []Naming, n Naming) []Naming {
	for len(namings) > 0 && namings[len(namings)-1].From >= n.From {
		namings = namings[:len(namings)-1]
	}
	var last Naming
	if len(namings) > 0 {
		last = namings[len(namings)-1]
	}
	if last.Roles == n.Roles && last.Listed == n.Listed {
		return namings
	}
	return append(slices.Clip(namings), n)
}

// NamingsFrom returns the one of a label, and those after it. The first of all stands for earlier time too.
func (m *Member) NamingsFrom(label int64) []Naming {
	namings := m.Namings
	for len(namings) > 1 && namings[1].From <= label {
		namings = namings[1:]
	}
	return namings
}

// NamingAt returns that of a label.
func (m *Member) NamingAt(label int64) Naming { return m.NamingsFrom(label)[0] }

// ListedAfter reports whether it is listed at any time from a label on.
func (m *Member) ListedAfter(label int64) bool {
	return slices.ContainsFunc(m.NamingsFrom(label), func(n Naming) bool { return n.Listed })
}

// ListedSince returns the label from which it was first listed: Dawn if that was as the rule began, and Dusk if it never was.
func (m *Member) ListedSince() int64 {
	for _, n := range m.Namings {
		if n.Listed {
			return n.From
		}
	}
	return column.Dusk
}

// RenamedAt reports whether a change of the rules names it otherwise from a label on. No event dates such a joining or leaving, and no clock can err in it.
func (m *Member) RenamedAt(label int64) bool { return m.NamingAt(label).From == label }

// Follow sets its absences from a label on, given whether the process runs from then. They follow from that and its namings alone,
// so it does not matter whether a leaving is heard of before or after a change of the rules that comes later.
func (m *Member) Follow(from int64, runs bool) {
	for n := len(m.Away) - 1; n >= 0 && (m.Away[n].Lo > from || m.Away[n].Lo == from && m.Away[n].Unlisted); n-- {
		m.Away = m.Away[:n]
	}
	if n := len(m.Away) - 1; n >= 0 && m.Away[n].Hi > from {
		m.Away[n].Hi = column.Dusk
		if m.Away[n].Dropped >= from {
			m.Away[n].Dropped = 0
		}
	}
	for _, n := range m.NamingsFrom(from) {
		at := max(from, n.From)
		if n.Listed || n.Roles != 0 && runs {
			m.Return(at)
			continue
		}
		m.Leave(at, n.Roles == 0 || at == n.From)
		if a := m.Absent(); n.Roles == 0 && !a.Unlisted && a.Dropped == 0 {
			a.Dropped = at
		}
	}
}

func (m *Member) visitNamings(c *serial.Codec) {
	serial.Slice(c, &m.Namings, func(n *Naming) {
		serial.Near(c, &n.From, column.Dawn)
		serial.Ints(c, &n.Roles)
		c.Bools(&n.Listed)
	})
	if len(m.Namings) == 0 {
		m.Namings = unnamed
	}
}

// unnamed is the namings of a vacant seat.
var unnamed = []Naming{{From: column.Dawn}}

// inferNamings gives a member of the sixth release's checkpoint its own. There only a list could change in a running rule.
func (m *Member) inferNamings(r *rules.Rule) {
	if m.Process == nobody {
		return
	}
	m.Namings = []Naming{NamingIn(r, m.Track.Name, column.Dawn)}
	if !slices.ContainsFunc(m.Away, func(a Absence) bool { return a.Unlisted }) && m.Namings[0].Roles != 0 {
		return
	}
	listed := Naming{column.Dawn, rules.RoleA | rules.RoleB, true}
	m.Namings[0] = listed
	for _, a := range m.Away {
		m.Namings = Rename(m.Namings, Naming{From: a.Lo})
		if listed.From = a.Hi; a.Hi < column.Dusk {
			m.Namings = Rename(m.Namings, listed)
		}
	}
}
