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

// Totals are written in pages: the address of a list of names, a base minute, and the rows of each name. A name is
// a predicate's key, and the shard that counted it. Under a steady load each page has the same list, which is stored once.
// A parent's page has one row for each name, with the sums of all its children.

const (
	// writeEvery is how often rows go to the spool. Those of the present stay, which is from settling ago.
	writeEvery = time.Minute
	settling   = int64(3 * time.Second)
	// spareRows more than two for each predicate are written at once, as when a long history is sent.
	spareRows = 1 << 14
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

// totals are the rows that are in the spool.
type totals struct {
	spool *spool.Spool
	pages tree
	shard int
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
	t := &x.totals
	if now-t.wrote >= min(writeEvery, cmp.Or(limits.Retain, writeEvery)) {
		t.wrote = now
		t.roll(limits)
		x.write(past.Period{From: present - settling, To: present + minute})
	}
	for len(t.files) > 1 && (limits.Retain > 0 && now-t.files[0].wrote >= limits.Retain || limits.Bytes > 0 && x.Bytes() > limits.Bytes) {
		t.lost, t.files = t.lost.Join(t.files[0].Period), t.files[1:]
		t.spool.Drop(t.files[0].address)
	}
}

// Bytes is the size of the totals on disk.
func (x *Index) Bytes() uint64 { return x.totals.spool.End() - x.totals.files[0].address }

// roll starts a file if one is due.
func (t *totals) roll(limits Limits) {
	open := t.files[len(t.files)-1]
	size := t.spool.End() - open.address
	if size > 0 && (limits.Retain > 0 && t.wrote-open.started >= limits.Retain/steps || limits.Bytes > 0 && size >= limits.Bytes/steps) {
		t.files, t.names = append(t.files, file{address: t.spool.Roll(), started: t.wrote}), spool.Ref{}
	}
}

// write moves all rows to the spool, but for the single minutes that meet a period.
func (x *Index) write(but past.Period) {
	var page page
	x.totals.unwritten = 0
	for _, p := range x.predicates {
		var going rows
		p.rows = slices.DeleteFunc(p.rows, func(r row) bool {
			goes := r.minutes > 1 || !r.period().Meets(but)
			if goes {
				going, page.Period = append(going, r), page.Join(r.period())
			}
			return goes
		})
		x.totals.unwritten += len(p.rows)
		if len(going) > 0 {
			page.names, page.rows = append(page.names, name{p.key, x.totals.shard}), append(page.rows, going)
		}
		if len(page.names) == pageNames {
			x.totals.add(&page)
		}
	}
	x.totals.add(&page)
	x.forgetIdle()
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
	if len(p.names) == 0 {
		return
	}
	open := &t.files[len(t.files)-1]
	open.Period, open.wrote = open.Join(p.Period), t.wrote
	t.pages.add(t.spool, node{Period: p.Period, record: t.store(p)}, t.sum)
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
	base := minuteOf(p.From)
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
	pages := pageReader{spool: t.spool, sumsOf: func(n name) *past.Sums {
		if _, known := places[n]; !known {
			places[n] = len(parent.names)
			parent.names, parent.rows = append(parent.names, n), append(parent.rows, rows{{minutes: 1}})
		}
		return &parent.rows[places[n]][0].Sums
	}}
	for _, child := range children {
		if child.record.Size == 0 || pages.add(child.record, allMinutes) != nil || len(places) > parentNames {
			return spool.Ref{}
		}
	}
	return t.store(&parent)
}

var allMinutes = past.Period{From: Floor(past.Earliest), To: Ceiling(past.Latest)}

// pageReader adds up pages. sumsOf says where a name's rows go, or gives nil to leave them out.
type pageReader struct {
	spool  *spool.Spool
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
	base, each := r.Int(), rows(nil)
	for _, sums := range p.sums {
		each = readRows(&r, base, each)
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
	b = varint.AppendUints(t.pages.append(b), uint64(t.shard), t.names.Address, t.names.Size, uint64(t.wrote))
	b = varint.AppendUints(appendPeriod(varint.AppendBytes(b, t.digest[:]), t.lost), uint64(len(t.files)))
	for _, f := range t.files {
		b = varint.AppendUints(appendPeriod(b, f.Period), f.address, uint64(f.started), uint64(f.wrote))
	}
	return b
}

func (t *totals) read(s *spool.Spool, r *varint.Reader) {
	t.spool, t.pages, t.shard, t.names, t.wrote = s, readTree(r), int(r.Uint()), readRef(r), time.Duration(r.Uint())
	copy(t.digest[:], r.Bytes())
	t.lost = readPeriod(r)
	for range r.Count() {
		t.files = append(t.files, file{readPeriod(r), r.Uint(), time.Duration(r.Uint()), time.Duration(r.Uint())})
	}
	if len(t.files) == 0 {
		t.files = []file{{}}
	}
}
