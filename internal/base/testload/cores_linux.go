package testload

import "golang.org/x/sys/unix"

// cores numbers those that the process may run on, in order.
func cores() (allowed []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return []int{0}
	}
	for core := 0; len(allowed) < set.Count(); core++ {
		if set.IsSet(core) {
			allowed = append(allowed, core)
		}
	}
	return allowed
}
