package replica

import (
	"errors"
	"slices"
)

const (
	repeatRequestAfter = second / 2
	// Chunks grow while they arrive within this time, and shrink once they take twice that. A slow
	// link is thus neither flooded with repeats, nor kept from Raft's messages.
	chunkTakes = second / 20
)

// cursor is a place in a checkpoint's files. The manifest counts as the last file.
type cursor struct{ file, offset uint64 }

// copyRequest asks for an offer, or for a chunk of up to size bytes at a cursor.
type copyRequest struct {
	id        uint64
	wantOffer bool
	at        cursor
	size      uint64
}

// copyOffer describes the checkpoint that a member is lending.
type copyOffer struct {
	id           uint64
	manifest     manifest // without its State
	manifestSize uint64
	// badFile names a file that the borrower must have itself, if the lender knows of one.
	badFile string
}

func (o *copyOffer) isManifest(file uint64) bool { return file >= uint64(len(o.manifest.Files)) }

func (o *copyOffer) size(file uint64) uint64 {
	if o.isManifest(file) {
		return o.manifestSize
	}
	return uint64(o.manifest.Files[file].Size)
}

type copyChunk struct {
	id   uint64
	at   cursor
	data []byte
}

// fetch copies a peer's checkpoint, a chunk at a time.
type fetch struct {
	// id is zero when no copy is under way.
	id, lender uint64
	attempts   int
	offer      *copyOffer
	at         cursor
	// stock belongs to the upkeep lane.
	stock *stock
	// chunk has arrived and waits to be stored.
	chunk          *copyChunk
	chunkBytes     int
	askAt, movedAt ticks
	storing        bool
}

func (c *Core) tickFetch() {
	f := &c.fetch
	switch {
	case c.now < f.askAt:
	case f.chunk != nil || f.storing:
		c.repeatRequest() // which keeps the loan alive while a large file is checked
	case f.id == 0:
		if c.wantsCopy() {
			c.beginFetch()
		}
	case f.offer == nil || c.now-f.movedAt > loanLasts:
		c.endFetch(0)
	default:
		c.repeatRequest()
	}
}

// wantsCopy waits for the log to catch up, since the newer the checkpoint, the
// less there is to replay.
func (c *Core) wantsCopy() bool {
	return c.applier.outdated == nil && (c.belowFloor(c.applier.saved) || c.applier.damaged || c.applier.fault != nil || c.farBehind() || !c.applier.open && c.lacksCheckpoint()) && !c.writer.restarting() && c.logIsCurrent()
}

// awaitsCopy reports whether the log is being refilled so far that a copy will follow. A
// replay meanwhile would be thrown away, and would take the cores that the refill needs.
func (c *Core) awaitsCopy() bool {
	return !c.leads() && c.now-c.barriers.answered.askedAt < barrierFreshFor && c.farBehind() && !c.logIsCurrent()
}

func (c *Core) beginFetch() {
	lenders := c.acquaintances()
	if named := c.cfg.Lender(); slices.Contains(lenders, named) {
		lenders = []uint64{named}
	}
	if len(lenders) == 0 {
		return
	}
	f := &c.fetch
	*f = fetch{id: c.rand.Uint64() | 1, lender: lenders[f.attempts%len(lenders)], attempts: f.attempts + 1}
	// The wait for an offer grows, in case the lenders are merely slow.
	f.askAt = c.now + repeatRequestAfter*ticks(min(f.attempts, 10))
	c.send(f.lender, &copyRequest{id: f.id, wantOffer: true})
}

func (c *Core) endFetch(pause ticks) {
	c.applier.copyPace.cost = 0
	c.fetch = fetch{attempts: c.fetch.attempts, askAt: c.now + pause}
}

// LenderAway ends any copy from a member that the caller cannot reach, unless it still moves. The
// Machine is closed during a copy, and silence alone takes seconds to show that it will not finish.
func (r *Replica) LenderAway(id uint64) {
	r.do(func(c *Core) { c.step(func() { c.lenderAway(id) }) })
}

func (c *Core) lenderAway(id uint64) {
	f := &c.fetch
	if f.id == 0 || f.lender != id || f.chunk != nil || f.storing || c.now-f.movedAt < 4*chunkTakes {
		return
	}
	if f.offer != nil {
		c.cfg.Logger.Info("giving up a copy, since its lender is away", "from", c.cfg.Name(id))
	}
	c.endFetch(0)
}

func (c *Core) smallestChunk() int { return c.batchBytes() / 16 }
func (c *Core) largestChunk() int  { return c.batchBytes() * 2 }

func (c *Core) requestChunk(size int) {
	f := &c.fetch
	f.askAt = c.now + repeatRequestAfter
	c.send(f.lender, &copyRequest{id: f.id, at: f.at, size: uint64(size)})
}

// repeatRequest asks for little, since the first answer may only be late.
func (c *Core) repeatRequest() { c.requestChunk(c.smallestChunk()) }

func (o *copyOffer) deliver(c *Core, from uint64) {
	f := &c.fetch
	if o.id != f.id || f.id == 0 || f.offer != nil {
		return
	}
	a := &c.applier
	if !a.mustCopy {
		o = o.knowing(a.saved.Files)
	}
	first, _ := c.log.Bounds()
	if !c.sharesHistory(from) || c.Lineage().forked(&o.manifest.lineage) || !o.manifest.suits(first) || !c.worthCopying(o.manifest) || !c.completes(o) {
		c.endFetch(repeatRequestAfter)
		return
	}
	c.cfg.Logger.Info("copying a checkpoint", "from", c.cfg.Name(f.lender), "index", o.manifest.Index)
	f.offer, f.movedAt, f.stock = o, c.now, &stock{shelf: c.shelf(), offer: o}
	a.copyPace.began, a.copyPace.cost = c.now, c.nominalCopyCost(o.manifest.Files)
	if a.mustClose = true; !a.mustCopy {
		f.stock.own = a.saved.Files
	}
	// One that the log has left behind is of no use, and would only take room.
	if !a.saved.suits(first) && !a.damaged {
		c.discardMachine()
	}
	f.chunkBytes = c.smallestChunk()
	c.requestChunk(f.chunkBytes)
}

// knowing returns the offer with the borrower's own checksums for the files whose true ones the lender never had.
func (o *copyOffer) knowing(own []File) *copyOffer {
	known := *o
	known.manifest.Files = slices.Clone(o.manifest.Files)
	for i, theirs := range o.manifest.Files {
		j := slices.IndexFunc(own, func(f File) bool { return f.Name == theirs.Name && f.Size == theirs.Size })
		if theirs.Parity == "" && j >= 0 {
			known.manifest.Files[i] = own[j]
		}
	}
	return &known
}

// completes reports whether this member has what the lender cannot give. Only one that is itself damaged takes such an offer.
func (c *Core) completes(o *copyOffer) bool {
	a := &c.applier
	i := slices.IndexFunc(o.manifest.Files, func(f File) bool { return f.Name == o.badFile })
	return i < 0 || a.damaged && !a.mustCopy && a.badFile != o.badFile && slices.Contains(a.saved.Files, o.manifest.Files[i])
}

func (c *Core) worthCopying(m manifest) bool {
	a := &c.applier
	return c.lacksCheckpoint() || a.damaged || a.passesFault(m) || c.reachesFloor(m) || c.copyBeatsReplay(m)
}

func (k *copyChunk) deliver(c *Core, _ uint64) {
	f := &c.fetch
	if k.id != f.id || f.offer == nil || k.at != f.at || f.storing || f.chunk != nil {
		return
	}
	f.chunk = k
	if took := c.now - f.movedAt; took > 2*chunkTakes {
		f.chunkBytes = max(f.chunkBytes/2, c.smallestChunk())
	} else if took <= chunkTakes && len(k.data) == f.chunkBytes {
		f.chunkBytes = min(f.chunkBytes*2, c.largestChunk())
	}
}

func (c *Core) storeChunkJob() *Job {
	f, a := &c.fetch, &c.applier
	chunk, offer, stock := f.chunk, f.offer, f.stock
	f.chunk, f.storing = nil, true
	return c.shelfJob(
		func() error { return stock.take(chunk.data) },
		func(err error) {
			switch {
			case err != nil:
				c.cfg.Logger.Warn("cannot store a copied checkpoint", "error", err)
				if bad, named := errors.AsType[*FileError](err); named && bad.Name == offer.badFile {
					c.noteDamage(err) // It was copied only because this member's is bad too.
				}
				c.noteFull(err)
				c.endFetch(second)
			case stock.complete():
				a.mustCopy, a.damaged, a.err, a.fault, a.openAt = false, false, nil, nil, 0
				a.saved, c.fetch = offer.manifest, fetch{attempts: f.attempts % max(1, len(c.acquaintances()))}
			case f.id == offer.id:
				f.at, f.movedAt, f.storing = stock.at, c.now, false
				c.requestChunk(f.chunkBytes)
			}
		})
}
