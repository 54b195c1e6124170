#!/usr/bin/env bash
# Plants each bug in a copy of the source, and requires `skewmon verify` to catch it.
# A patch's header names the faults that expose it and the promise that it breaks.
#
# Usage: internal/testbed/verify/planted/run.sh [NAME...]
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
root=$(cd "$here/../../../.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

[ $# -gt 0 ] || mapfile -t all < <(basename -s .patch "$here"/*.patch)
status=0
for name in "${all[@]}" "$@"; do
  patch=$here/$name.patch copy=$work/$name
  faults=$(sed -n 's/^Faults: //p' "$patch")
  promise=$(sed -n 's/^Breaks: //p' "$patch")

  mkdir "$copy"
  cp -R "$root"/{go.mod,go.sum,cmd,internal,sdk,lab} "$copy"
  patch --silent --fuzz=0 --directory "$copy" -p1 <"$patch"
  (cd "$copy" && go build -trimpath -o skewmon ./cmd/skewmon)

  "$copy/skewmon" verify --seed 1 --duration 30s --faults "$faults" --dir "$copy/run" \
    --node-arg=--shards=1 --history-mb 0 >"$copy/output" 2>&1 || true
  if evidence=$(grep -m1 "^$promise: " "$copy/output"); then
    echo "caught $name as ${evidence:0:220}"
  else
    echo "MISSED $name:"
    tail -n 20 "$copy/output" | cut -c1-300
    status=1
  fi
done
exit $status
