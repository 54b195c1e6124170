# Sourced with node, count, shards and port set, and the benchmark's flags as arguments.
# Starts a cluster with the benchmark's rules, and stops it on exit.
dir=$(mktemp -d)
pids=() others=()
trap 'kill "${pids[@]}" "${others[@]}" 2>/dev/null; wait; rm -rf "$dir"' EXIT
peers=$(seq -s, -f '127.0.0.1:%g' "$port" $((port + count - 1)))
"$node" bench --seed 1 "$@" --write-rules "$dir" >/dev/null
for i in $(seq 0 $((count - 1))); do
	GOMAXPROCS=2 "$node" node --listen "127.0.0.1:$((port + i))" --peers "$peers" --data "$dir/$i" \
		--rules "${RULES:-$dir/rules.yaml}" --shards "$shards" --rebalance 0 --disk 1GiB 2>"$dir/$i.log" &
	pids+=($!)
done
for address in ${peers//,/ }; do
	until curl -sf "http://$address/readyz" >/dev/null; do sleep 0.2; done
done

# cpu prints the milliseconds that each of some processes has used.
cpu() {
	awk '{printf "%d ", ($14 + $15) * 10} END {print ""}' $(printf '/proc/%s/stat ' "$@")
}

# less prints the differences between two lines of numbers, and their sum.
less() {
	printf '%s\n%s\n' "$1" "$2" | awk 'NR == 1 {split($0, a)} NR == 2 {for (i = 1; i <= NF; i++) {printf "%d ", a[i] - $i; all += a[i] - $i} print "= " all}'
}
