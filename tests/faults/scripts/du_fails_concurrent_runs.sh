#!/bin/bash
# Two runs of a version overlap, and each uses only its own {data}. After the first has ended, the user runs `du` over
# the mount root, as in `du /tmp`. The second exits with 69 and loses its output. CONTROL=1 omits `du`.
# Exit status: 0 if Pinch is correct, 1 if the bug shows, 2 if the setup fails.
set -u
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'touch end; wait; pinch cluster down "$work_directory/cluster" >/dev/null 2>&1; cd /; rm -rf "$work_directory"' EXIT
export PINCH_CONFIG=$PWD/cluster/client.toml PINCH_CACHE_DIR=$PWD/cache XDG_STATE_HOME=$PWD/state PINCH_MOUNT_ROOT=$PWD/root
is_control=${CONTROL:-0}; dataset=study-$$
wait_until() { for _ in $(seq 1200); do eval "$1" && return; sleep 0.05; done; exit 2; }
mkdir cache source
pinch cluster up cluster --storage-nodes 2 --embedded-metadata >/dev/null 2>&1 || exit 2
echo 7 > source/value; pinch publish source $dataset >/dev/null 2>&1 || exit 2
pinch run $dataset --output-directory first -- sh -c \
    'echo $PINCH_DATA > path; while [ ! -e started ] && [ ! -e end ]; do sleep 0.1; done; echo 1 > $PINCH_DATA/result' & first_pid=$!
wait_until '[ -s path ]'
pinch run $dataset --output-directory second -- sh -c \
    'touch started; while [ ! -e end ]; do sleep 0.1; done; cp $PINCH_DATA/value $PINCH_DATA/result' & second_pid=$!
wait $first_pid || exit 2
[ $is_control = 1 ] || du -s "$PINCH_MOUNT_ROOT"
touch end; wait $second_pid
status=$?; echo "second run: status $status, result $(cat second/result 2>/dev/null || echo absent), expected 0 and 7"
[ $status = 0 ] && [ "$(cat second/result)" = 7 ]
