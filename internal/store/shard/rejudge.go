package shard

import (
	"fmt"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// The second release's child dropped the verdicts that it inherited, and kept the events.
// If a restore takes some of those verdicts from the parent too, the child judges that time again.

// unkept counts the inherited verdicts that were dropped before their events.
func (m *Machine) unkept() uint64 {
	if expired, _ := m.verdicts.Bounds(); expired == m.lineage.inherited {
		return expired - min(expired, m.retention.expired.verdict)
	}
	return 0
}

// Lacks reports whether the verdict after an ordinal is one of those that are Unkept.
func (d Descent) Lacks(after uint64) bool {
	return d.Inherited-d.Unkept <= after && after < d.Inherited
}

// Judged says how far the pairs' verdicts are published, and by which rules.
func (m *Machine) Judged() (r entry.Rejudge) {
	m.inspect(func(d *detect.Detector) {
		own := m.Rules()
		own.Placement = nil
		r.Version, r.Rules, r.Judged = own.Version, own.appendStored(nil), d.Judged()
	})
	return r
}

func rejudgedPrefix(shard int) string { return fmt.Sprint("rejudged/", shard, "/") }

// HasRejudged reports whether the shard has ever taken on its parent's lost time.
func (m *Machine) HasRejudged() bool { return m.control.hasPrefix(rejudgedPrefix(m.Descent().Shard)) }

func (m *Machine) rejudge(parent *entry.Rejudge) error {
	// The parent may ask again, until it has parted.
	if m.detector == nil || m.unkept() == 0 || parent.Shared >= m.lineage.inherited || !m.control.put(&entry.Put{Key: fmt.Sprint(rejudgedPrefix(m.share.Shard), parent.Shared)}, m.outcome.Index) {
		return nil
	}
	all := m.Rules()
	losses, err := all.lossesOf(parent)
	if err != nil {
		return err
	}
	// The shard's own children lack the same time, and have none of its verdicts since.
	owns := m.shareOf(all.Set, parent.Placement).Owns
	pairs := m.detector.Rejudge(losses, func(two []string) bool { return owns == nil || owns("", two) })
	m.verdicts.Publish()
	kept := m.verdicts.NewReader(m.lineage.inherited, pairs, nil)
	defer kept.Close()
	for more := true; more && pairs.Seeks(); {
		if more, err = kept.Read(pairs.Show); err != nil {
			return err
		}
	}
	pairs.Start(m.share.Shard)
	return nil
}

// versionsWith adds the parent's older versions. An earlier release kept only the newest.
func (r *Rules) versionsWith(parent *entry.Rejudge) ([]Past, error) {
	own := r.all()
	if len(parent.Rules) == 0 {
		return own, nil
	}
	theirs, err := readStored(parent.Rules)
	return append(slices.DeleteFunc(theirs.all(), func(p Past) bool { return p.Version >= own[0].Version }), own...), err
}

// lossesOf gives each version the time for which it applied. That of a version which neither has is Unsure.
func (r *Rules) lossesOf(parent *entry.Rejudge) (losses []detect.Loss, _ error) {
	versions, err := r.versionsWith(parent)
	if err != nil {
		return nil, err
	}
	later, next := detect.Loss{Since: math.MaxInt64}, entry.Rules{Version: r.Version + 1}
	for _, p := range slices.Backward(versions) {
		loss, source := detect.Loss{Since: p.Since, Until: later.Since, Outline: len(p.Source) == 0, Unsure: next.Previous() > p.Version}, p.Source
		if p.Version == 1 {
			loss.Since = math.MinInt64
		}
		replaced := next.Replaces && !loss.Unsure
		if next = p.Rules; replaced || loss.Since >= loss.Until {
			continue
		}
		if loss.Outline {
			source = p.Outline
		}
		if loss.Rules, err = rules.ParseSaved(source); err != nil {
			return nil, err
		}
		if p.Version <= parent.Version {
			loss.Judged = parent.Judged
		}
		if loss.Unsure && !loss.Outline {
			losses = append(losses, detect.Loss{Rules: loss.Rules.SharedWith(later.Rules), Since: loss.Since, Until: loss.Until, Judged: loss.Judged})
		}
		losses, later = append(losses, loss), loss
	}
	later.Since, later.Until, later.Judged, later.Unsure = math.MinInt64, later.Since, parent.Judged, true
	losses = append(losses, later)
	slices.Reverse(losses)
	return losses, nil
}
