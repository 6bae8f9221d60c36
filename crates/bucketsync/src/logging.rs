//! A node's log, and what a panic does.

use std::backtrace::Backtrace;
use std::io::{IsTerminal, stderr};
use std::{env, panic, process, thread};

use bucketsync_config::{LogFormat, Logging};
use bucketsync_server::STREAM_LOG;
use tracing::{Level, Metadata};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::prelude::*;

/// `EX_SOFTWARE` of sysexits.h.
const EXIT_ON_PANIC: i32 = 70;

/// Logs to standard error. `BUCKETSYNC_LOG` replaces the configured level.
pub fn start(settings: &Logging) {
    let standard = || format!("warn,openraft=off,bucketsync={}", settings.level);
    let mut filter = env::var("BUCKETSYNC_LOG").unwrap_or_else(|_| standard());
    filter += &format!(",{STREAM_LOG}={}", if settings.streams { "info" } else { "off" });
    let filter = EnvFilter::new(filter);
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
    let secrecy = filter_fn(keeps_secrets);
    match settings.format {
        LogFormat::Json => log.json().flatten_event(true).finish().with(secrecy).init(),
        LogFormat::Text => log
            .with_ansi(stderr().is_terminal() && env::var_os("NO_COLOR").is_none())
            .finish()
            .with(secrecy)
            .init(),
    }
}

/// At `debug`, libraries log queries, rows and headers.
fn keeps_secrets(line: &Metadata) -> bool {
    *line.level() <= Level::INFO || line.target().starts_with("bucketsync")
}

/// Makes a panic on any thread end the process. A node that had lost one of its threads could pass its
/// probes and serve old data for hours, whereas a dead node is one that the cluster knows how to handle.
/// A panic in the compiler only refuses its config.
pub fn exit_on_panic() {
    panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (thread::current(), Backtrace::force_capture());
        if bucketsync_rules::is_panic_contained() {
            return tracing::error!(%backtrace, "refusing a sync config because of a bug: {panic}");
        }
        tracing::error!(thread = thread.name(), %backtrace, "stopping because of a bug: {panic}");
        process::exit(EXIT_ON_PANIC);
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_on_a_background_thread_ends_the_process() {
        const IS_CHILD: &str = "BUCKETSYNC_TEST_PANIC";
        if env::var_os(IS_CHILD).is_some() {
            exit_on_panic();
            let _ = thread::spawn(|| panic!("on purpose")).join();
            return;
        }
        let mut this_test = process::Command::new(env::current_exe().unwrap());
        let child = this_test.arg("a_panic_on_a_background_thread").env(IS_CHILD, "1").output().unwrap();
        assert_eq!(child.status.code(), Some(EXIT_ON_PANIC));
    }

    #[test]
    fn a_panic_in_the_compiler_leaves_the_process_running() {
        const IS_CHILD: &str = "BUCKETSYNC_TEST_PANIC";
        if env::var_os(IS_CHILD).is_some() {
            exit_on_panic();
            return assert!(bucketsync_rules::contain_panic(|| panic!("on purpose")).is_err());
        }
        let mut this_test = process::Command::new(env::current_exe().unwrap());
        let child = this_test.arg("a_panic_in_the_compiler").env(IS_CHILD, "1").output().unwrap();
        assert!(
            child.status.success() && String::from_utf8_lossy(&child.stdout).contains("1 passed"),
            "{child:?}"
        );
    }
}
