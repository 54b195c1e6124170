//go:build !linux

package bench

import "errors"

func pinSelf([]int) error { return errors.ErrUnsupported }
