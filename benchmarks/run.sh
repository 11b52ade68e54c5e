#!/bin/sh
# Installs what the benchmark needs on Debian or Ubuntu, then runs it. Arguments go to benchmarks.run.
set -eu
cd "$(dirname "$0")/.."
tools="$PWD/build/benchmark/tools"
PATH="$tools/rclone/bin:$PATH:/usr/sbin"

packages=""
require() { command -v "$1" >/dev/null || packages="$packages $2"; }
require gcc "gcc libc6-dev"
require ip iproute2
require nginx nginx-light
require fusermount3 fuse3
require etcd etcd-server
python3 -c "import ensurepip" 2>/dev/null || packages="$packages python3-venv"
# Debian 12 packages rclone 1.60, which has no parallel read streams, so conda-forge's build is preferred.
if ! command -v rclone >/dev/null && command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$tools/rclone" --channel conda-forge "rclone>=1.68"
fi
require rclone rclone
if [ -n "$packages" ]; then
    apt-get update -qq
    # shellcheck disable=SC2086
    DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends $packages
fi

[ -x "$tools/venv/bin/pip" ] || python3 -m venv "$tools/venv"
"$tools/venv/bin/pip" install --quiet --editable ".[benchmark]"
exec "$tools/venv/bin/python" -m benchmarks.run "$@"
