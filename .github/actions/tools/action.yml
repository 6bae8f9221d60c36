name: tools
description: Installs Rust, and micromamba, with which the tests install each version of Postgres, MySQL and MongoDB that they need, and MinIO.

runs:
  using: composite
  steps:
    - shell: bash
      run: |
        rustup default 1.95
        "$CONDA/bin/conda" create --quiet --yes --prefix "$RUNNER_TEMP/micromamba" --override-channels --channel conda-forge micromamba
        sudo ln -s "$RUNNER_TEMP/micromamba/bin/micromamba" /usr/local/bin/micromamba
