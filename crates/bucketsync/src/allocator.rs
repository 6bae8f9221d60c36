//! The allocator, and its settings. `journal/decisions/load/a-tablets-memory.md` compares it with others.

use std::time::Duration;

/// A stream of wide rows can leave 20 MB of freed blocks in this time.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
/// So a process with this much room can skip one, and a wake with it.
const BYTES_PER_INTERVAL: u64 = 32 << 20;
const MOST_INTERVALS: u64 = 20;
/// jemalloc's default.
const USUAL_DECAY_MS: isize = 10_000;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// - Most memory is freed by another thread than took it, so threads share two arenas and reuse each other's.
/// - A thread returns what has been free for 10 s, even while the node is idle.
/// - Huge pages can triple a node's size, and some kernels hand them out unasked.
/// - Blocks of 1 MB or more have a third arena, for [`keep_within`].
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "jemalloc reads this symbol, a pointer to a C string, before `main`")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &[u8; 95] =
    b"narenas:2,background_thread:true,max_background_threads:1,thp:never,oversize_threshold:1048576\0";

/// While the process holds over half of its budget, has large blocks returned to the kernel as soon as they are freed.
/// Otherwise they are kept for a while, which spares the next one its page faults.
pub async fn keep_within(budget: u64) {
    let mut decay_ms = USUAL_DECAY_MS;
    while let Some(resident) = bucketsync_server::resident_bytes() {
        // Returning them lowers the figure, which must not by itself undo the choice.
        let limit = if decay_ms == 0 { budget / 3 } else { budget / 2 };
        let wanted = if resident as u64 > limit { 0 } else { USUAL_DECAY_MS };
        if wanted != decay_ms && set_decay_of_large_blocks(wanted) {
            decay_ms = wanted;
        }
        let intervals = (limit.saturating_sub(resident as u64) / BYTES_PER_INTERVAL).clamp(1, MOST_INTERVALS);
        tokio::time::sleep(WATCH_INTERVAL * intervals as u32).await;
    }
}

/// It fails until there has been such a block.
#[allow(unsafe_code, reason = "jemalloc's controls have no types")]
fn set_decay_of_large_blocks(milliseconds: isize) -> bool {
    // SAFETY: this control takes an `ssize_t`.
    unsafe { tikv_jemalloc_ctl::raw::write(b"arena.2.dirty_decay_ms\0", milliseconds) }.is_ok()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;
    use std::time::{Duration, Instant};

    #[test]
    fn large_blocks_have_an_arena_whose_decay_can_be_set() {
        std::hint::black_box(vec![1u8; 1 << 20]);
        assert!(super::set_decay_of_large_blocks(super::USUAL_DECAY_MS));
    }

    #[test]
    fn the_settings_take_effect() {
        let has_thread = || {
            let mut threads = fs::read_dir("/proc/self/task").unwrap().flatten();
            threads.any(|thread| {
                fs::read(thread.path().join("comm")).is_ok_and(|name| name.starts_with(b"jemalloc"))
            })
        };
        let began = Instant::now();
        while !has_thread() {
            assert!(began.elapsed() < Duration::from_secs(60), "jemalloc has no background thread");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
