package event

import "unsafe"

// rowFormat is where a layout puts the parts of a row.
type rowFormat struct {
	size                                   int
	stateMask, stampsAt, stampsMask, noHLC uint32
	counter, rise, time                    bitField
}

func (f *rowFormat) set(l *layout) {
	f.stateMask = 1<<(l.state%32) - 1
	f.stampsAt = uint32(l.state)
	f.stampsMask = 1<<(l.stamps%32) - 1
	f.noHLC = uint32(l.flags/flagNoHLC&1) << ((l.state + l.stamps) % 32)
	end := f.time.place(f.rise.place(f.counter.place(l.tagWidth(), l.counter), l.rise), l.time)
	f.size = int(max(end+7, 8) / 8)
}

// rowReader decodes a frame's rows. It starts with what came before them, and ends with their last.
type rowReader struct {
	rowFormat
	unit      uint64
	leastTime int64
	lastTime  int64
	lastHLC   HLC
}

// readClocks gives the records their time and HLC, and returns the index of the first that is bad.
//
//go:noinline
func (r *rowReader) readClocks(row unsafe.Pointer, records []Record) (int, error) {
	time, l, c := r.lastTime, r.lastHLC.L, r.lastHLC.C
	for i := 0; i < len(records); i, row = i+1, unsafe.Add(row, r.size) {
		rec := &records[i]
		time += int64(r.time.of(row)) + r.leastTime
		if uint64(time) > MaxTime {
			return i, errTime
		}
		rec.Time = time
		if tag := uint32(wordAt(row, 0)); tag&r.noHLC != 0 {
			if tag>>(r.stampsAt%32)&r.stampsMask != 0 {
				return i, errNoHLC
			}
			rec.HLC = HLC{}
			continue
		}
		rise, counter := r.rise.of(row)*r.unit, r.counter.of(row)
		if rise != 0 {
			c = 0
		}
		if l+int64(rise) < l || c+counter < c || rise|counter == 0 {
			return i, errFalls
		}
		l += int64(rise)
		c += counter
		rec.HLC.L = l
		rec.HLC.C = c
	}
	r.lastTime, r.lastHLC = time, HLC{l, c}
	return len(records), nil
}

// readTags gives the records their ends, and says which have a state. It returns the index of the first that is past a limit.
//
//go:noinline
func (r *rowReader) readTags(row unsafe.Pointer, records []Record, ends []Ends, end Ends) int {
	ends = ends[:len(records)]
	for i := range records {
		tag := uint32(wordAt(row, 0))
		state, stamps := tag&r.stateMask, tag>>(r.stampsAt%32)&r.stampsMask
		if state > MaxStateBytes+1 || stamps > MaxStamps {
			return i
		}
		has := -state >> 31
		end.Links += stamps
		end.Values += state - has
		ends[i] = end
		records[i].Facts = Facts(has) * HasState
		row = unsafe.Add(row, r.size)
	}
	return len(records)
}
