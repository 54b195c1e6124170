package sdk_test

import (
	"context"
	"log"

	"github.com/skewmon/skewmon/sdk"
)

// A leader hands over to its successor. The stamp lets the monitor see that one
// stopped before the other began, however close their clocks put the two.
func Example() {
	client, err := sdk.Dial([]string{"127.0.0.1:7411", "127.0.0.1:7412", "127.0.0.1:7413"})
	check(err)
	defer client.Close()
	old, err := client.Process("db-1")
	check(err)
	next, err := client.Process("db-2")
	check(err)

	check(old.Set(sdk.String("role", "leader")))
	check(old.Set(sdk.String("role", "follower")))
	message, err := old.Stamp().MarshalBinary()
	check(err)

	var stamp sdk.Stamp
	check(stamp.UnmarshalBinary(message))
	next.Receive(stamp)
	check(next.Set(sdk.String("role", "leader")))
	check(next.Flush(context.Background()))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
