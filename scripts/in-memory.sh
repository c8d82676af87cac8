# shellcheck shell=bash
# Sourced by suites that test no disk, to keep their libraries in memory if there is room and programs can run from there.
# Beside builds a sync can take seconds, and a librarian then rightly says that its register does not respond.
if [ -z "${TMPDIR:-}" ] && [ -w /dev/shm ] && ! grep -qs ' /dev/shm .*noexec' /proc/mounts &&
  [ "$(df -Pk /dev/shm | awk 'NR == 2 { print $4 }')" -gt $((4 << 20)) ]; then
  export TMPDIR=/dev/shm
fi
