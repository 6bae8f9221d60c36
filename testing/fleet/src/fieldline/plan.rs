//! Decides what each transaction changes. No I/O happens here.
//!
//! Work is split among *workers*, one a connection. Every worker draws the same sequence of transactions and keeps those
//! of its own crews, so the skew is that of one Zipf distribution. No two workers share a row: they never wait for
//! each other's locks, and a row's stamps rise in commit order.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use uuid::Uuid;

use super::keys;
use super::layout::{Focus, Layout, Mix, SEATS, Table};
use super::record::Content;
use super::schema::Action;

/// How often each work order has been closed and replaced, if it has.
pub type Generations = HashMap<u64, u32>;

/// One transaction of the shared sequence.
#[derive(Clone, Copy, Debug)]
pub struct Transaction {
    /// How many changes all workers make before it.
    pub changes_before: u64,
    pub rows: u64,
    order: u64,
    /// Whether it closes the work order and opens another.
    is_turnover: bool,
}

/// The arguments of the procedure that writes changes, an element a change.
#[derive(Default)]
pub struct Changes {
    pub actions: Vec<i16>,
    pub slots: Vec<i64>,
    pub parents: Vec<String>,
    pub statuses: Vec<&'static str>,
    pub readings: Vec<f64>,
    pub bodies: Vec<String>,
    pub dues: Vec<i64>,
    pub peers: Vec<i64>,
    pub commit_after: Vec<bool>,
    pub body_bytes: usize,
}

impl Changes {
    fn push(&mut self, action: Action, slot: u64, parent: Uuid, content: Content, due_us: u64, peer: u32) {
        self.actions.push(action.code());
        self.slots.push(slot as i64);
        self.parents.push(parent.to_string());
        self.statuses.push(content.status);
        self.readings.push(content.reading);
        self.body_bytes += content.body.len();
        self.bodies.push(content.body);
        self.dues.push(due_us as i64);
        self.peers.push(peer.into());
        self.commit_after.push(false);
    }
}

pub struct Worker {
    generations: Generations,
    /// The share of transactions that are turnovers.
    turnover_chance: f64,
    layout: Layout,
    index: u64,
    workers: u64,
    popularity: Option<Zipf<f64>>,
    /// In step with every other worker's.
    shared: SmallRng,
    own: SmallRng,
    changes: u64,
}

impl Worker {
    pub fn new(
        layout: &Layout,
        generations: &Generations,
        seed: u64,
        index: u64,
        workers: u64,
    ) -> Result<Self> {
        let notices = layout.notice_slots(0).count() as u64;
        ensure!(
            (1..=notices).contains(&workers),
            "a writer needs from 1 to {notices} connections on this database"
        );
        let orders = layout.orders();
        let Mix { turnover, transaction_rows, .. } = layout.mix;
        let turnovers = turnover / layout.turnover_changes() as f64;
        let others = (1.0 - turnover) * 2.0 / (1 + transaction_rows) as f64;
        let is_own = |order: &u64| order / layout.orders_per_crew % workers == index;
        Ok(Self {
            generations: generations
                .iter()
                .filter(|(order, _)| is_own(order))
                .map(|(&a, &b)| (a, b))
                .collect(),
            turnover_chance: turnovers / (turnovers + others),
            layout: layout.clone(),
            index,
            workers,
            popularity: (orders > 0).then(|| Zipf::new(orders as f64, layout.mix.skew)).transpose()?,
            shared: SmallRng::seed_from_u64(seed),
            own: SmallRng::seed_from_u64(seed.rotate_left(16) ^ !index),
            changes: 0,
        })
    }

    /// The next transaction of the sequence, and whether it is this worker's.
    pub fn next(&mut self) -> (Transaction, bool) {
        let is_turnover = self.shared.random_bool(self.turnover_chance);
        let (rows, order) = if is_turnover {
            (self.layout.turnover_changes(), Some(self.shared.random_range(0..self.layout.orders())))
        } else {
            let rows = self.shared.random_range(1..=self.layout.mix.transaction_rows);
            (
                rows,
                self.popularity.map(|popularity| self.layout.scatter(self.shared.sample(popularity) as u64)),
            )
        };
        let order = order.map(|order| self.focused(order));
        let worker = match order {
            Some(order) => order / self.layout.orders_per_crew % self.workers,
            None => self.shared.random_range(0..self.workers),
        };
        let transaction =
            Transaction { changes_before: self.changes, rows, order: order.unwrap_or(0), is_turnover };
        self.changes += rows;
        (transaction, worker == self.index)
    }

    /// Moves a work order to the like place among those in focus, or among the others.
    fn focused(&mut self, order: u64) -> u64 {
        let Some(Focus { orders, share }) = self.layout.mix.focus else { return order };
        let all = self.layout.orders();
        let among = if self.shared.random_bool(share) { 0..orders } else { orders..all };
        among.start + order * (among.end - among.start) / all
    }

    /// Appends the transaction's changes, stamped with `due_us`.
    pub fn fill(&mut self, transaction: Transaction, due_us: u64, changes: &mut Changes) {
        let Transaction { order, rows, .. } = transaction;
        let steps = if transaction.is_turnover {
            self.turn_over(order)
        } else {
            let first_row = self.own.random_range(0..=self.layout.inspections_per_order);
            (0..rows).map(|step| self.choose(order, first_row + step)).collect()
        };
        let mut ring = Vec::new();
        for (action, slot, parent) in steps {
            let generation = || self.generations.get(&parent).copied().unwrap_or(0);
            let (key, body_bytes, peer) = match action {
                Action::Update(table) | Action::Delete(table) => {
                    ring.push(changes.slots.len());
                    (Layout::parent_key(table, parent, generation), self.layout.body_bytes(table), 0)
                }
                // Enough text to draw the new technician by.
                Action::Reassign => (keys::crew(parent), 16, 0),
                Action::Unassign | Action::Assign => {
                    (keys::work_order(parent, generation()), 0, generation())
                }
            };
            changes.push(action, slot, key, Content::random(&mut self.own, body_bytes), due_us, peer);
        }
        for (&change, &next) in ring.iter().zip(ring.iter().cycle().skip(1)) {
            changes.peers[change] = changes.slots[next];
        }
    }

    /// Closes a work order, and opens one with a new key and new rows for the same technicians.
    fn turn_over(&mut self, order: u64) -> Vec<(Action, u64, u64)> {
        *self.generations.entry(order).or_default() += 1;
        let rows = self.layout.order_slots(order).flat_map(|slot| {
            let (table, _) = self.layout.place(slot);
            [Action::Delete(table), Action::Update(table)].map(|action| (action, slot, order))
        });
        let seats = (order * SEATS..(order + 1) * SEATS)
            .flat_map(|seat| [Action::Unassign, Action::Assign].map(|action| (action, seat, order)));
        rows.chain(seats).collect()
    }

    /// An action, its slot and its parent. `row` counts on from the work order's first row into the crew's next orders.
    fn choose(&mut self, order: u64, row: u64) -> (Action, u64, u64) {
        let (layout, random) = (&self.layout, &mut self.own);
        let (mix, orders) = (layout.mix, layout.orders_per_crew);
        let crew = order.checked_div(orders).unwrap_or(0);
        let draw: f64 = random.random();
        let slot = if draw < mix.notices {
            let slots = layout.notice_slots(layout.region_of(crew));
            let own_slots = (slots.end - slots.start - self.index).div_ceil(self.workers);
            slots.start + self.index + random.random_range(0..own_slots) * self.workers
        } else if draw < mix.notices + mix.crew_notes {
            random.random_range(layout.note_slots(crew))
        } else if draw < mix.notices + mix.crew_notes + mix.assignments {
            return (Action::Reassign, order * SEATS + random.random_range(0..SEATS), crew);
        } else {
            let rows = 1 + layout.inspections_per_order;
            layout.order_slots(crew * orders).start + (order % orders * rows + row) % (orders * rows)
        };
        match layout.place(slot) {
            (table @ Table::WorkOrders, parent) => (Action::Update(table), slot, parent),
            (table, parent) if random.random_bool(mix.deletes) => (Action::Delete(table), slot, parent),
            (table @ Table::Inspections, _) if random.random_bool(mix.moves) => {
                (Action::Update(table), slot, crew * orders + random.random_range(0..orders))
            }
            (table, parent) => (Action::Update(table), slot, parent),
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;
    use crate::Shape;

    #[test]
    fn workers_share_no_row_and_together_make_every_transaction_once() {
        for &shape in Shape::value_variants() {
            let layout = Layout { inspection_bytes: 10, ..Layout::new(shape, 200) };
            let (mut owners, mut made) = (HashMap::new(), 0);
            for index in 0..7 {
                let (mut worker, mut changes) =
                    (Worker::new(&layout, &Generations::new(), 5, index, 7).unwrap(), Changes::default());
                for _ in 0..3000 {
                    if let (transaction, true) = worker.next() {
                        worker.fill(transaction, 1, &mut changes);
                        made += 1;
                    }
                }
                for (&slot, &action) in changes.slots.iter().zip(&changes.actions) {
                    let reassigns = action < 0;
                    assert_eq!(
                        *owners.entry((slot, reassigns)).or_insert(index),
                        index,
                        "{shape:?} slot {slot}"
                    );
                    assert!(reassigns || (2..layout.slots() as i64).contains(&slot), "{shape:?} slot {slot}");
                }
            }
            assert_eq!(made, 3000, "{shape:?}");
        }
    }
}
