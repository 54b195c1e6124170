package cli

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/export"
)

// listingFlags are those of a command that prints an answer in JSON Lines.
type listingFlags struct {
	clusterFlags
	JSON bool `xor:"format" help:"Print JSON Lines."`
	CSV  bool `xor:"format" help:"Print CSV."`
}

// listed is one line of such an answer. Either method is told whether it writes for CSV, and not for people.
// Only the first field of a row may begin with a user's text.
type listed interface {
	header(exact bool) []string
	rows(exact bool) [][]string
}

// printListing asks a cluster, and prints its answer. It returns the number of lines.
func printListing[Line listed](ctx context.Context, f *listingFlags, path string, q url.Values) (lines int, _ error) {
	cluster, err := f.connect()
	if err != nil {
		return 0, err
	}
	out := bufio.NewWriter(os.Stdout)
	records := [][]string{(*new(Line)).header(f.CSV)}
	err = cluster.Lines(ctx, path, q, func(text []byte) error {
		if jsonl.IsNote(text) {
			printNote(text)
			return nil
		}
		lines++
		if f.JSON {
			_, _ = out.Write(text)
			return out.WriteByte('\n')
		}
		var line Line
		err := json.Unmarshal(text, &line)
		records = append(records, line.rows(f.CSV)...)
		return err
	})
	switch {
	case err != nil || f.JSON:
	case f.CSV:
		for _, record := range records {
			record[0] = export.AsText(record[0])
		}
		err = csv.NewWriter(out).WriteAll(records)
	default:
		table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
		for _, record := range records {
			for i := range record {
				record[i] = printable(record[i])
			}
			fmt.Fprintln(table, strings.Join(record, "\t"))
		}
		err = table.Flush()
	}
	return lines, errors.Join(f.advise(err), out.Flush())
}

// fields writes each value as text.
func fields(values ...any) (record []string) {
	for _, v := range values {
		record = append(record, fmt.Sprint(v))
	}
	return record
}
