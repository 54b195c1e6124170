package detect

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// A member of an `all` rule's pattern is passed over only if it has yet to report. One that another
// shard has saved has reported. So such a rule, even with its full size, is judged only while the copies are up to date.

// hearingLasts is how long the word that they are holds. It is well within memberPatience.
const hearingLasts = 3 * time.Second

// Heard says that the copies from every other shard were up to date a moment ago.
func (d *Detector) Heard() {
	if d.unheard() {
		for p := range d.live {
			if p.open() && p.dozing {
				d.schedule(p)
			}
		}
	}
	d.heardUntil = d.store.Now() + hearingLasts
}

// DoubtCopies takes back the word that they were.
func (d *Detector) DoubtCopies() { d.heardUntil = math.MinInt64 }

// unheard reports whether other shards may have members that this one lacks.
func (d *Detector) unheard() bool {
	return d.store.Now() >= d.heardUntil && d.config.Divided != nil && d.config.Divided()
}

// Listens reports whether any rule depends on Heard.
func (d *Detector) Listens() bool {
	for r := range d.openTenures {
		if r.over == rules.All {
			return true
		}
	}
	return false
}

// AwaitMembers follows a change of rules. The members of a new group have yet to be copied, however long they have been reporting.
func (d *Detector) AwaitMembers() {
	if slices.ContainsFunc(d.rules, func(r *rule) bool {
		return r.over == rules.All && len(r.group.Patterns) > 0 && !r.elsewhere && r.since >= d.from
	}) {
		d.DoubtCopies()
	}
}
