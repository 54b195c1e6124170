// Package chart draws line charts as inline SVG, with no script and no font of
// their own. The page that holds them gives the colours, by class.
package chart

import (
	"fmt"
	"html"
	"html/template"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Point is a value, with the range around it that a band shows.
type Point struct{ X, Y, Lo, Hi float64 }

// Series is one line. An infinite value runs off the top, and a NaN is left out.
type Series struct {
	Name string
	// Colour picks one of the classes c0, c1 and so on.
	Colour int
	Points []Point
	// Band shades from Lo to Hi, and Dots marks each point.
	Band, Dots, Dashed, NoLine bool
}

// Axis starts at 0.
type Axis struct {
	Label string
	// Max is the far end. It defaults to a round number past the data.
	Max float64
	// Root spaces values by their square root, which spreads out the small ones.
	Root bool
	// Ticks default to round numbers.
	Ticks []float64
}

// Mark is a labelled vertical line.
type Mark struct {
	X     float64
	Label string
}

// Lane is a strip under the plot, in which spans of X are marked.
type Lane struct {
	Name  string
	Spans []Span
}

// Span is a stretch of a lane. Weight, up to 1, is how dark it is.
type Span struct{ From, To, Weight float64 }

// Chart is one figure.
type Chart struct {
	Title string
	// Width is in the units of the text, whose size is 12.
	Width  float64
	X, Y   Axis
	Series []Series
	Marks  []Mark
	Lanes  []Lane
}

const (
	left, right, top = 74.0, 18.0, 22.0
	plotHeight       = 230.0
	laneHeight       = 16.0
	axisHeight       = 42.0
)

// Number writes a value with three digits or so, and no exponent.
func Number(v float64) string {
	switch {
	case math.IsInf(v, 0):
		return "∞"
	case math.IsNaN(v):
		return "–"
	case math.Abs(v) >= 100:
		return strconv.FormatFloat(v, 'f', 0, 64)
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(v, 'g', 3, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}

// fit fills in the axis's end and ticks from the values on it.
func (a *Axis) fit(values []float64) {
	most := a.Max
	for _, v := range values {
		if a.Max == 0 && v > most && !math.IsInf(v, 0) {
			most = v
		}
	}
	if most == 0 {
		most = 1
	}
	step := math.Pow(10, math.Floor(math.Log10(most/7)))
	for _, factor := range []float64{2, 2.5, 2} {
		if most/step > 7 {
			step *= factor
		}
	}
	if a.Max == 0 {
		a.Max = math.Ceil(most/step) * step
	}
	if a.Ticks != nil {
		return
	}
	for i := 0.0; i*step <= a.Max*1.0001; i++ {
		a.Ticks = append(a.Ticks, i*step)
	}
	if a.Root {
		a.Ticks = append(a.Ticks, step/10, step*0.4)
	}
}

// share is how far along the axis v lies.
func (a *Axis) share(v float64) float64 {
	if v = min(max(v/a.Max, 0), 1.03); a.Root {
		return math.Sqrt(v)
	}
	return v
}

type drawing struct {
	Chart
	strings.Builder
}

func (d *drawing) x(v float64) float64 { return left + d.X.share(v)*(d.Width-left-right) }
func (d *drawing) y(v float64) float64 { return top + (1-d.Y.share(v))*plotHeight }

func (d *drawing) text(x, y float64, attributes, text string) {
	fmt.Fprintf(d, `<text x="%.1f" y="%.1f" %s>%s</text>`, x, y, attributes, html.EscapeString(text))
}

func (d *drawing) line(class string, x1, y1, x2, y2 float64) {
	fmt.Fprintf(d, `<path class="%s" d="M%.1f %.1fL%.1f %.1f"/>`, class, x1, y1, x2, y2)
}

// SVG draws the chart.
func (c Chart) SVG() template.HTML {
	d := &drawing{Chart: c}
	var xs, ys []float64
	for _, s := range c.Series {
		for _, p := range s.Points {
			xs, ys = append(xs, p.X), append(ys, p.Y, p.Lo, p.Hi)
		}
	}
	d.X.fit(xs)
	d.Y.fit(ys)
	bottom := top + plotHeight + laneHeight*float64(len(c.Lanes))
	fmt.Fprintf(d, `<svg viewBox="0 0 %g %g" role="img" aria-label="%s">`, c.Width, bottom+axisHeight, html.EscapeString(c.Title))
	d.axes(bottom)
	for i, lane := range c.Lanes {
		d.lane(lane, top+plotHeight+laneHeight*float64(i))
	}
	for _, s := range c.Series {
		d.series(s)
	}
	for _, m := range c.Marks {
		d.line("mark", d.x(m.X), top-4, d.x(m.X), top+plotHeight)
		d.text(min(max(d.x(m.X), left+30), d.Width-60), top-9, `text-anchor="middle"`, m.Label)
	}
	d.WriteString("</svg>")
	return template.HTML(d.String()) // every text in it was escaped
}

func (d *drawing) axes(bottom float64) {
	for _, v := range d.Y.Ticks {
		d.line("grid", left, d.y(v), d.Width-right, d.y(v))
		d.text(left-8, d.y(v)+4, `text-anchor="end"`, Number(v))
	}
	for _, v := range d.X.Ticks {
		d.line("grid", d.x(v), top, d.x(v), bottom+4)
		d.text(d.x(v), bottom+17, `text-anchor="middle"`, Number(v))
	}
	d.text((left+d.Width-right)/2, bottom+36, `text-anchor="middle"`, d.X.Label)
	d.text(-top-plotHeight/2, 22, `text-anchor="middle" transform="rotate(-90)"`, d.Y.Label)
}

func (d *drawing) lane(lane Lane, y float64) {
	d.text(left-8, y+laneHeight, `text-anchor="end"`, lane.Name)
	for _, s := range lane.Spans {
		if s.From <= d.X.Max {
			fmt.Fprintf(d, `<rect class="span" x="%.1f" y="%.1f" width="%.1f" height="%g" opacity="%.2f"/>`,
				d.x(s.From), y+6, max(d.x(min(s.To, d.X.Max))-d.x(s.From), 1.5), laneHeight-5, s.Weight)
		}
	}
}

func (d *drawing) series(s Series) {
	points := slices.DeleteFunc(slices.Clone(s.Points), func(p Point) bool { return math.IsNaN(p.Y) || p.X > d.X.Max })
	path := func(value func(Point) float64) (pairs []string) {
		for _, p := range points {
			pairs = append(pairs, fmt.Sprintf("%.1f,%.1f", d.x(p.X), d.y(value(p))))
		}
		return pairs
	}
	fmt.Fprintf(d, `<g class="c%d">`, s.Colour)
	if s.Band {
		back := path(func(p Point) float64 { return p.Lo })
		slices.Reverse(back)
		fmt.Fprintf(d, `<polygon points="%s"/>`, strings.Join(append(path(func(p Point) float64 { return p.Hi }), back...), " "))
	}
	if !s.NoLine {
		fmt.Fprintf(d, `<polyline class="%s" points="%s"/>`, s.Style(), strings.Join(path(func(p Point) float64 { return p.Y }), " "))
	}
	for _, p := range points {
		if s.Dots {
			fmt.Fprintf(d, `<circle cx="%.1f" cy="%.1f" r="3"><title>%s: %s at %s</title></circle>`,
				d.x(p.X), d.y(p.Y), html.EscapeString(s.Name), Number(p.Y), Number(p.X))
		}
	}
	d.WriteString("</g>")
}

// Style is the class of the series' line, and of its key in a legend.
func (s Series) Style() string {
	switch {
	case s.Dashed:
		return "dashed"
	case s.NoLine && s.Band:
		return "band"
	case s.NoLine:
		return "dots"
	default:
		return "solid"
	}
}
