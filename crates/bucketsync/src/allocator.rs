//! The allocator, and its settings. `journal/decisions/load/a-tablets-memory.md` compares it with others.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::CStr;
use std::ops::Range;
use std::time::Duration;

use tikv_jemallocator::Jemalloc;

/// A stream of wide rows can leave 20 MB of freed blocks in this time.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
/// So a process with this much room can skip one, and a wake with it.
const BYTES_PER_INTERVAL: u64 = 32 << 20;
const MOST_INTERVALS: u64 = 20;
/// A first copy leaves about this much in small blocks that have been freed, whatever the budget.
const SLACK_BYTES: u64 = 56 << 20;
/// jemalloc's default.
const USUAL_DECAY_MS: isize = 10_000;

/// A block up to this size lies in a slab, so it cannot grow in place.
const SMALL_BYTES: usize = 14 << 10;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// jemalloc has no fast path for resizing, so a small block is moved by those for allocating and freeing.
struct Allocator;

// SAFETY: every block is jemalloc's, and is freed with the layout that it was allocated with.
#[allow(unsafe_code, reason = "an allocator deals in raw pointers")]
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if layout.size() > SMALL_BYTES {
                return Jemalloc.realloc(block, layout, size);
            }
            let moved = Jemalloc.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(size));
                Jemalloc.dealloc(block, layout);
            }
            moved
        }
    }
}

/// - Most memory is freed by another thread than took it, so threads share two arenas and reuse each other's.
/// - A thread returns what has been free for 10 s, even while the node is idle.
/// - Huge pages can triple a node's size, and some kernels hand them out unasked.
/// - Blocks of 1 MB or more have a third arena, for [`keep_within`].
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "jemalloc reads this symbol, a pointer to a C string, before `main`")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &[u8; 95] =
    b"narenas:2,background_thread:true,max_background_threads:1,thp:never,oversize_threshold:1048576\0";

/// Has freed blocks returned to the kernel at once while memory is short. Otherwise they are kept for a while, which spares the next ones
/// their page faults. For large blocks that is from half of the budget, and for the others only near its end.
pub async fn keep_within(budget: u64) {
    let mut watches = watches(budget);
    while let Some(resident) = bucketsync_server::resident_bytes() {
        let room = watches.each_mut().map(|it| it.adjust(resident as u64)).into_iter().min().unwrap_or(0);
        let intervals = (room / BYTES_PER_INTERVAL).clamp(1, MOST_INTERVALS);
        tokio::time::sleep(WATCH_INTERVAL * intervals as u32).await;
    }
}

fn watches(budget: u64) -> [Watch; 2] {
    let below = |slack: u64| budget.saturating_sub(slack).max(budget / 2);
    let small = &[c"arena.0.dirty_decay_ms", c"arena.1.dirty_decay_ms"];
    [
        Watch::new(&[c"arena.2.dirty_decay_ms"], budget / 3..budget / 2),
        Watch::new(small, below(2 * SLACK_BYTES)..below(SLACK_BYTES)),
    ]
}

/// Some arenas, which return blocks at once from the end of `limits`. That lowers the process's size, so they stop only below its start.
struct Watch {
    controls: &'static [&'static CStr],
    limits: Range<u64>,
    is_short: bool,
}

impl Watch {
    fn new(controls: &'static [&'static CStr], limits: Range<u64>) -> Self {
        Self { controls, limits, is_short: false }
    }

    /// Returns how far the process is below the limit.
    fn adjust(&mut self, resident: u64) -> u64 {
        let limit = if self.is_short { self.limits.start } else { self.limits.end };
        let (is_short, decay_ms) = if resident > limit { (true, 0) } else { (false, USUAL_DECAY_MS) };
        if is_short != self.is_short && self.controls.iter().all(|control| set_decay(control, decay_ms)) {
            self.is_short = is_short;
        }
        limit.saturating_sub(resident)
    }
}

/// It fails until the arena has been used.
#[allow(unsafe_code, reason = "jemalloc's controls have no types")]
fn set_decay(control: &CStr, milliseconds: isize) -> bool {
    // SAFETY: these controls take an `ssize_t`.
    unsafe { tikv_jemalloc_ctl::raw::write(control.to_bytes_with_nul(), milliseconds) }.is_ok()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;
    use std::time::{Duration, Instant};

    use super::SMALL_BYTES;

    #[test]
    fn every_arena_returns_freed_blocks_at_once_only_while_memory_is_short() {
        std::hint::black_box(vec![1u8; 1 << 20]);
        // A thread takes the arena that has the fewest.
        std::thread::scope(|threads| {
            let barrier = std::sync::Arc::new(std::sync::Barrier::new(2));
            for barrier in [barrier.clone(), barrier] {
                threads.spawn(move || (std::hint::black_box(vec![1u8; 100]), barrier.wait()));
            }
        });
        let mut watches = super::watches(256 << 20);
        let states = [100, 150, 210, 150, 140, 80].map(|resident_mb: u64| {
            watches.each_mut().map(|it| {
                it.adjust(resident_mb << 20);
                it.is_short
            })
        });
        assert_eq!(states, [[false; 2], [true, false], [true; 2], [true; 2], [true, false], [false; 2]]);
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

    #[test]
    fn a_resized_block_keeps_its_contents_and_its_alignment() {
        #[repr(align(256))]
        struct Aligned(usize);

        let (most, mut items) = (2 * SMALL_BYTES / size_of::<Aligned>(), Vec::new());
        for len in (1..most).chain((1..most).rev()) {
            items.reserve_exact(len.saturating_sub(items.len()));
            items.resize_with(len, || Aligned(len));
            items.shrink_to_fit();
            assert!(items.as_ptr().is_aligned() && items.iter().map(|item| item.0).eq(1..=len));
        }
    }
}
