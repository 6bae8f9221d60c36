# A static program, and its image

There was a Dockerfile whose image had never been run, and two releases that both called themselves 0.1.0.

| To link statically | Outcome |
| --- | --- |
| musl | Not tried: its Rust target could not be had. It would also be a second libc to measure, and every figure is of glibc. |
| glibc, with `crt-static` | Chosen. It linked at the first try: 57 MB with symbols for backtraces, and 21 MB compressed. |

Static glibc is known for failing to look up names, because it loads a module for each source in `nsswitch.conf`. Since 2.34
`files` and `dns` are built in, so the script refuses an older one. That is enough for the image, whose `nsswitch.conf` is ours. A
bare machine's may name `resolve` or `mdns4_minimal`, and the program would load that machine's module, built for another glibc. So a
static build calls `__nss_configure_lookup` first. The price is that it knows no name that only such a module does.

The image is one layer, a config and a manifest, which `tar`, `jq` and `sha256sum` can write with no root. Writing the config
ourselves also keeps the health check, which is Docker's extension and not part of the OCI format.

`scripts/try-image` gives the container a network of its own, where Postgres has a short name that only a DNS server and a search
domain resolve. That is how Compose and Kubernetes name things, and `/etc/hosts` would have proved nothing.

The commit is looked up by a build script of the top crate only, since that crate is compiled again after every commit. It watches only
files that exist: Cargo takes a missing one, such as a packed branch's, for a changed one. It does not mark a changed tree, which it
could not notice reliably. `scripts/release` refuses such a tree.
