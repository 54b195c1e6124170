package jsonl

import (
	"strings"
	"testing"
)

func TestListsAreReadAndWrittenBack(t *testing.T) {
	for list, want := range map[string]string{
		`[]`: `[]`, `[ 3,-1, 3 ,9223372036854775807]`: `[3,-1,3,9223372036854775807]`, `["b","","é\n"]`: `["b","","é\n"]`, `[1,2.5,3]`: `[1.0,2.5,3.0]`,
		`[1,"a"]`: "only text", `["a",1]`: "only text", `[true]`: "only text", `[null]`: "only text", `[[1]]`: "only text", `[{"double":"NaN"}]`: "finite",
		`[9007199254740993,0.5]`: "too large for a double", `[0.5,9223372036854775807]`: "too large for a double", `[1,]`: "column", `[1 2]`: "column",
		"[" + strings.Repeat("1,", 200_000) + "1]": "the limit", "[" + strings.Repeat("1,", 70_000) + `1],"l":[` + strings.Repeat("1,", 70_000) + "1]": "the limit",
	} {
		s, err := ParseState([]byte(`{"k":` + list + `}`))
		if err != nil && !strings.Contains(err.Error(), want) || err == nil && string(AppendState(nil, s)) != `{"k":`+want+`}` {
			t.Errorf("%.40s: got %.40s, %v; want %s", list, AppendState(nil, s), err, want)
		}
	}
}
