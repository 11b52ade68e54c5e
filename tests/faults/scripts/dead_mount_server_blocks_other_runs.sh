#!/bin/bash
# The mount server of a run is killed while its analysis computes. Another run of the version does not start.
# CONTROL=1 kills nothing.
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
pinch run $dataset -- sh -c 'touch started; while [ ! -e end ]; do sleep 0.1; done' 2>/dev/null & launcher_pid=$!
wait_until '[ -e started ]'
read -r _ server_pid _ < /proc/$launcher_pid/task/$launcher_pid/children
wait_until 'ls -l /proc/$server_pid/fd | grep -q /dev/fuse'  # The analysis can start before the server has it.
[ $is_control = 1 ] || kill -KILL $server_pid
timeout -s KILL 20 pinch run $dataset -- cat {data}/value
status=$?; echo "second run: status $status, expected 0"
[ $status = 0 ]
