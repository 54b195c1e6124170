package verdict

import (
	"math"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// Visit saves or restores a verdict that a judge holds back, but for its predicate.
func (v *Verdict) Visit(c *serial.Codec) {
	c.Bools(&v.Proven, &v.Measured, &v.Reported, &v.Estimated, &v.Folded, &v.Ended, &v.Margins.Known, &v.Margins.Whole)
	serial.Ints(c, (*uint8)(&v.Status), (*uint8)(&v.Reason))
	serial.Ints(c, &v.From, &v.To, &v.Overlap, &v.Held.Lo, &v.Held.Hi, &v.Since, &v.Until)
	for i := range v.Margins.Grains {
		serial.Ints(c, &v.Margins.Grains[i])
	}
	c.String(&v.Message)
	total := math.Float64bits(v.Total)
	serial.Ints(c, &total)
	v.Total = math.Float64frombits(total)
	serial.Slice(c, &v.Intervals, func(x *Interval) {
		values := string(x.State.Values)
		c.String(&x.Process)
		serial.Ints(c, &x.Incarnation)
		serial.Ints(c, &x.Seq)
		serial.Ints(c, &x.Start, &x.End)
		c.Bools(&x.Open)
		c.String(&x.State.Shape)
		c.String(&values)
		x.State.Values = []byte(values)
	})
}
