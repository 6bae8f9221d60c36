# shellcheck shell=bash
# Installs missing programs with apt or Homebrew. Sourced by the other scripts.

fail() {
  echo "error: $*" >&2
  exit 1
}

have() { command -v "$1" >/dev/null; }

apt_packages=()
brew_packages=()

# want APT_PACKAGE BREW_PACKAGE: adds a package to those that install_wanted installs.
want() {
  apt_packages+=("$1")
  brew_packages+=("$2")
}

# What building the workspace and starting a private Postgres need.
want_basics() {
  have cargo || fail "Rust is not installed: see https://rustup.rs"
  have cc || want build-essential gcc
  have make || want make make
  have pgrep || want procps proctools
  # The same places that testing/testkit looks in.
  [[ -n ${BUCKETSYNC_PG_BIN:-} ]] || have initdb ||
    compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null ||
    compgen -G '/opt/homebrew/opt/*/bin/initdb' >/dev/null ||
    compgen -G '/usr/local/opt/*/bin/initdb' >/dev/null ||
    want postgresql postgresql@17
}

install_wanted() {
  ((${#apt_packages[@]} > 0)) || return 0
  if have apt-get; then
    echo "Installing ${apt_packages[*]}"
    local as_root=(env DEBIAN_FRONTEND=noninteractive)
    ((EUID == 0)) || as_root=(sudo "${as_root[@]}")
    "${as_root[@]}" apt-get update -qq
    "${as_root[@]}" apt-get install -qq --yes --no-install-recommends "${apt_packages[@]}" >/dev/null
  elif have brew; then
    brew install "${brew_packages[@]}"
  else
    fail "install these with your package manager, and run this again: ${apt_packages[*]}"
  fi
}

# Where servers from conda-forge go.
export BUCKETSYNC_PG_VERSIONS=${BUCKETSYNC_PG_VERSIONS:-/var/tmp/bucketsync-postgres-$EUID}

# install_server FOLDER PROGRAM PACKAGE...
# Ends the script if the program is missing, and there is no micromamba to install it.
install_server() {
  local own=$BUCKETSYNC_PG_VERSIONS/$1
  [[ ! -x $own/bin/$2 ]] || return 0
  have micromamba || fail "$3 is not in $own; install it there, or install micromamba to have that done"
  micromamba create --quiet --yes --prefix "$own" --channel conda-forge "${@:3}" || fail "cannot install $3"
}

install_mysql() {
  install_server "mysql$1" mysqld "mysql-server=$1" "mysql-client=$1"
}

# The build of version 8 there is a debug build, so only the tests of its own features use it.
install_mongodb() {
  [[ -x ${MONGOBIN:-}/mongod ]] || install_server mongodb7.0 mongod mongodb=7.0
  install_server mongodb8.0 mongod mongodb=8.0
}
