package history

// A chunk expires with its first event, so one that went on past a mark would take later events with it.
// It ends at the first key frame after one, unless its frames take under leastPerMemo times the room of its memo.
// Otherwise the memos of processes that send little could fill a step by themselves, and so bring on the next.
const leastPerMemo = 4

// Outlived reports whether a key frame of some size should start a chunk, because the process's open one is from before the newest mark.
func (x *Index) Outlived(id uint32, size int) bool {
	p := &x.processes[id]
	if len(p.births) == 0 || p.births[len(p.births)-1].epoch == x.epoch {
		return false
	}
	memo, frames := p.openSizes()
	return frames+uint64(size) >= leastPerMemo*memo
}
