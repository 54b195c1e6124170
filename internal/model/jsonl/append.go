package jsonl

import "github.com/skewmon/skewmon/internal/model/event"

// maxExact is the greatest integer that survives a reader that uses doubles.
const maxExact = 1<<53 - 1

// AppendEvent appends ev as one line, with its newline. Times are RFC 3339, and
// numbers that a double would round are decimal strings.
func AppendEvent(b []byte, ev *event.Event) []byte {
	b = appendTimeField(appendName(b, ev.Stream, ev.Seq), `,"time":"`, ev.Time)
	if !ev.HLC.IsZero() {
		b = appendHLC(b, ev.HLC)
	}
	if ev.HasState {
		b = AppendState(append(b, `,"state":`...), ev.State)
	}
	if len(ev.Received) > 0 {
		b = appendStamps(b, ev)
	}
	if ev.HasOffset {
		b = append(appendInt(appendInt(b, `,"offset":[`, ev.Offset.Lo), ",", ev.Offset.Hi), ']')
	}
	if ev.Gap {
		b = append(b, `,"gap":true`...)
	}
	if ev.Last {
		b = append(b, `,"last":true`...)
	}
	if ev.Step != 0 {
		b = appendInt(b, `,"step":`, ev.Step)
	}
	if m := &ev.Measured; *m != (event.Measurement{Arrived: m.Arrived, Sequel: m.Sequel, Slewing: m.Slewing, History: m.History}) {
		b = appendMeasured(b, m)
	}
	if ev.Measured.Arrived != 0 {
		b = appendTimeField(b, `,"arrived":"`, ev.Measured.Arrived)
	}
	if ev.Measured.Sequel != 0 {
		b = appendTimeField(b, `,"sequel":"`, ev.Measured.Sequel)
	}
	if ev.Measured.Slewing {
		b = append(b, `,"slewing":true`...)
	}
	if ev.Measured.History {
		b = append(b, `,"history":true`...)
	}
	if ev.Left != 0 {
		b = appendTimeField(b, `,"left":"`, ev.Left)
	}
	if ev.Since != 0 {
		b = appendTimeField(b, `,"since":"`, ev.Since)
	}
	if ev.Doubt != nil {
		b = ev.Doubt.AppendJSON(append(b, `,"doubt":`...))
	}
	if k := ev.Contested; k != (event.Range{}) {
		b = append(appendTimeField(appendTimeField(b, `,"contested":["`, k.Lo), `,"`, k.Hi), ']')
	}
	return append(b, "}\n"...)
}

// appendName opens an object with the fields that name an event.
func appendName(b []byte, s event.Stream, seq uint64) []byte {
	b = AppendString(append(b, `{"process":`...), s.Process)
	return appendUint(appendUint(b, `,"incarnation":`, s.Incarnation), `,"seq":`, seq)
}

func appendStamps(b []byte, ev *event.Event) []byte {
	b = append(b, `,"received":[`...)
	for _, s := range ev.Received {
		if b = appendName(comma(b), s.Stream, s.Seq); s.Full {
			b = appendHLC(appendTimeField(b, `,"time":"`, s.Time), s.HLC)
		} else if !fromCluster(ev) {
			b = append(b, `,"untimed":true`...)
		}
		b = append(b, '}')
	}
	return append(b, ']')
}

func appendMeasured(b []byte, m *event.Measurement) []byte {
	b = appendUint(appendInt(b, `,"measured":{"wall":`, m.Wall), `,"acked":`, m.Acked)
	if m.Checked != 0 {
		b = appendTimeField(b, `,"checked":"`, m.Checked)
	}
	if m.Estimated {
		b = appendInt(b, `,"estimate":`, m.Estimate)
	}
	b = append(b, `,"bounds":[`...)
	for _, bound := range m.Bounds[:m.N] {
		b = appendUint(comma(b), `{"ref":`, bound.Ref)
		b = append(appendInt(appendInt(b, `,"lo":`, bound.Lo), `,"hi":`, bound.Hi), '}')
	}
	return append(b, "]}"...)
}

func appendHLC(b []byte, h event.HLC) []byte {
	return append(appendUint(appendInt(b, `,"hlc":[`, h.L), ",", h.C), ']')
}

func appendTimeField(b []byte, prefix string, ns int64) []byte {
	return append(AppendTime(append(b, prefix...), ns), '"')
}

func appendInt(b []byte, prefix string, n int64) []byte { return appendExact(append(b, prefix...), n) }

// appendExact quotes a number that a double would round.
func appendExact(b []byte, n int64) []byte {
	if -maxExact <= n && n <= maxExact {
		return appendSigned(b, n)
	}
	return append(appendSigned(append(b, '"'), n), '"')
}

func appendUint(b []byte, prefix string, n uint64) []byte {
	if b = append(b, prefix...); n <= maxExact {
		return appendDigits(b, n)
	}
	return append(appendDigits(append(b, '"'), n), '"')
}
