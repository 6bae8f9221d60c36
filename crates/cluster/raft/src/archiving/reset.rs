//! An operator's order to replace the archive. It lasts only as long as its command.

use parking_lot::Mutex;
use tokio::sync::{self, Notify};

#[derive(Default)]
pub struct Reset {
    stage: Mutex<Option<Stage>>,
    change: Notify,
    turn: sync::Mutex<()>,
}

#[derive(PartialEq)]
enum Stage {
    Ordered,
    /// The segment that replaces the head has been sent.
    Writing,
}

/// Dropping it withdraws the order.
pub struct Order<'a> {
    reset: &'a Reset,
    _turn: sync::MutexGuard<'a, ()>,
}

impl Reset {
    pub async fn order(&self) -> Order<'_> {
        let order = Order { reset: self, _turn: self.turn.lock().await };
        *self.stage.lock() = Some(Stage::Ordered);
        self.change.notify_waiters();
        order
    }

    pub async fn ordered_or_withdrawn(&self) {
        self.change.notified().await;
    }

    pub fn is_ordered(&self) -> bool {
        self.stage.lock().is_some()
    }

    pub fn is_writing(&self) -> bool {
        *self.stage.lock() == Some(Stage::Writing)
    }

    pub fn note_writing(&self) {
        self.stage.lock().iter_mut().for_each(|stage| *stage = Stage::Writing);
    }

    pub fn finish(&self) {
        self.stage.lock().take_if(|stage| *stage == Stage::Writing);
    }
}

impl Drop for Order<'_> {
    fn drop(&mut self) {
        if self.reset.stage.lock().take().is_some() {
            self.reset.change.notify_waiters();
        }
    }
}
