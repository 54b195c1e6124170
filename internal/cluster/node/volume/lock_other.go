//go:build !unix

package volume

// Lock does nothing on this system, which cannot lock a folder.
func Lock(string) (unlock func(), err error) { return func() {}, nil }
