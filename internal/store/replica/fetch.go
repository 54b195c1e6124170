package replica

import (
	"errors"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

const (
	repeatRequestAfter = second / 2
	// Copied data is synced this often, so that no one sync takes long.
	syncCopyEvery = 16 << 20
)

// cursor is a place in a checkpoint's files. The manifest counts as the last file.
type cursor struct{ file, offset uint64 }

// copyRequest asks for an offer, or for the chunk at a cursor.
type copyRequest struct {
	id        uint64
	wantOffer bool
	at        cursor
}

// copyOffer describes the checkpoint that a member is lending.
type copyOffer struct {
	id           uint64
	manifest     manifest // without its State
	manifestSize uint64
}

func (o *copyOffer) size(file uint64) uint64 {
	if file < uint64(len(o.manifest.Files)) {
		return uint64(o.manifest.Files[file].Size)
	}
	return o.manifestSize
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
	// chunk has arrived and waits to be stored.
	chunk          *copyChunk
	askAt, movedAt ticks
	storing        bool
}

func (c *Core) tickFetch() {
	f := &c.fetch
	switch {
	case f.chunk != nil || f.storing || c.now < f.askAt:
	case f.id == 0:
		if c.wantsCopy() {
			c.beginFetch()
		}
	case f.offer == nil || c.now-f.movedAt > loanLasts:
		c.endFetch(0)
	default:
		c.requestChunk()
	}
}

// wantsCopy waits for the log to catch up, since the newer the checkpoint, the
// less there is to replay.
func (c *Core) wantsCopy() bool {
	return (c.farBehind() || !c.applier.open && c.lacksCheckpoint()) && !c.writer.restarting() && c.logIsCurrent()
}

// farBehind reports whether a copy is likely to beat a replay, even if the peer's checkpoint is not new.
func (c *Core) farBehind() bool {
	a := &c.applier
	return a.open && c.log.BytesFrom(a.applied+1) > c.copyCost(a.saved)+c.cfg.MaxBacklogBytes
}

// awaitsCopy reports whether the log is being refilled so far that a copy will follow. A
// replay meanwhile would be thrown away, and would take the cores that the refill needs.
func (c *Core) awaitsCopy() bool {
	return !c.leads() && c.now-c.barriers.answered.askedAt < barrierFreshFor && c.farBehind() && !c.logIsCurrent()
}

func (c *Core) beginFetch() {
	lenders := c.acquaintances()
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
	c.fetch = fetch{attempts: c.fetch.attempts, askAt: c.now + pause}
}

func (c *Core) requestChunk() {
	f := &c.fetch
	f.askAt = c.now + repeatRequestAfter
	c.send(f.lender, &copyRequest{id: f.id, at: f.at})
}

func (o *copyOffer) deliver(c *Core, _ uint64) {
	f := &c.fetch
	if o.id != f.id || f.id == 0 || f.offer != nil {
		return
	}
	if first, _ := c.log.Bounds(); !o.manifest.suits(first) || !c.worthCopying(o.manifest) {
		c.endFetch(repeatRequestAfter)
		return
	}
	c.cfg.Logger.Info("copying a checkpoint", "from", c.cfg.Name(f.lender), "index", o.manifest.Index)
	f.offer, f.movedAt = o, c.now
	c.discardMachine()
	c.requestChunk()
}

// worthCopying weighs the entries that m would skip against the bytes to copy.
func (c *Core) worthCopying(m manifest) bool {
	return c.lacksCheckpoint() || c.log.BytesFrom(max(c.applier.applied, c.applier.saved.Index)+1)-c.log.BytesFrom(m.Index+1) > c.copyCost(m)
}

// copyCost is in bytes of log replayed, taking a copy to be four times as fast.
func (c *Core) copyCost(m manifest) int64 {
	cost := 2 * c.cfg.MaxBacklogBytes
	for _, f := range m.Files {
		cost += f.Size / 4
	}
	return cost
}

func (k *copyChunk) deliver(c *Core, _ uint64) {
	if f := &c.fetch; k.id == f.id && f.offer != nil && k.at == f.at && !f.storing {
		f.chunk = k
	}
}

func (c *Core) storeChunkJob() *Job {
	f := &c.fetch
	chunk, offer := f.chunk, f.offer
	f.chunk, f.storing = nil, true
	next := cursor{chunk.at.file, chunk.at.offset + uint64(len(chunk.data))}
	if next.offset >= offer.size(next.file) {
		next = cursor{file: next.file + 1}
	}
	complete := next.file > uint64(len(offer.manifest.Files))
	return c.shelfJob(
		func() error { return c.shelf().store(offer, chunk, next.file > chunk.at.file) },
		func(err error) {
			switch {
			case err != nil:
				c.cfg.Logger.Warn("cannot store a copied checkpoint", "error", err)
				c.discardMachine()
				c.endFetch(second)
			case complete:
				c.applier.mustCopy = false
				c.applier.saved, c.fetch = offer.manifest, fetch{attempts: f.attempts % max(1, len(c.acquaintances()))}
			case f.id == offer.id:
				f.at, f.movedAt, f.storing = next, c.now, false
				c.requestChunk()
			}
		})
}

// store writes a chunk. The manifest comes last, and takes its name once whole.
func (s shelf) store(o *copyOffer, k *copyChunk, endsFile bool) error {
	isManifest := k.at.file == uint64(len(o.manifest.Files))
	name := s.manifestPath() + ".copy"
	if !isManifest {
		name = s.path(o.manifest.Files[k.at.file].Name)
	}
	open := s.fs.Open
	if k.at.offset == 0 {
		open = s.fs.Create
	}
	f, err := open(name)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(k.data, int64(k.at.offset))
	if err == nil && (endsFile || k.at.offset/syncCopyEvery != (k.at.offset+uint64(len(k.data)))/syncCopyEvery) {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil || !isManifest || !endsFile {
		return err
	}
	return s.adopt(name)
}

func (s shelf) adopt(copied string) error {
	if _, err := vfs.ReadSealed(s.fs, copied); err != nil {
		return err
	}
	if err := s.fs.SyncDir(s.path("")); err != nil {
		return err
	}
	if err := s.fs.Rename(copied, s.manifestPath()); err != nil {
		return err
	}
	return s.fs.SyncDir(s.dir)
}
