# Testing a Helm chart with no container runtime

## The problem

A StatefulSet with default settings could not start us. It starts pod 1 only when pod 0 is ready, and no voter is ready
until the others run. DNS also hides a pod that is not ready. Both are settings (`podManagementPolicy: Parallel`, and
`publishNotReadyAddresses`), but a chart that merely renders proves neither.

The machine could not run a container: crun 1.8.1 refuses its mixed cgroup hierarchy.

## Options

| Option | What it would show |
| --- | --- |
| `helm lint` and `helm template` | That the YAML parses. |
| A dry run against an API server | That the fields exist, and nothing about order or timing. |
| A script that restarts processes as we think Kubernetes does | Our own beliefs. |
| The real controllers, with a small kubelet of our own that runs each pod's spec as a process | Chosen. Kubernetes decides what stops when, and which endpoints exist. |

The stand-ins are harsher than the real things. DNS is 15 s late, kube-proxy 4 s, and a new pod always gets the address
that another has just left.

## What it found

Two runs used a build in which a node found its name by calling each name in `--peers`. Neither got through its first
rolling restart. In one, a voter that had been given another voter's old address exited with a backtrace, whose message
we failed to keep. In the other, the voters ended up waiting for each other to start the cluster.

With `--advertise`, which the chart gives every pod, the whole runbook passed in seven minutes: three rollouts, five
voters and back, an eviction and a replaced volume. The 300 tablets made 13,751 connections, and were referred 2,750
times. None waited for a retry. A voter took about 30 s to replace, of which 10 s is its notice and 15 s is DNS.

## The image

The first Dockerfile was Debian slim with curl, for the health check. It is now `FROM scratch`, with the program, the
libraries that `ldd` lists, and the certificate authorities. `bucketsync ready` replaces curl, and `bucketsync reload`
replaces `kill -HUP`. We did not try a static musl build, which would have been a second target to test and measure.

Only the last stage could be built, since it runs no command. Listing its layer showed that `/data` belonged to root:
`COPY --chown` leaves alone a folder that an earlier `COPY` has made. No node could have written there. Running the image
may well show more of the kind.
