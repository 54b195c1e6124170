package replica

import (
	"errors"
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

const (
	// Old entries and files are read back at this pace, so that damage is found while the
	// other members still have good copies.
	scrubEvery = second / 8
	scrubRest  = 60 * second
)

// upkeep is the background lane's state.
type upkeep struct {
	// trash is shredded a little at each tick.
	trash           vfs.Trash
	dropAt, shredAt ticks
	// No trash is shredded while there are snapshots. withheld is what there was when one last ended, until that is freed.
	snapshots int
	withheld  vfs.Trash
	// onShelf says that a job is replacing the Machine's files.
	onShelf bool
	// mustMend says that nothing has been tried on the bad file since it was last found.
	mustMend bool
	// mustRelink says that the scrub has missed a file of the log.
	mustRelink bool
	// loans are the checkpoints that peers are copying.
	loans      map[uint64]*loan
	scrubAt    ticks
	scrubIndex uint64
	files      fileScrub
}

func (c *Core) nextUpkeep() *Job {
	a, u := &c.applier, &c.upkeep
	if job := c.birthJob(); job != nil {
		return job
	}
	if job := c.marksJob(); job != nil {
		return job
	}
	switch {
	case len(u.trash) > 0 && u.snapshots == 0 && c.now >= u.shredAt:
		return c.shredJob()
	case a.unsaved != nil:
		return c.saveCheckpointJob()
	case a.mustDiscard && !a.open && !c.busy[MachineLane] && c.now >= a.openAt:
		return c.discardJob()
	case c.fetch.chunk != nil && !a.open && !a.mustDiscard && !c.busy[MachineLane]:
		return c.storeChunkJob()
	}
	if job := c.mendJob(); job != nil {
		return job
	}
	if len(u.loans) > 0 {
		for _, id := range slices.Sorted(maps.Keys(u.loans)) {
			if job := c.lendJob(id); job != nil {
				return job
			}
		}
	}
	if job := c.scrubFilesJob(); job != nil {
		return job
	}
	return c.scrubJob()
}

// shelfJob is a job that keeps the Machine from opening while it runs.
func (c *Core) shelfJob(run func() error, done func(error)) *Job {
	c.upkeep.onShelf = true
	return &Job{run: run, done: func(err error) {
		c.upkeep.onShelf = false
		done(err)
	}}
}

func (c *Core) discardJob() *Job {
	a := &c.applier
	discard := c.shelf().discard
	if a.keepAside {
		dir := c.asideDir()
		discard = func() error {
			if err := c.shelf().setAside(dir); err != nil {
				return err
			}
			c.cfg.Logger.Warn("the shard goes on without its checkpoint, which is set aside", "folder", dir)
			return c.shelf().discard()
		}
	}
	return c.shelfJob(discard, func(err error) {
		if err != nil {
			a.err, a.openAt = err, c.now+reopenAfter
			return
		}
		a.saved, a.mustDiscard, a.keepAside, a.damaged, a.setbacks = manifest{}, false, false, false, 0
	})
}

func (c *Core) shredJob() *Job {
	u := &c.upkeep
	trash := u.trash
	u.trash = nil
	return &Job{
		run: func() error { trash = trash.Shred(); return nil },
		done: func(error) {
			u.trash, u.shredAt = append(trash, u.trash...), c.now+1
			if len(u.trash) == 0 {
				u.withheld = nil
			}
		},
	}
}

func (c *Core) scrubJob() *Job {
	u := &c.upkeep
	if c.now < u.scrubAt || c.raft == nil {
		return nil
	}
	first, _ := c.log.Bounds()
	from, to := max(u.scrubIndex, first), c.state.commit+1
	if from >= to {
		u.scrubAt, u.scrubIndex = c.now+scrubRest, 0
		return nil
	}
	var read int
	return &Job{
		run: func() (err error) {
			read, err = c.log.Check(from, to, c.batchBytes())
			return err
		},
		done: func(err error) {
			u.scrubAt, u.scrubIndex = c.now+scrubEvery, from+uint64(read)
			// The log itself records damage, for the next tick to find.
			if damage, bad := errors.AsType[*wal.DamageError](err); bad {
				u.scrubAt, u.scrubIndex = c.now+mendWait, damage.Index+1
			} else if errors.Is(err, wal.ErrUnlinked) {
				u.scrubAt, u.mustRelink = c.now+second, true
			}
			if u.scrubIndex >= to {
				u.scrubAt, u.scrubIndex = c.now+scrubRest, 0
			}
		},
	}
}

func (u *upkeep) close() error {
	err := u.trash.Close()
	for _, l := range u.loans {
		err = errors.Join(err, l.close())
	}
	return err
}
