//go:build !linux && !darwin

package socktime

// SleepMark never grows here. The steady clock of Windows runs on while the machine is suspended.
func SleepMark() int64 { return 0 }
