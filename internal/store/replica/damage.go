package replica

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// sumBytes is how much of a file is read at once for its checksum.
const sumBytes = 1 << 20

func isDamage(err error) bool { return errors.Is(err, vfs.ErrDamaged) || errors.Is(err, syscall.EIO) }

// tally checks one of a checkpoint's files, a piece at a time.
type tally struct {
	File
	seen int64
	sum  uint32
}

// add takes the next bytes, and after the last of them checks the file.
func (t *tally) add(data []byte) error {
	t.seen, t.sum = t.seen+int64(len(data)), varint.Sum(t.sum, data)
	return t.check()
}

func (t *tally) check() error {
	if t.seen >= t.Size && t.sum != t.Sum {
		return &FileError{t.Name, fmt.Errorf("%s fails its checksum: %w", t.Name, vfs.ErrDamaged)}
	}
	return nil
}

// sum carries a file's checksum on from one offset to another.
func (s shelf) sum(name string, sum uint32, from, to int64) (uint32, error) {
	err := s.withFile(name, func(f vfs.File) error {
		for buffer := make([]byte, min(to-from, sumBytes)); from < to; from += sumBytes {
			piece := buffer[:min(to-from, sumBytes)]
			if err := vfs.ReadFull(f, piece, from); err != nil {
				return &FileError{name, err}
			}
			sum = varint.Sum(sum, piece)
		}
		return nil
	})
	return sum, err
}

// keeps reports whether the open Machine's checkpoint lists a file.
func (c *Core) keeps(name string) bool {
	a := &c.applier
	return a.open && !a.mustClose && slices.ContainsFunc(a.saved.Files, func(f File) bool { return f.Name == name })
}

// noteDamage sees to a checkpoint that has a bad file. It is discarded only if the log can make it
// again. Otherwise it may be the only one, and stays in use until it is mended or a peer's has arrived:
// the Machine checks whatever it reads.
func (c *Core) noteDamage(err error) {
	a := &c.applier
	_, last := c.log.Bounds()
	if !a.damaged {
		c.cfg.Logger.Warn("the checkpoint is damaged and will be rebuilt", "error", err)
		c.counts.Repairs++
		a.badFile = ""
	}
	if last >= a.saved.Index && c.log.Damage() == nil && !c.mending.overlooked && c.replays() {
		c.discardMachine()
	}
	// Nothing is lent until the bad file is known, so the scrub then looks for it at once.
	a.damaged, c.upkeep.files = true, fileScrub{at: c.now}
	if bad, named := errors.AsType[*FileError](err); named {
		a.badFile, c.upkeep.mustMend, c.upkeep.files.at = bad.Name, true, c.now+scrubRest
	}
}

// fileScrub reads the checkpoint's files back, in the order of their names.
type fileScrub struct {
	at    ticks
	tally tally
}

func (c *Core) scrubFilesJob() *Job {
	a, s := &c.applier, &c.upkeep.files
	if c.now < s.at || !a.open || a.mustClose {
		return nil
	}
	if s.tally.seen >= s.tally.Size || !c.keeps(s.tally.Name) {
		next, more := fileAfter(a.saved.Files, s.tally.Name)
		if s.tally = (tally{File: next}); !more {
			// Any damage that was known has expired, or been written over.
			s.at, a.damaged = c.now+scrubRest, false
			return nil
		}
	}
	began, t := *s, s.tally
	return &Job{
		run: func() (err error) {
			from := t.seen
			t.seen = min(t.Size, from+int64(c.batchBytes()))
			if t.sum, err = c.shelf().sum(t.Name, t.sum, from, t.seen); err != nil {
				return err
			}
			return t.check()
		},
		done: func(err error) {
			switch {
			case *s != began: // It has started over meanwhile.
			case err == nil:
				s.at, s.tally = c.now+scrubEvery, t
			case isDamage(err) && c.keeps(t.Name):
				c.noteDamage(err)
			default:
				s.at = c.now + scrubEvery
			}
		},
	}
}

func fileAfter(files []File, name string) (next File, found bool) {
	for _, f := range files {
		if f.Name > name && (!found || f.Name < next.Name) {
			next, found = f, true
		}
	}
	return next, found
}
