#!/bin/sh
# Copy PROGRAM from the Debian or Ubuntu package PACKAGE to .tools/bin. Needs no root, and installs nothing.
# Usage: unpack-debian-program.sh PACKAGE PROGRAM
set -eu

package=$1
program=$2
output_directory=$(cd "$(dirname "$0")/.." && pwd)/.tools/bin

if ! command -v apt-get >/dev/null; then
    echo "error: $program is not installed, and there is no apt-get to download it with." >&2
    echo "Install $program with your package manager or from its project's releases, and put it on PATH." >&2
    exit 1
fi

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
trap 'exit 1' INT TERM
cd "$work_directory"
mkdir -p lists/partial cache

# Private package lists: the system's may be absent or stale, and only root can update them.
run_apt() {
    apt-get -qq -o Dir::State::Lists="$work_directory/lists" -o Dir::Cache="$work_directory/cache" \
        -o APT::Sandbox::User="$(id -un)" -o Acquire::Languages=none "$@"
}

# One unreachable source must not matter; the download fails if the package's own source was among them.
run_apt update >update.log 2>&1 || true
if ! run_apt download "$package"; then
    cat update.log >&2
    echo "error: cannot download the package $package. Install $program and put it on PATH." >&2
    exit 1
fi
dpkg -x ./*.deb unpacked
mkdir -p "$output_directory"
cp "unpacked/usr/bin/$program" "$output_directory/$program.partial"
mv "$output_directory/$program.partial" "$output_directory/$program"
