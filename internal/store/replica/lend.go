package replica

import (
	"errors"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// A loan ends when its borrower has been silent this long.
const loanLasts = 5 * second

var errStaleRequest = errors.New("the request is for another copy")

// loan lets a peer copy a checkpoint. The files are held open, so that the copy
// outlives any newer checkpoint that deletes them.
type loan struct {
	// request is the newest one that has not been answered, or nil.
	request *copyRequest
	usedAt  ticks

	// These belong to the upkeep lane.
	offer *copyOffer
	files []vfs.File
	// tally checks the file that is being read.
	tally tally
}

func (l *loan) close() (err error) {
	for _, f := range l.files {
		err = errors.Join(err, f.Close())
	}
	l.offer, l.files, l.tally = nil, nil, tally{}
	return err
}

func (r *copyRequest) deliver(c *Core, from uint64) {
	// One that has closed its Machine to repair a file finishes its loans, since its lender may be its borrower.
	a := &c.applier
	finishes := !r.wantOffer && a.damaged && !a.mustCopy && !a.mustDiscard
	if (!a.open || a.mustClose) && !finishes || a.damaged && a.badFile == "" {
		return
	}
	if c.upkeep.loans == nil {
		c.upkeep.loans = map[uint64]*loan{}
	}
	if c.upkeep.loans[from] == nil {
		c.upkeep.loans[from] = &loan{}
	}
	l := c.upkeep.loans[from]
	l.request, l.usedAt = r, c.now
}

func (c *Core) lendJob(borrower uint64) *Job {
	l := c.upkeep.loans[borrower]
	if c.now-l.usedAt > loanLasts {
		delete(c.upkeep.loans, borrower)
		return &Job{run: l.close, done: func(error) {}}
	}
	request := l.request
	if request == nil {
		return nil
	}
	l.request = nil
	var answer message
	return &Job{
		run: func() (err error) {
			answer, err = l.answer(c.shelf(), request, c.largestChunk())
			return err
		},
		done: func(err error) {
			// A file that has expired since the loan began says nothing of the checkpoint that is in use.
			if isDamage(err) && (l.offer == nil || c.keeps(l.tally.Name)) {
				c.noteDamage(err)
			}
			if offer, ok := answer.(*copyOffer); ok && c.applier.damaged {
				answer = &copyOffer{offer.id, offer.manifest, offer.manifestSize, c.applier.badFile}
			}
			// The borrower checks too, and a bad chunk turns it to another lender sooner than silence.
			if answer != nil {
				c.send(borrower, answer)
			}
		},
	}
}

func (l *loan) answer(s shelf, r *copyRequest, chunkBytes int) (message, error) {
	current := l.offer != nil && l.offer.id == r.id
	switch {
	case r.wantOffer && current:
		return l.offer, nil
	case r.wantOffer:
		if err := l.begin(s, r.id); err != nil {
			return nil, errors.Join(err, l.close())
		}
		return l.offer, nil
	case !current || r.at.file >= uint64(len(l.files)):
		return nil, errStaleRequest
	}
	left := l.offer.size(r.at.file) - min(r.at.offset, l.offer.size(r.at.file))
	chunk := &copyChunk{r.id, r.at, make([]byte, min(left, r.size, uint64(chunkBytes)))}
	err := vfs.ReadFull(l.files[r.at.file], chunk.data, int64(r.at.offset))
	if l.offer.isManifest(r.at.file) {
		l.tally = tally{}
		return chunk, err
	}
	if r.at.offset == 0 {
		l.tally = tally{File: l.offer.manifest.Files[r.at.file]}
	}
	if err == nil && l.tally.File == l.offer.manifest.Files[r.at.file] && l.tally.seen == int64(r.at.offset) {
		err = l.tally.add(chunk.data)
	}
	return chunk, err
}

func (l *loan) begin(s shelf, id uint64) error {
	if err := l.close(); err != nil {
		return err
	}
	m, err := s.read()
	if err != nil {
		return err
	}
	for _, file := range m.Files {
		f, err := s.open(file.Name)
		if err != nil {
			return err
		}
		l.files = append(l.files, f)
		vfs.Pin(f)
	}
	f, err := s.fs.Open(s.manifestPath())
	if err != nil {
		return err
	}
	l.files = append(l.files, f)
	size, err := f.Size()
	l.offer = &copyOffer{id, m.withoutState(), uint64(size), ""}
	return err
}
