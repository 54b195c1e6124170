package column

// Resumed returns the label of the first event of the newest incarnation. It is for the time right after the frame that had it.
func (t *Track) Resumed() int64 { return t.page.Runs[0].First }
