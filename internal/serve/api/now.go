package api

import (
	"fmt"
	"strings"
	"time"
)

// Now is the cursor that skips all verdicts decided so far.
const Now = "now"

// NowLess is Now for a reader that first asked a while ago. It does not skip what has been decided since.
func NowLess(waited time.Duration) string { return fmt.Sprintf("%s-%dms", Now, waited.Milliseconds()) }

// CutWait turns a cursor from NowLess into Now and the wait. It returns any other as it is.
func CutWait(cursor string) (string, time.Duration) {
	rest, found := strings.CutPrefix(cursor, Now+"-")
	if waited, err := time.ParseDuration(rest); found && err == nil {
		return Now, waited
	}
	return cursor, 0
}
