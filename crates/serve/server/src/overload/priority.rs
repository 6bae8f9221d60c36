//! Who gets the processors when they are short: first the log, then live updates, then downloads.
//!
//! A tablet cannot be served before its node has passed a read barrier, and nothing is new before ingest has run.
//! So serving that took their time would only delay itself, and on a leader, every other node too. The kernel
//! enforces the order, and gives serving all the time that is left.
//!
//! A serving thread that wakes takes an idle core at once, but waits for a busy one's time slice to end. Otherwise each
//! packet, read and finished step would switch threads, and empty the processor's caches. So a busy node batches by itself.

use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};

/// The names by which serving threads are told from the rest.
pub const RUNTIME_THREAD: &str = "tablets";
pub const DOWNLOAD_THREAD: &str = "catch-up";

/// How far below the process's own priority a thread runs, in steps of niceness. Each step is a fifth less time.
#[derive(Clone, Copy)]
pub enum Priority {
    /// Connections, and their live updates.
    Streams = 5,
    Downloads = 7,
    Snapshots = 10,
}

impl Priority {
    /// Applies to the calling thread. Only on Linux does a thread have a priority of its own.
    pub fn take(self) {
        let niceness = |thread: Option<Pid>| getpriority_process(thread).unwrap_or(0);
        if cfg!(target_os = "linux") {
            // A sandbox may forbid it, and then threads are equals.
            let _ = setpriority_process(None, niceness(Some(getpid())) + self as i32);
            stop_preempting();
        }
    }
}

/// A policy that the operator has chosen stays.
#[allow(unsafe_code, reason = "none of our libraries wraps sched_setscheduler")]
fn stop_preempting() {
    // By number, since musl's wrappers do nothing.
    // SAFETY: both calls concern this thread alone, and the second reads one `int`.
    #[cfg(target_os = "linux")]
    unsafe {
        if libc::syscall(libc::SYS_sched_getscheduler, 0) == libc::c_long::from(libc::SCHED_OTHER) {
            let priority: libc::c_int = 0;
            libc::syscall(libc::SYS_sched_setscheduler, 0, libc::SCHED_BATCH, &raw const priority);
        }
    }
}

/// A runtime for [`Server::serve`](crate::Server::serve), whose threads give way to the rest of the process.
pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.thread_name(RUNTIME_THREAD).on_thread_start(|| Priority::Streams.take()).enable_all().build()
}
