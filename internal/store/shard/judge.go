package shard

import "github.com/skewmon/skewmon/internal/judge/detect"

// release is set to "next" by the linker, in the build to which tests upgrade real processes.
var release string

var builtJudge = map[string]Judge{"": {Version: detect.Version}, "next": NextJudge}[release]
