package scenario

import (
	"fmt"
	"runtime"
	"strings"

	"github.com/skewmon/skewmon/lab"
)

// Program is a user's program, whose panics say which call on which tower failed.
// Whoever runs one defers CatchProgram, which turns them into errors.
type Program struct {
	name   string
	fields []string
	inner  lab.Program
}

// programPanic sets a program's panic apart from one of the lab's own.
type programPanic struct{ error }

// CatchProgram stores a program's panic in err. It must be deferred.
func CatchProgram(err *error) {
	switch cause := recover().(type) {
	case nil:
	case programPanic:
		*err = cause.error
	default:
		panic(cause)
	}
}

// guard is deferred around each call into the program. t is nil if it is about no tower.
func (p *Program) guard(call string, t *lab.Tower) {
	cause := recover()
	if cause == nil {
		return
	}
	if t != nil {
		call += fmt.Sprintf(", on the tower with ID %d, State %v and View %v", t.ID, t.State, t.View)
	}
	panic(programPanic{fmt.Errorf("the program %q panicked in %s: %v%s", p.name, call, cause, programFrames())})
}

// programFrames lists the calls between the panic that guard is handling and this package.
func programFrames() string {
	callers := make([]uintptr, 32)
	frames := runtime.CallersFrames(callers[:runtime.Callers(3, callers)])
	var text strings.Builder
	for frame, more := frames.Next(); more && !strings.Contains(frame.Function, "/internal/lab/scenario."); frame, more = frames.Next() {
		if !strings.HasPrefix(frame.Function, "runtime.") {
			fmt.Fprintf(&text, "\n\tat %s (%s:%d)", frame.Function, frame.File, frame.Line)
		}
	}
	return text.String()
}

// newProgram makes the program of that name, and returns its Conflict too.
func newProgram(name string, setup lab.Setup) (_ *Program, conflict string, err error) {
	p := &Program{name: name}
	defer CatchProgram(&err)
	defer p.guard("its setup", nil)
	p.inner, err = lab.New(name, setup)
	if err != nil {
		return nil, "", err
	}
	p.fields = p.inner.Fields()
	return p, p.inner.Conflict(), nil
}

// Fields names the variables of a state that are in use.
func (p *Program) Fields() []string { return p.fields }

// Arbitrary returns any state that the tower could be thrown into.
func (p *Program) Arbitrary(t *lab.Tower) lab.State {
	defer p.guard("Arbitrary", t)
	return p.inner.Arbitrary(t)
}

// Enabled reports whether the tower has a step to take.
func (p *Program) Enabled(t *lab.Tower) bool {
	defer p.guard("Enabled", t)
	return p.inner.Enabled(t)
}

// Step returns the next state of a tower that is enabled.
func (p *Program) Step(t *lab.Tower) lab.State {
	defer p.guard("Step", t)
	return p.inner.Step(t)
}

// Hop is for a scenario with a hop rate, whose program is known to hop.
func (p *Program) Hop(t *lab.Tower) lab.State {
	defer p.guard("Hop", t)
	return p.inner.(lab.Hopper).Hop(t)
}

// Legitimate is true of all states, unless the program says otherwise.
func (p *Program) Legitimate(all []lab.State) bool {
	defer p.guard("Legitimate", nil)
	specified, ok := p.inner.(lab.Specified)
	return !ok || specified.Legitimate(all)
}

// HasGoal reports whether the program has a Legitimate of its own.
func (p *Program) HasGoal() bool {
	_, ok := p.inner.(lab.Specified)
	return ok
}

// KeepsMoving reports whether towers may be enabled in a legitimate state.
func (p *Program) KeepsMoving() bool {
	_, ok := p.inner.(lab.Perpetual)
	return ok
}

// ConflictError says that the program's Conflict could not be evaluated on two towers.
func (s *Scenario) ConflictError(a, b, cause string) error {
	return fmt.Errorf("the Conflict of the program %q, `%s`, failed on %s and %s: %s (its Fields are %q)",
		s.ProgramName, s.Rules.Rules[0].When, a, b, cause, s.Program.Fields())
}
