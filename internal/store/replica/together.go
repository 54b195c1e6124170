package replica

// ProposeTogether is Propose for several entries, which then share one round.
func (r *Replica) ProposeTogether(entries [][]byte) []error {
	errs := make([]error, len(entries))
	for i := range errs {
		errs[i] = ErrNoLeader // in case the step is cut short
	}
	r.do(func(c *Core) {
		c.step(func() {
			for i, data := range entries {
				errs[i] = c.propose(data)
			}
		})
	})
	return errs
}
