//go:build !unix

package turn

import "os"

func lock(*os.File) error { return nil }
