# Draws new seeds every night. A failure prints its seed, with which docs/simulation.md and docs/testing.md say how to repeat it.
name: seeds

on:
  schedule:
    - cron: "17 2 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  simulation:
    runs-on: ubuntu-24.04
    timeout-minutes: 240
    strategy:
      fail-fast: false
      matrix:
        mix: ["", --disasters, --ingest]
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - uses: ./.github/actions/tools
      - run: cargo run --release --locked -p bucketsync-simulation -- ${{ matrix.mix }} --first "$(date +%s)" --count 2000

  queries:
    runs-on: ubuntu-24.04
    timeout-minutes: 240
    steps:
      - uses: actions/checkout@v4
        with:
          persist-credentials: false
      - uses: ./.github/actions/tools
      - run: |
          source scripts/packages.sh
          want_basics
          install_wanted
          for version in 8.0 8.4 9; do install_mysql "$version"; done
          install_mongodb
          MEANING_SEEDS=new cargo test --workspace --locked --test meaning -- --include-ignored --nocapture a_query_gives
