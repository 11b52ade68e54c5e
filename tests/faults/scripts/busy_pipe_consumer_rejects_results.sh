#!/bin/bash
# The analysis writes its result under {data}, and leaves a pipe consumer computing for 30 s that writes only outside
# {data}, as `tar c ... | xz > ~/archive &` does. The run exits with 74 and loses its output. CONTROL=1 computes for 1 s.
# Exit status: 0 if Pinch is correct, 1 if the bug shows, 2 if the setup fails.
set -u
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'touch end; wait; pinch cluster down "$work_directory/cluster" >/dev/null 2>&1; cd /; rm -rf "$work_directory"' EXIT
export PINCH_CONFIG=$PWD/cluster/client.toml PINCH_CACHE_DIR=$PWD/cache XDG_STATE_HOME=$PWD/state
is_control=${CONTROL:-0}; dataset=study-$$
mkdir cache source
pinch cluster up cluster --storage-nodes 2 --embedded-metadata >/dev/null 2>&1 || exit 2
echo 7 > source/value; pinch publish source $dataset >/dev/null 2>&1 || exit 2
cat > consumer.py <<'END'
import sys, time
text, deadline = sys.stdin.read(), time.monotonic() + float(sys.argv[1])
while time.monotonic() < deadline: sum(range(100000)); time.sleep(0.01)
print(text)
END
[ $is_control = 1 ] && seconds=1 || seconds=30
pinch run $dataset --output-directory output --background-timeout inf -- bash -c \
    "cp {data}/value {data}/result; cat {data}/value | python consumer.py $seconds > archive &"
status=$?
echo "status $status, result $(cat output/result 2>/dev/null || echo absent), expected 0 and 7"
[ $status = 0 ] && [ -s archive ] && [ "$(cat output/result)" = 7 ]
