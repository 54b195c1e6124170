//go:build experiment

// Command leaderless compares three ways to save batches on 2 of 3 nodes, on
// the product's own log and over the same sockets:
//
//	raft        the product's replica
//	leaderless  each node copies its own batches to the others, with no order between nodes
//	sequenced   leaderless, with a Raft log of positions that gives one order
//
// Each node is a process on two cores that makes its own share of the load. The
// delay runs from when a batch was due until a node may detect on it. The
// leaderless side has no resending, catch-up or recovery, which favours it.
//
//	go run -tags experiment ./experiments/leaderless -design raft -profile steady -cores 16
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

var (
	design    = flag.String("design", "raft", "raft, leaderless or sequenced")
	profile   = flag.String("profile", "steady", "steady, uneven, kill or freeze")
	megabytes = flag.Float64("mb", 15, "load in MB/s, over all nodes")
	duration  = flag.Duration("duration", 10*time.Second, "measured time")
	firstCore = flag.Int("cores", 0, "the first of six cores to use")

	nodeID = flag.Uint64("node", 0, "internal: run as this node")
	addrs  = flag.String("addrs", "", "internal")
	dir    = flag.String("dir", "", "internal")
	start  = flag.Int64("start", 0, "internal")
)

const (
	nodes  = 3
	warmUp = 2 * time.Second
)

// result is what one node measured.
type result struct {
	Delays *hdrhistogram.Snapshot
	// Missing counts its own batches that never arrived.
	Missing int
	CPU     time.Duration
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	if flag.Parse(); *nodeID != 0 {
		check(json.NewEncoder(os.Stdout).Encode(runNode()))
		return
	}
	root, err := os.MkdirTemp("", "leaderless")
	check(err)
	defer os.RemoveAll(root)
	begin := time.Now().Add(time.Second + warmUp)
	children, outputs := launch(root, begin)
	if signal, ok := map[string]syscall.Signal{"kill": syscall.SIGKILL, "freeze": syscall.SIGSTOP}[*profile]; ok {
		time.Sleep(time.Until(begin.Add(*duration / 2)))
		victim := children[0] // it leads, where there is a leader
		check(victim.Process.Signal(signal))
		defer victim.Wait()
		defer victim.Process.Kill()
		children, outputs = children[1:], outputs[1:]
	}
	delays, missing, busiest := newHistogram(), 0, time.Duration(0)
	for i, child := range children {
		var r result
		check(outputs[i].Decode(&r))
		check(child.Wait())
		delays.Merge(hdrhistogram.Import(r.Delays))
		missing, busiest = missing+r.Missing, max(busiest, r.CPU)
	}
	fmt.Printf("%-10s %-6s %3.0f MB/s  p50 %5.1f  p99 %5.1f  max %6.1f ms  busiest node %.2f cores  missing %d\n",
		*design, *profile, *megabytes, float64(delays.ValueAtQuantile(50))/1e3, float64(delays.ValueAtQuantile(99))/1e3,
		float64(delays.Max())/1e3, busiest.Seconds()/(warmUp+*duration).Seconds(), missing)
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, 60e6, 3) }

func launch(root string, begin time.Time) (children []*exec.Cmd, outputs []*json.Decoder) {
	var names []string
	var sockets []*os.File
	for range nodes {
		l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		check(err)
		socket, err := l.File()
		check(err)
		check(l.Close())
		names, sockets = append(names, l.Addr().String()), append(sockets, socket)
	}
	self, err := os.Executable()
	check(err)
	for i, socket := range sockets {
		core := *firstCore + 2*i
		child := exec.Command("taskset", append([]string{"-c", fmt.Sprint(core, "-", core+1), self,
			"-node", fmt.Sprint(i + 1), "-addrs", strings.Join(names, ","),
			"-dir", fmt.Sprint(root, "/", i+1), "-start", fmt.Sprint(begin.UnixNano())}, os.Args[1:]...)...)
		child.ExtraFiles, child.Stderr = []*os.File{socket}, os.Stderr
		out, err := child.StdoutPipe()
		check(err)
		check(child.Start())
		check(socket.Close())
		children, outputs = append(children, child), append(outputs, json.NewDecoder(out))
	}
	return children, outputs
}
