package verdict

import (
	"fmt"
	"strings"
)

// Lost time is a gap for which no rule or process can be named, since what is lost is the names. It may concern
// any of them. Each such gap is a predicate of its own, so none can be out of order with another.

// Anything stands for the rule and the processes of lost time.
const Anything = "*"

const lostPrefix = Anything + "/via/lost-"

// LostRule is the rule name of a shard's lost time, given a number that it has not used.
func LostRule(shard int, number uint64) string {
	return fmt.Sprintf("%s%d-%d", lostPrefix, shard, number)
}

// IsLost reports whether a predicate is that of lost time.
func IsLost(rule string, processes []string) bool {
	return len(processes) == 1 && processes[0] == Anything && strings.HasPrefix(rule, lostPrefix)
}
