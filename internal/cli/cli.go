// Package cli is the command line: one file for each command, holding its flags
// and its output. The work is done in the packages that the commands call.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// exitError is the status of a command that could not do its job.
const exitError = 2

// exitStatus ends a command with that status and no message.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

var commands []kong.Option

// register adds a command: a pointer to a struct of flags with a method
// Run(context.Context) error. The context ends on Ctrl-C or SIGTERM. A command with
// nothing to clean up takes no context, and those signals then end it at once.
func register(name, help string, command any, tags ...string) {
	commands = append(commands, kong.DynamicCommand(name, help, "", command, tags...))
}

// Main runs the command that args name and returns the exit status.
func Main(args []string) int {
	stop := func() {}
	defer func() { stop() }()
	interruptible := func() (ctx context.Context, err error) {
		ctx, stop = signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		return ctx, nil
	}
	if len(args) == 0 {
		args = []string{"--help"}
	}
	parser := kong.Must(&struct{}{}, append(commands,
		kong.Name("skewmon"),
		kong.Description("Tells when a condition spanning many processes truly held at one moment."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindSingletonProvider(interruptible))...)
	command, err := parser.Parse(args)
	if err == nil {
		err = command.Run()
	}
	if status, ok := errors.AsType[exitStatus](err); ok {
		return int(status)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "skewmon:", err)
		return exitError
	}
	return 0
}
