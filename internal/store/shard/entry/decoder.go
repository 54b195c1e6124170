package entry

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Decoder reads an entry's items. The zero value is ready for Open.
type Decoder struct {
	ID ID
	// Copies says that the frames which Next has given were saved in another shard first.
	Copies bool
	// Skims leaves compressed Rules empty but for their Decision. A million edges take a quarter of a second to inflate.
	Skims bool

	size      int
	r         varint.Reader
	templates []Template
	frame     Frame
	tick      Tick
}

// Open starts on an entry. The items share its memory.
func (d *Decoder) Open(data []byte) error {
	d.size, d.r, d.templates, d.Copies = len(data), varint.NewReader(data), d.templates[:0], false
	if version := d.r.Byte(); version < oldestVersion || version > Version {
		return fmt.Errorf("the entry has format %d, and this program reads formats %d to %d", version, oldestVersion, Version)
	}
	d.ID = ID{d.r.Uint(), d.r.Uint()}
	return d.r.Err()
}

// Err says whether Next stopped at a malformed item.
func (d *Decoder) Err() error { return d.r.Err() }

// Next returns a *Frame, *Tick, Stall, Steps, Hold, Release, *Rules, *Put, *Silence, *Retire, *Contest, *Split, *Answer,
// *Belie, *Sighting, *Deadline, *Delivered, *Rejudge, *Verdicts, *Handover, *Admitted, *Standing, Answers, Loss, Knock or Gathered that is valid until the next call, or nil at the end.
func (d *Decoder) Next() (item any) {
	var asked uint64
	d.tick = Tick{}
	for r := &d.r; item == nil && r.Len() > 0; {
		offset := d.size - r.Len()
		switch lead := r.Byte(); lead {
		case tagTemplate:
			d.templates = append(d.templates, Template{offset: offset})
			d.templates[len(d.templates)-1].read(r)
		case tagTick:
			d.tick.Elapsed, d.tick.Retain, d.tick.Disk = time.Duration(r.Uint()), time.Duration(r.Uint()), r.Uint()
			item = &d.tick
		case tagStall:
			item = Stall(r.Uint())
		case tagFlush:
			r.Uint() // Earlier releases numbered their flushes.
		case tagSteps:
			item = Steps(min(r.Uint(), MaxSteps))
		case tagRules:
			item = new(ReadRules(r))
		case tagDeflatedRules:
			item = d.readRules(Decision{})
		case tagDecidedRules:
			item = d.readRules(ReadDecision(r))
		case tagBareHold:
			item = Hold{Version: r.Uint()}
		case tagHold:
			item = ReadHold(r)
		case tagRelease:
			item = Release(r.Uint())
		case tagReading:
			_, _, _ = r.Uint(), r.Int(), r.Int()
		case tagTotals:
			d.tick.RetainTotals = time.Duration(r.Uint())
		case tagRestored:
			d.tick.Restored = r.Uint()
		case tagTime:
			d.tick.Time = r.Int()
		case tagStanding:
			item = readStanding(r)
		case tagGathered:
			item = readGathered(r)
		case tagPut:
			item = &Put{r.Text(), r.Bytes(), r.Uint()}
		case tagSilence:
			item = &Silence{r.Text(), r.Uint(), r.Uint(), time.Duration(r.Uint())}
		case tagLoss:
			item = ReadLoss(r)
		case tagKnock:
			item = Knock(r.Text())
		case tagRetire:
			item = &Retire{r.Text(), r.Uint()}
		case tagContest:
			item = &Contest{r.Text(), time.Duration(r.Uint())}
		case tagBelie:
			item = &Belie{event.Stream{Process: r.Text(), Incarnation: r.Uint()}, r.Uint()}
		case tagSighting:
			item = &Sighting{event.Stream{Process: r.Text(), Incarnation: r.Uint()}, r.Uint(), int64(r.Uint()), int64(r.Uint()), r.Uint() != 0}
		case tagDeadline:
			sent := event.Stamp{Stream: event.Stream{Process: r.Text(), Incarnation: r.Uint()}, Seq: r.Uint(), Full: r.Uint() != 0}
			sent.Time, sent.HLC = int64(r.Uint()), event.HLC{L: int64(r.Uint()), C: r.Uint()}
			item = &Deadline{sent, int64(r.Uint()), int64(r.Uint()), int64(r.Uint())}
		case tagDelivered:
			item = &Delivered{event.Stream{Process: r.Text(), Incarnation: r.Uint()}, r.Uint()}
		case tagUncopied:
			d.tick.Uncopied = time.Duration(r.Uint())
		case tagLoan:
			d.tick.Loan = r.Uint()
		case tagDue:
			d.tick.Due = r.Uint()
		case tagRoom:
			d.tick.Spare, d.tick.Ceiling, d.tick.Undelivered = r.Uint(), r.Uint(), r.Uint()
		case tagAsked:
			asked = r.Uint()
		case tagCopies:
			d.Copies = true
		case tagAnswer:
			from, to := event.Stream{Process: r.Text(), Incarnation: r.Uint()}, event.Stream{Process: r.Text(), Incarnation: r.Uint()}
			item = &Answer{from, to, r.Uint(), r.Uint(), r.Uint()}
		case tagAnswers:
			item = Answers(r.Bytes())
		case tagRejudge:
			item = readRejudge(r)
		case tagVerdicts:
			item = readVerdicts(r)
		case tagHandover:
			item = readHandover(r)
		case tagAdmitted:
			item = readAdmittedItem(r)
		case tagSplit:
			item = readSplit(r)
		default:
			d.frame.read(r, lead, d.findTemplate)
			d.frame.Offset, d.frame.Size, d.frame.Asked = offset, d.size-r.Len()-offset, asked
			item = &d.frame
		}
	}
	if d.Err() != nil {
		return nil
	}
	return item
}

func (d *Decoder) readRules(decision Decision) *Rules {
	if d.Skims {
		d.r.Bytes()
		return &Rules{Decision: decision}
	}
	rules := readDeflatedRules(&d.r)
	rules.Decision = decision
	return rules
}

func (d *Decoder) findTemplate(offset int) *Template {
	if last := len(d.templates) - 1; last >= 0 && d.templates[last].offset == offset {
		return &d.templates[last]
	}
	i, ok := slices.BinarySearchFunc(d.templates, offset, func(t Template, offset int) int { return cmp.Compare(t.offset, offset) })
	if !ok {
		return nil
	}
	return &d.templates[i]
}

// ReadRules reads what Rules.Append wrote, up to Outgoing.
func ReadRules(r *varint.Reader) Rules {
	return Rules{Version: r.Uint(), From: r.Int(), Source: r.Bytes(), Placement: r.Bytes()}
}

// ReadWholeRules reads what Rules.Append wrote, which must be all that is left.
func ReadWholeRules(r *varint.Reader) Rules {
	rules := ReadRules(r)
	if r.Len() > 0 {
		rules.Outgoing = Limits{time.Duration(r.Uint()), math.Float64frombits(r.Uint())}
	}
	return rules
}

// ReadTemplate decodes the template with which b starts, or returns nil.
func ReadTemplate(b []byte) *Template {
	t, r := &Template{}, varint.NewReader(b)
	tag := r.Byte()
	if t.read(&r); tag != tagTemplate || r.Err() != nil {
		return nil
	}
	return t
}

// Read decodes one frame item without the rest of its entry. If the frame rests
// on a template, find must return the one at that offset of the entry.
func (f *Frame) Read(item []byte, find func(offset int) *Template) error {
	r := varint.NewReader(item)
	f.read(&r, r.Byte(), find)
	return r.Err()
}

func (f *Frame) read(r *varint.Reader, flags byte, find func(offset int) *Template) {
	*f = Frame{}
	if flags >= tagTemplate {
		r.Fail()
	}
	if flags&flagNamed != 0 {
		f.Stream = event.Stream{Process: r.Text(), Incarnation: r.Uint()}
	} else if f.Handle = Handle(r.Uint()); f.Handle == 0 {
		r.Fail()
	}
	f.Key, f.Seq, f.Count = flags&flagKey != 0, r.Uint(), int(r.Uint())
	if flags&flagMeasured != 0 {
		if t := find(int(r.Uint())); t != nil {
			t.readMeasurement(r, flags, &f.Frame)
		} else {
			r.Fail()
		}
	}
	if flags&flagMemo != 0 {
		f.Memo = r.Bytes()
	}
	f.Body = r.Bytes()
}
