package cli

import (
	"fmt"
	"runtime"

	"github.com/skewmon/skewmon/internal/base/build"
)

func init() { register("version", "Print the version.", &versionCommand{}) }

type versionCommand struct {
	JSON bool `help:"Print JSON."`
}

func (c *versionCommand) Run() error {
	version, platform := build.Version(), runtime.GOOS+"/"+runtime.GOARCH
	if c.JSON {
		return printJSON(map[string]string{"version": version, "go": runtime.Version(), "platform": platform})
	}
	fmt.Println("skewmon", version, runtime.Version(), platform)
	return nil
}
