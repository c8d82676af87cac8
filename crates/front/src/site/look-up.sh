#!/bin/sh
# Looks up the names in `fronts`, and writes upstreams.conf for nginx's `http` block. Run it again on the page's host, and
# reload nginx, when a front's address changes.
#
# nginx could look them up itself, but would then refuse to start while any one was unknown. Here such a front keeps the
# addresses that it had, or is left out.
set -eu
cd "$(dirname "$0")"

servers() {
  getent ahosts "$2" | while read -r address kind _; do
    case $address in *:*) address="[$address]" ;; esac
    [ "$kind" != STREAM ] || echo "    server $address:$3 max_conns=1024 max_fails=0; # $1"
  done | grep . && return
  echo "$2 is not known, so its front keeps the addresses that it had here, if any." >&2
  grep -s "# $1\$" upstreams.conf || echo "    server 127.0.0.1:1 down;"
}

cat >upstreams.new <<'END'
# For nginx's `http` block. look-up.sh wrote this.

# Whose calls count together: those to one front from one IPv4 address or IPv6 network, unless that is an office's.
map $binary_remote_addr $lanternfold_network {
    "~(?s)^(?<lanternfold_prefix>.{8}).{8}$" $lanternfold_prefix;
    default $binary_remote_addr;
}
map $lanternfold_office $lanternfold_caller {
    yes "";
    default $lanternfold_front$lanternfold_network;
}
limit_conn_zone $lanternfold_caller zone=lanternfold_callers:10m;
END

while read -r key host port; do
  cat <<END

upstream front-$key {
    zone lanternfold 1m;
    # A node that never finishes its replies holds no more than max_conns.
$(servers "$key" "$host" "$port")
    keepalive 64;
    keepalive_requests 1000000;
    keepalive_timeout 300s;
}
END
done <fronts >>upstreams.new
mv upstreams.new upstreams.conf
