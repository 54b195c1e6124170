package rules

import (
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/interpreter"
)

// What regular expressions cost, at their worst.
const (
	// maxLiteralCost bounds compiling the patterns that one condition spells out.
	maxLiteralCost = 5_000_000
	// These are paid to parse: for a byte, for a class such as \pL, and for each
	// letter of a range whose case is ignored.
	patternByteCost, unicodeClassCost, foldedRuneCost = 500, 200_000, 50
	// These are paid to compile: for an instruction, and for each range of its class.
	instructionCost, rangeCost = 400, 20
	// threadCost is paid to match, for each instruction at each byte of the text.
	threadCost = 8
)

// budget is what is left for regular expressions in one evaluation.
type budget struct{ left int }

// budgetName is how `matches` finds it. No condition can spell this name.
const budgetName = "#budget"

func (b *budget) spend(cost int) error {
	if cost > b.left {
		return errCostlyPattern
	}
	b.left -= cost
	return nil
}

// pattern is a compiled regular expression.
type pattern struct {
	*regexp.Regexp
	instructions int
}

// compilePattern pays for each stage before it starts, since a short pattern can
// take seconds to parse, and gigabytes to compile.
func compilePattern(source string, b *budget) (*pattern, error) {
	if err := b.spend(parseCost(source)); err != nil {
		return nil, err
	}
	tree, err := syntax.Parse(source, syntax.Perl)
	if err != nil {
		return nil, err
	}
	instructions, ranges := programSize(tree)
	if err := b.spend(sum(product(instructions, instructionCost), product(ranges, rangeCost))); err != nil {
		return nil, err
	}
	// The empty group matches anywhere. It keeps Go from analysing a pattern that starts
	// with ^ for a one-pass matcher, which takes time in the cube of its length.
	compiled, err := regexp.Compile("()" + source)
	return &pattern{compiled, instructions}, err
}

var ignoresCase = regexp.MustCompile(`\(\?[msU]*i`)

func parseCost(source string) int {
	cost := product(len(source), patternByteCost)
	cost = sum(cost, product(strings.Count(source, `\p`)+strings.Count(source, `\P`), unicodeClassCost))
	if cost > maxCost || !ignoresCase.MatchString(source) {
		return cost
	}
	const lastWithCase = 0x1e943
	for _, rest := range strings.Split(source, "-")[1:] {
		last, _ := utf8.DecodeRuneInString(rest)
		if strings.HasPrefix(rest, `\x{`) {
			last = lastWithCase
		} else if last == '\\' || rest == "" {
			last = 0o777
		}
		cost = sum(cost, int(min(last, lastWithCase))*foldedRuneCost)
	}
	return cost
}

// programSize counts a pattern's instructions, and the ranges of their classes,
// once its repeats are written out.
func programSize(re *syntax.Regexp) (instructions, ranges int) {
	switch instructions = 1; re.Op {
	case syntax.OpLiteral:
		return len(re.Rune), 0
	case syntax.OpCharClass:
		return 1, len(re.Rune) / 2
	}
	for _, sub := range re.Sub {
		n, r := programSize(sub)
		instructions, ranges = sum(instructions, n), sum(ranges, r)
	}
	if re.Op == syntax.OpRepeat {
		copies := max(re.Min, re.Max, 1)
		return product(instructions, copies), product(ranges, copies)
	}
	return instructions, ranges
}

// matchCall is CEL's `matches`, within a budget.
type matchCall struct {
	interpreter.InterpretableCall
	text, source interpreter.InterpretableV2
	// literal is the pattern, if the condition spells it out.
	literal *pattern
}

// newMatchCall compiles a literal pattern out of the budget for those.
func newMatchCall(call interpreter.InterpretableCall, literals *budget) (c *matchCall, err error) {
	c = &matchCall{InterpretableCall: call, text: call.Args()[0], source: call.Args()[1]}
	if constant, ok := c.source.(interpreter.InterpretableConst); ok {
		source, _ := constant.Value().(types.String)
		c.literal, err = compilePattern(string(source), literals)
	}
	return c, err
}

func (c *matchCall) Eval(variables interpreter.Activation) ref.Val {
	return interpreter.EvalActivation(variables, c.Exec)
}

func (c *matchCall) Exec(frame *interpreter.ExecutionFrame) ref.Val {
	var args [2]string
	for i, arg := range [2]ref.Val{c.text.Exec(frame), c.source.Exec(frame)} {
		text, ok := arg.(types.String)
		if !ok {
			return types.ValOrErr(arg, "no such overload: matches")
		}
		args[i] = string(text)
	}
	found, _ := frame.ResolveName(budgetName)
	b, _ := found.(*budget)
	matched, err := c.match(args[0], args[1], b)
	if err != nil {
		return types.WrapErr(err)
	}
	return types.Bool(matched)
}

func (c *matchCall) match(text, source string, b *budget) (matched bool, err error) {
	p := c.literal
	if p == nil {
		if p, err = compilePattern(source, b); err != nil {
			return false, err
		}
	}
	if err := b.spend(product(p.instructions, (len(text)+1)*threadCost)); err != nil {
		return false, err
	}
	return p.MatchString(text), nil
}
