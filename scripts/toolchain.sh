# For scripts that compile for other systems. `install_rust TARGET...` puts version $RUST into $rust, within $cache.

from_conda_forge() {
  command -v micromamba >/dev/null || return
  rm -rf "$1"
  micromamba create -y -q -r "$cache/mamba" -p "$1" --override-channels -c conda-forge "${@:2}"
}

install_rust() {
  local targets=("${@/#/rust-std-}") in_cache=(env RUSTUP_HOME="$cache/rustup" RUSTUP_MAX_RETRIES=0 rustup)
  if "${in_cache[@]}" toolchain install "$RUST" --no-self-update --profile minimal -c clippy "${@/#/--target=}" 2>"$cache/rustup.log"; then
    ln -sfn "$("${in_cache[@]}" run "$RUST" rustc --print sysroot)" "$rust"
  elif ! from_conda_forge "$rust" "rust=$RUST" "${targets[@]/%/=$RUST}"; then
    cat "$cache/rustup.log"
    echo "Rust $RUST for $* could be had neither with rustup nor with micromamba. Install one of them."
    exit 1
  fi
}
