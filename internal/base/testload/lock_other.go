//go:build !unix

package testload

import "os"

func lock(*os.File) error { return nil }
