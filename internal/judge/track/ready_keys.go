package track

// ReadyKeys returns the chunk of the event at pos, if that may be judged. With it come the
// keys of its ready events, and the index from which none is odd or Wild.
func (t *Track) ReadyKeys(pos uint64, by *Classifier) (c *Chunk, keys []Key, plain int) {
	if !t.IsReady(pos) {
		return nil, nil, 0
	}
	if c = t.tail.Load(); c == nil || pos < c.base {
		c = t.chunk(pos)
	}
	keys, plain = c.Keys(by)
	return c, keys[:min(uint64(len(keys)), t.ready-c.base)], plain
}

// ReadyEnd is the position after the last event that may be judged.
func (t *Track) ReadyEnd() uint64 { return t.ready }
