#!/bin/bash
# A run has finished, and its summary line waits for a pager (`2>&1 | less`). Another run of the version does not start.
# CONTROL=1 lets the pager read everything.
# Exit status: 0 if Pinch is correct, 1 if the bug shows, 2 if the setup fails.
set -u
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'touch end; wait; pinch cluster down "$work_directory/cluster" >/dev/null 2>&1; cd /; rm -rf "$work_directory"' EXIT
export PINCH_CONFIG=$PWD/cluster/client.toml PINCH_CACHE_DIR=$PWD/cache XDG_STATE_HOME=$PWD/state
is_control=${CONTROL:-0}; dataset=study-$$
wait_until() { for _ in $(seq 1200); do eval "$1" && return; sleep 0.05; done; exit 2; }
mkdir cache source
pinch cluster up cluster --storage-nodes 2 --embedded-metadata >/dev/null 2>&1 || exit 2
echo 7 > source/value; pinch publish source $dataset >/dev/null 2>&1 || exit 2
cat > analysis.py <<'END'
import fcntl, os
os.write(1, b"x" * fcntl.fcntl(1, fcntl.F_GETPIPE_SZ))
with open("analysis.pid", "w") as file: file.write(str(os.getpid()))
END
pinch run $dataset -- python analysis.py 2>&1 | { [ $is_control = 1 ] || until [ -e end ]; do sleep 0.05; done; cat >/dev/null; } &
wait_until '[ -s analysis.pid ] && [ ! -e /proc/$(cat analysis.pid) ]'
timeout -s KILL 100 pinch run $dataset -- cat {data}/value
status=$?; echo "second run: status $status, expected 0"
[ $status = 0 ]
