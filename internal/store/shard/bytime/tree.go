package bytime

import (
	"errors"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// fanOut is the number of a node's children.
const fanOut = 32

// tree holds leaves in the order in which they were written, which is roughly that of time. Each node spans
// all the time of its children, so a late leaf slows only the searches that pass its ancestors. Children
// precede their parent in the spool, and only the nodes that have no parent yet stay in memory.
type tree struct{ levels [][]node }

type node struct {
	past.Period
	Run
	// record is a leaf's content, or the sum of a parent's children. Its size is 0 if there is none.
	record, children spool.Ref
}

// Run is the verdicts after one ordinal, up to another.
type Run struct{ After, Last uint64 }

func (n *node) leaf() bool { return n.children.Size == 0 }

// add takes a leaf. sum, unless it is nil, gives a new parent its record.
func (t *tree) add(s *spool.Spool, n node, sum func(children []node) spool.Ref) {
	t.addAmong(fanOut, s, n, sum)
}

// addAmong is add for a tree whose parents have so many children.
func (t *tree) addAmong(siblings int, s *spool.Spool, n node, sum func(children []node) spool.Ref) {
	for depth := 0; ; depth++ {
		if depth == len(t.levels) {
			t.levels = append(t.levels, nil)
		}
		t.levels[depth] = append(t.levels[depth], n)
		children := t.levels[depth]
		if len(children) < siblings {
			return
		}
		n = node{Run: Run{children[0].After, n.Last}, children: s.Append(appendNodes(nil, children))}
		for _, child := range children {
			n.Period = n.Join(child.Period)
		}
		if sum != nil {
			n.record = sum(children)
		}
		t.levels[depth] = nil
	}
}

// roots returns the nodes that have no parent, oldest first.
func (t *tree) roots() (nodes []node) {
	for _, level := range slices.Backward(t.levels) {
		nodes = append(nodes, level...)
	}
	return nodes
}

// walk visits the nodes that meet a period, in order, and the children of those for which visit asks.
// It passes over what has expired.
func walk(s *spool.Spool, nodes []node, p past.Period, visit func(*node) (deeper bool, err error)) error {
	for i := range nodes {
		n := &nodes[i]
		if !n.Meets(p) {
			continue
		}
		deeper, err := visit(n)
		if err == nil && deeper && !n.leaf() {
			var record []byte
			record, err = s.Read(n.children)
			if err == nil {
				err = walk(s, readNodes(new(varint.NewReader(record))), p, visit)
			}
		}
		if err != nil && !errors.Is(err, spool.ErrExpired) {
			return err
		}
	}
	return nil
}

func appendPeriod(b []byte, p past.Period) []byte { return varint.AppendInts(b, p.From, p.To-p.From) }

func readPeriod(r *varint.Reader) past.Period {
	from := r.Int()
	return past.Period{From: from, To: from + r.Int()}
}

func appendNodes(b []byte, nodes []node) []byte {
	b = varint.AppendUints(b, uint64(len(nodes)))
	for _, n := range nodes {
		b = varint.AppendUints(appendPeriod(b, n.Period), n.After, n.Last, n.record.Address, n.record.Size, n.children.Address, n.children.Size)
	}
	return b
}

func readNodes(r *varint.Reader) []node {
	nodes := make([]node, r.Count())
	for i := range nodes {
		nodes[i] = node{readPeriod(r), Run{r.Uint(), r.Uint()}, readRef(r), readRef(r)}
	}
	return nodes
}

func readRef(r *varint.Reader) spool.Ref { return spool.Ref{Address: r.Uint(), Size: r.Uint()} }

func (t *tree) append(b []byte) []byte {
	b = varint.AppendUints(b, uint64(len(t.levels)))
	for _, level := range t.levels {
		b = appendNodes(b, level)
	}
	return b
}

func readTree(r *varint.Reader) (t tree) {
	for range r.Count() {
		t.levels = append(t.levels, readNodes(r))
	}
	return t
}
