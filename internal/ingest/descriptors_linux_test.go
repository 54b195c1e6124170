package ingest

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestTheTableOfOpenFilesIsGrownBeforeClientsCome(t *testing.T) {
	t.Parallel()
	const count = 1000 // Any system allows these.
	reserveDescriptors(count)
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	var size int
	_, rest, _ := strings.Cut(string(status), "FDSize:")
	if _, err := fmt.Sscan(rest, &size); err != nil || size < count {
		t.Errorf("it has room for %d: %v", size, err)
	}
}
