package verdictlog

import (
	"bytes"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Replay passes on at most one block, as Append and AppendGroup were given it, and reports whether more
// follow up to an ordinal. A group is passed on whole, unless emitGroup is nil. The reader must have no filter.
// A violation that has an estimate comes without its intervals, unless it cites one process of two.
func (r *Reader) Replay(upTo uint64, emit func(*verdict.Verdict), emitGroup func(*verdict.GroupClear)) (more bool, _ error) {
	r.brief = true
	return r.replay(upTo, emit, emitGroup)
}

// Each passes on the verdicts after one ordinal and up to another, as Append and AppendGroup were given them.
func (l *Log) Each(after, upTo uint64, emit func(*verdict.Verdict), emitGroup func(*verdict.GroupClear)) (err error) {
	if after >= upTo {
		return nil
	}
	r := l.NewReader(after, nil, nil)
	for more := true; more; {
		more, err = r.replay(upTo, emit, emitGroup)
	}
	return err
}

func (r *Reader) replay(upTo uint64, emit func(*verdict.Verdict), emitGroup func(*verdict.GroupClear)) (more bool, _ error) {
	if r.at.ordinal >= upTo {
		return false, nil
	}
	b, err := r.fetch()
	defer r.slots.release()
	if err != nil || len(b.data) == 0 {
		return false, err
	}
	defer func() { r.passed = r.at.ordinal }()
	if !bytes.HasPrefix(b.data, groupMark) {
		r.limit = upTo
		err = r.scan(b, emit)
		return err == nil && r.at.ordinal < upTo, err
	}
	in := varint.NewReader(b.data[len(groupMark):])
	r.at = position{ordinal: b.first + in.Uint() - 1}
	if emitGroup != nil {
		g, err := readGroup(&in)
		if err != nil {
			return false, err
		}
		emitGroup(g)
	}
	return r.at.ordinal < upTo, nil
}

// SkipTo moves on to an ordinal, or as far towards it as is released. A reader that has missed expired verdicts stays, and fails.
func (r *Reader) SkipTo(ordinal uint64) {
	ordinal = min(ordinal, r.log.Released())
	if expired, _ := r.log.Bounds(); expired <= r.at.ordinal && r.at.ordinal < ordinal {
		r.at, r.passed, r.group = position{ordinal: ordinal}, ordinal, nil
	}
}
