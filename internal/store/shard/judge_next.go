//go:build nextjudge

package shard

// Tests upgrade real processes to a build with this tag.
var builtJudge = NextJudge
