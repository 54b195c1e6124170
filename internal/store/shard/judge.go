//go:build !nextjudge

package shard

import "github.com/skewmon/skewmon/internal/judge/detect"

var builtJudge = Judge{Version: detect.Version}
