// Package command turns a program that registers lab programs of its own into a
// whole skewmon binary. The live engine needs that, as it starts the running
// binary again for each node and each process of towers.
package command

import (
	"os"

	"github.com/skewmon/skewmon/internal/cli"
)

// Main runs the skewmon command that os.Args names, and exits.
func Main() { os.Exit(cli.Main(os.Args[1:])) }
