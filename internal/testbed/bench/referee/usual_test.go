package referee

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/goccy/go-json"
)

const usualLine = `{"rule":"same-channel","processes":["t017","t018"],"status":"violated","certainty":"possible","likely":false,"overlap_ns":-1200,` +
	`"basis":"measured","from":"2026-09-21T14:13:20.999100000Z","epsilon":"10ms","cursor":"x.1","intervals":[` +
	`{"process":"t017","incarnation":1790000000000001,"seq":70,"start":"2026-09-21T14:13:20.999000000Z","end":"2026-09-21T14:13:21.000000007Z","state":{"band":"a","channel":7}},` +
	`{"process":"t018","incarnation":1,"seq":9,"start":"2026-09-21T14:13:20.999100000Z","end":null,"state":{"channel":0}}]}`

func TestAUsualLineIsReadAsADecoderReadsIt(t *testing.T) {
	random, read := rand.New(rand.NewPCG(1, 2)), 0
	for try := range 20_000 {
		text := usualLine
		if at := random.IntN(len(text)); try > 0 {
			text = text[:at] + []string{"", "0", "7", `"`, `\`, "-", ",", "}", "x", "."}[random.IntN(10)] + text[at+random.IntN(2):]
		}
		var got, want verdict
		if !readUsual(text, &got, new(parts)) {
			if try == 0 {
				t.Fatal("the usual line was left to the decoder")
			}
			continue
		}
		read++
		if err := json.Unmarshal([]byte(text), &want); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%s was read as %+v; the decoder gives %+v, %v", text, got, want, err)
		}
	}
	if read < 500 {
		t.Errorf("only %d lines were compared", read)
	}
}

func BenchmarkParse(b *testing.B) {
	for name, text := range map[string]string{"usual": usualLine, "decoder": " " + usualLine} {
		b.Run(name, func(b *testing.B) {
			l := new(line)
			for b.Loop() {
				*l = line{delivery: delivery{text: text}}
				l.parse()
			}
		})
	}
}
