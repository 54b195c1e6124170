package bytime

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// Totals are written in pages: the address of a list of names, a base slot, and the rows of each name. A name is
// a predicate's key, and the shard that counted it. Under a steady load each page has the same list, which is stored once.
// A parent's page has one row for each name, with the sums of all its children.

const (
	// Rows go to the spool this often. Those of the present stay, which is from settling ago.
	writeMinutesEvery, writeFineEvery = time.Minute, 4 * time.Second
	settling                          = int64(time.Second)
	// spareRows more than rowsEach for each predicate are written at once, as when a long history is sent.
	spareRows, rowsEach = 1 << 14, 6
	// A page has up to pageNames, and a parent has no page if that would have over parentNames. That bounds the time to write it.
	pageNames, parentNames = 1 << 14, 1 << 15
	// The totals expire in steps of this fraction of either limit.
	steps = 32
)

// Limits bound the totals. Zero means no limit.
type Limits struct {
	Retain time.Duration
	Bytes  uint64
}

// totals are those of a tier's rows that are in the spool.
type totals struct {
	tier  int
	spool *spool.Spool
	pages tree
	// names is the newest list in the open file, and digest its hash.
	names  spool.Ref
	digest [sha256.Size]byte
	// unwritten counts the predicates' rows, and wrote is the log time at which they were last written.
	unwritten int
	wrote     time.Duration
	// files ends with the open one.
	files []file
	// lost spans the time of the rows that have expired, or were never counted.
	lost past.Period
}

// file is those of the spool's that expire together. It was started and last written at those log times.
type file struct {
	past.Period
	address        uint64
	started, wrote time.Duration
}

// Tick writes and expires totals. It takes the log's time, and the cluster's.
func (x *Index) Tick(now time.Duration, present int64, limits Limits) {
	t, unsettled := &x.totals[minutes], past.Period{From: present - settling, To: present + minute}
	if now-t.wrote >= min(writeMinutesEvery, cmp.Or(limits.Retain, writeMinutesEvery)) {
		t.wrote = now
		t.roll(limits)
		x.write(minutes, unsettled)
		x.write(fine, unsettled)
		x.ageShed()
		x.forgetIdle(idleCoverageBytes, func(p *predicate) { x.forgottenPairs = x.forgottenPairs.join(p.pair.counted) })
	}
	if now-x.totals[fine].wrote >= writeFineEvery && x.totals[fine].unwritten > 0 {
		x.totals[fine].wrote = now
		x.write(fine, unsettled)
	}
	for len(t.files) > 1 && (limits.Retain > 0 && now-t.files[0].wrote >= limits.Retain || limits.Bytes > 0 && x.Bytes() > limits.Bytes) {
		t.lost, t.files = t.lost.Join(t.files[0].Period), t.files[1:]
		t.spool.Drop(t.files[0].address)
	}
}

// Bytes is the size of the totals on disk.
func (x *Index) Bytes() uint64 {
	return x.totals[minutes].spool.End() - x.totals[minutes].files[0].address
}

// roll starts a file if one is due.
func (t *totals) roll(limits Limits) {
	open := t.files[len(t.files)-1]
	size := t.spool.End() - open.address
	if size > 0 && (limits.Retain > 0 && t.wrote-open.started >= limits.Retain/steps || limits.Bytes > 0 && size >= limits.Bytes/steps) {
		t.files, t.names = append(t.files, file{address: t.spool.Roll(), started: t.wrote}), spool.Ref{}
	}
}

// write moves a tier's rows to the spool, but for the single slots that meet a period.
func (x *Index) write(tier int, but past.Period) {
	for _, p := range x.predicates {
		if !p.newest.Meets(but) {
			x.settle(p)
		}
	}
	var page page
	t := &x.totals[tier]
	going := make([]row, 0, t.unwritten)
	t.unwritten = 0
	for _, p := range x.predicates {
		own, before := &p.rows[tier], len(going)
		own.list = slices.DeleteFunc(own.list, func(r row) bool {
			goes := r.Length() != own.grain || !r.Meets(but)
			if goes {
				going, page.Period = append(going, r), page.Join(r.Period)
			}
			return goes
		})
		t.unwritten += len(own.list)
		if len(going) > before {
			page.names, page.rows = append(page.names, name{p.key, x.shard}), append(page.rows, rows{own.grain, going[before:]})
		}
		if len(page.names) == pageNames {
			t.add(&page)
		}
	}
	t.add(&page)
}

type name struct {
	key   string
	shard int
}

// page has rows for each name, which span its period.
type page struct {
	past.Period
	names []name
	rows  []rows
}

// add makes a leaf of a page, and empties it.
func (t *totals) add(p *page) {
	switch open := &t.files[len(t.files)-1]; {
	case len(p.names) == 0:
	case t.tier == minutes:
		open.Period, open.wrote = open.Join(p.Period), t.wrote
		t.pages.add(t.spool, node{Period: p.Period, record: t.store(p)}, t.sum)
	default:
		// The last list of names may be in a file that expires sooner.
		t.names = spool.Ref{}
		t.pages.add(t.spool, node{Period: p.Period, record: t.store(p)}, nil)
	}
	*p = page{}
}

func (t *totals) store(p *page) spool.Ref {
	var b []byte
	for _, n := range p.names {
		b = varint.AppendUints(varint.AppendBytes(b, n.key), uint64(n.shard))
	}
	if digest := sha256.Sum256(b); t.names.Size == 0 || digest != t.digest {
		t.names, t.digest = t.spool.Append(b), digest
	}
	base := slotOf(p.From, grains[t.tier])
	b = varint.AppendInts(varint.AppendUints(b[:0], t.names.Address, t.names.Size), base)
	for _, each := range p.rows {
		b = each.append(b, base)
	}
	return t.spool.Append(b)
}

// sum writes a parent's page. If a child's cannot be read, it has expired, or else the spool has failed and says so itself.
func (t *totals) sum(children []node) spool.Ref {
	var parent page
	places := map[name]int{}
	pages := pageReader{spool: t.spool, grain: minute, sumsOf: func(n name) *past.Sums {
		if _, known := places[n]; !known {
			places[n] = len(parent.names)
			parent.names, parent.rows = append(parent.names, n), append(parent.rows, rows{minute, []row{{Period: past.Period{To: minute}}}})
		}
		return &parent.rows[places[n]].list[0].Sums
	}}
	for _, child := range children {
		if child.record.Size == 0 || pages.add(child.record, allMinutes) != nil || len(places) > parentNames {
			return spool.Ref{}
		}
	}
	return t.store(&parent)
}

var allMinutes = past.Period{From: ceiling(past.Earliest, minute), To: floor(past.Latest, minute)}

// pageReader adds up pages. sumsOf says where a name's rows go, or gives nil to leave them out.
type pageReader struct {
	spool  *spool.Spool
	grain  int64
	sumsOf func(name) *past.Sums
	// sums has those for the list of names that was read last.
	names spool.Ref
	sums  []*past.Sums
}

// add takes what a page has in a period of whole minutes.
func (p *pageReader) add(ref spool.Ref, within past.Period) error {
	record, err := p.spool.Read(ref)
	if err != nil {
		return err
	}
	r := varint.NewReader(record)
	if err := p.useNames(readRef(&r)); err != nil {
		return err
	}
	base, each := r.Int(), rows{grain: p.grain}
	for _, sums := range p.sums {
		each.read(&r, base)
		if sums != nil {
			each.sum(within, sums)
		}
	}
	return r.Err()
}

func (p *pageReader) useNames(ref spool.Ref) error {
	if ref == p.names {
		return nil
	}
	record, err := p.spool.Read(ref)
	if err != nil {
		return err
	}
	p.names, p.sums = ref, p.sums[:0]
	for r := varint.NewReader(record); r.Len() > 0; {
		p.sums = append(p.sums, p.sumsOf(name{r.Text(), int(r.Uint())}))
	}
	return nil
}

func (t *totals) append(b []byte) []byte {
	b = varint.AppendUints(t.pages.append(b), t.names.Address, t.names.Size, uint64(t.wrote))
	b = varint.AppendUints(appendPeriod(varint.AppendBytes(b, t.digest[:]), t.lost), uint64(len(t.files)))
	for _, f := range t.files {
		b = varint.AppendUints(appendPeriod(b, f.Period), f.address, uint64(f.started), uint64(f.wrote))
	}
	return b
}

func (t *totals) read(s *spool.Spool, r *varint.Reader) {
	t.spool, t.pages, t.names, t.wrote = s, readTree(r), readRef(r), time.Duration(r.Uint())
	copy(t.digest[:], r.Bytes())
	t.lost = readPeriod(r)
	for range r.Count() {
		t.files = append(t.files, file{readPeriod(r), r.Uint(), time.Duration(r.Uint()), time.Duration(r.Uint())})
	}
	if len(t.files) == 0 {
		t.files = []file{{}}
	}
}
