package cli

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
)

// parseSize reads a flag's number of bytes. It refuses commas, which the library would drop, so that 1,5MB became 15 MB.
func parseSize(flag, text string) (uint64, error) {
	if strings.Contains(text, ",") {
		return 0, fmt.Errorf("%s is %q; write it with no comma, and with a point for a fraction, such as 1.5GB", flag, text)
	}
	size, err := humanize.ParseBytes(text)
	if err != nil {
		return 0, fmt.Errorf("%s is %q; give a size such as 500MB or 20GiB", flag, text)
	}
	return size, nil
}
