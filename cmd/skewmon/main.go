// Command skewmon runs monitor nodes and the tools around them.
package main

import (
	"os"

	"github.com/skewmon/skewmon/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:])) }
