# shellcheck shell=bash
# Sourced at the top of the tree, once npm is installed. Debian 12's Node.js is 18, which is too old for web/,
# so this puts a newer one in target/ and on the PATH, and leaves the system's alone.
if ! node -e 'const [a, b] = process.versions.node.split(".").map(Number); process.exit(a > 20 || (a == 20 && b >= 19) ? 0 : 1)'; then
  node_package=node-linux-$(node -p process.arch)
  node_folder=$PWD/target/node/node_modules/$node_package/bin
  [ -x "$node_folder/node" ] ||
    npm install --prefix target/node --ignore-scripts --no-audit --no-fund "$node_package@20.20.2" >&2
  export PATH=$node_folder:$PATH
fi
