//go:build !linux && !darwin

package vfs

import "errors"

// Space implements FS.
func (OS) Space(string) (free, total int64, err error) { return 0, 0, errors.ErrUnsupported }
