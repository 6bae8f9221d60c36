//! Clusters of real nodes in one process: real threads, files and sockets.

mod backlog;
mod basics;
mod copies;
mod full_disk;
mod harness;
mod names;
mod network;
mod releases;
mod replicas;
mod restarts;
mod strangers;
mod voters;
