//go:build !unix

package node

// LockFolder does nothing on this system, which cannot lock a folder.
func LockFolder(string) (unlock func(), err error) { return func() {}, nil }
