// Package kernel is the contract between the judge and the code of each kind of rule, and what those kinds share.
//
// A rule has a mark for each member, which says how far that member is judged, and a step moves the marks towards
// the watermarks. A predicate's window in that step runs from the least of its members' old marks to the least of
// their new ones. A kernel finds a window's candidates and doubts, and hands them to the predicate's timeline.
package kernel

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Kernel is what differs between kinds of rule.
type Kernel interface {
	// Admit adds a member.
	Admit(process int32, t *column.Track, slot int) Seat
	// Plan moves the marks, and lists the chunks that have work. It reports whether the marks could go further.
	Plan(chunks []int32) (_ []int32, more bool)
	// Run judges one chunk. Different chunks may run at once.
	Run(w *Worker, chunk int32)
	// Commit ends the step.
	Commit()
	// Visit saves or restores it, between steps.
	Visit(c *serial.Codec)
}

// Seat is a process's place in a rule.
type Seat struct {
	*Roster
	Member int32
}

// Host is what a kernel needs of the judge that runs it.
type Host interface {
	// Now is the time that has passed in which events could be saved.
	Now() time.Duration
	// Watermark returns a process's.
	Watermark(process int32) int64
	// NewID numbers a predicate, and Reader reads pages. Neither is for Run, which may share the judge with other goroutines.
	NewID() uint32
	Reader() *column.Reader
}

// Env is what the kernels of one version of the rules share.
type Env struct {
	Host
	Rules *rules.Set
	// LargeGroup is the most listed members whose pairs are all kept.
	LargeGroup int
	// EmitQuiet gets a large group's clear spans. It is for Commit.
	EmitQuiet func(*Quiet)
}

// Quiet stands for the clear spans of all the pairs of some members of a large group, but for those that publish their own.
type Quiet struct {
	Rule     string
	From, To int64
	Measured bool
	// A pair's span starts at the later of From and its members' Begins.
	Members []string
	Begins  []int64
	Except  [][2]string
}
