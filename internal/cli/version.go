package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

func init() { register("version", "Print the version.", &versionCommand{}) }

type versionCommand struct {
	JSON bool `help:"Print JSON."`
}

func (c *versionCommand) Run() error {
	version, platform := "unknown", runtime.GOOS+"/"+runtime.GOARCH
	if build, ok := debug.ReadBuildInfo(); ok {
		version = cmp.Or(build.Main.Version, version)
	}
	if c.JSON {
		return printJSON(map[string]string{"version": version, "go": runtime.Version(), "platform": platform})
	}
	fmt.Println("skewmon", version, runtime.Version(), platform)
	return nil
}
