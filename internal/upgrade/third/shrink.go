package third

// A shard's budget shrinks when its node comes to hold more shards, as at a split. What it holds by then may be
// undecided, and to charge that in full would seal at once a process whose pause had room. So that history
// keeps its share of the budget, until it expires. It expires as soon as it can.

// rebate is what is not charged of the history before some total of bytes.
type rebate struct{ bytes, before uint64 }

func (m *Machine) setBudget(budget uint64) {
	r := &m.retention
	switch kept := m.keptBytes(); {
	case budget == 0 || r.budget == 0:
		r.rebate = rebate{}
	case budget != r.budget:
		r.rebate = rebate{kept - scaled(m.rebatedBytes(), budget, r.budget, kept), m.totalBytes()}
	}
	r.budget = budget
}

// expire takes off the part for the history between two totals.
func (r *rebate) expire(from, to uint64) {
	if to >= r.before {
		*r = rebate{}
	} else {
		r.bytes = scaled(r.bytes, r.before-to, r.before-from, r.bytes)
	}
}

func scaled(bytes, by, over, most uint64) uint64 {
	return uint64(min(float64(bytes)*float64(by)/float64(over), float64(most)))
}

// rebatedBytes is what is kept, less the rebate.
func (m *Machine) rebatedBytes() uint64 {
	kept := m.keptBytes()
	return kept - min(m.retention.rebate.bytes, kept)
}
