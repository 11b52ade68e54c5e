# Checksums of every EEG file, as for a data deposit (find, sort, xargs, sha256sum).
set -euo pipefail
cd "$1/bids"
checksums=$(find . -path '*/eeg/*' -type f | LC_ALL=C sort | xargs sha256sum)
echo "digest $(sha256sum <<<"$checksums" | cut -c 1-16)"
