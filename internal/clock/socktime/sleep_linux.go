package socktime

// clockBoottime is clockMonotonic, but counts the time for which the machine is suspended.
const clockBoottime = 7

// SleepMark returns a number that grows by at least about the time slept, whenever the machine has been suspended.
func SleepMark() int64 {
	boot, _ := clockGettime(clockBoottime)
	awake, _ := clockGettime(clockMonotonic)
	return max(boot-awake, 0)
}
