package cli

import (
	"context"
	"strings"
	"testing"
)

func TestASizeWithACommaIsRefusedInEveryFlag(t *testing.T) {
	const size = "1,5MB"
	_, rate := (&tokenAddCommand{Name: "radio", Processes: []string{"t"}, Rate: new(size)}).terms()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	backup := (&backupCommand{Dir: t.TempDir(), Rate: size}).Run(ended)
	_, disk := (&nodeCommand{Listen: "127.0.0.1:0", Disk: size, DiskLimit: "0"}).config()
	_, limit := (&nodeCommand{Listen: "127.0.0.1:0", Disk: "0", DiskLimit: size}).config()
	for i, err := range []error{rate, backup, disk, limit} {
		if err == nil || !strings.Contains(err.Error(), "comma") {
			t.Errorf("flag %d gives %v", i, err)
		}
	}
}
