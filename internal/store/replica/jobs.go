package replica

import "time"

// Lane is a kind of slow work. A lane has at most one job out at a time.
type Lane int

// The lanes are independent, so that none of them delays another.
const (
	LogLane     Lane = iota // writes the log
	MachineLane             // calls the Machine
	UpkeepLane              // saves checkpoints, copies files and checks old entries
	Lanes
)

// Job is slow work to be run outside the Core and then given to Finish.
type Job struct {
	lane Lane
	// run may use the files and the Machine, but none of the Core's fields that change.
	run  func() error
	done func(error)
	err  error
	// took is how long it ran, if the caller has a clock.
	took time.Duration
}

// Run does the work. It may be called from any goroutine, once.
func (j *Job) Run() { j.err = j.run() }

// Next returns the lane's next job, or nil. Ask again after any other call.
func (c *Core) Next(lane Lane) *Job {
	if c.busy[lane] {
		return nil
	}
	var job *Job
	switch lane {
	case LogLane:
		job = c.nextWrite()
	case MachineLane:
		job = c.nextMachineJob()
	default:
		job = c.nextUpkeep()
	}
	if job != nil {
		job.lane, c.busy[lane] = lane, true
	}
	return job
}

// Finish takes back a job that has run.
func (c *Core) Finish(job *Job) {
	c.step(func() {
		c.busy[job.lane] = false
		if job.lane == MachineLane {
			c.applier.sinceWork += job.took
		}
		job.done(job.err)
	})
}
