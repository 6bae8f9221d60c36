# shellcheck shell=bash
# Builds the static program. Sourced by scripts/release and scripts/train, since a profile fits only a build that is made
# with the same settings.

target=$(rustc --print host-tuple)
# shellcheck disable=SC2034 # The scripts that source this use it.
static_program=${CARGO_TARGET_DIR:-target}/$target/release/bucketsync

# build_static [COMPILER FLAGS]
build_static() {
  # With a target named, the flags do not reach build scripts and macros, which cannot be static.
  RUSTFLAGS="-C target-feature=+crt-static $*" \
    cargo build --release --locked --package bucketsync --target "$target" --config 'profile.release.strip="debuginfo"'
}
