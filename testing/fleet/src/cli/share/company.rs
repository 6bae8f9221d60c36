//! A company a third of Fieldline's size, of which one node sees what one node of twenty sees of Fieldline.
//!
//! Such a node has 150 tablets of each of 100 regions, and few of their other buckets have a second reader on it. Here,
//! three crews in four are *served*: two of their ten tablets come to the node. That is four times Fieldline's density,
//! so those crews get a quarter of the writes. The other crews, which nobody reads, stand for the rest of the company.

use crate::bench::Shard;
use crate::fieldline::{CREW_SIZE, Focus};
use crate::{Device, Layout, Mix};

use super::super::flags::{NIGHT, changes_behind};

pub const TABLETS: u64 = 15_000;
pub const CHANGES_PER_SECOND: f64 = 25_000.0;
const NODES: u64 = 20;
/// One tablet in this many of a served crew comes to the node.
const STRIDE: u64 = 5;
const DENSITY: u64 = NODES / STRIDE;
/// A real night changes a row eight times on average, and so nine rows in ten. This changes nearly eight in ten.
const NIGHT_CHANGES_PER_ROW: f64 = 1.5;

pub struct Company {
    pub layout: Layout,
    /// The served crews alone, which are the first.
    served: Layout,
    /// One tablet in this many of theirs is played.
    stride: u64,
    /// The share of the writes that go to them.
    served_writes: f64,
}

impl Company {
    pub fn new(tablets: u64, seed: u64) -> Self {
        let whole = fieldline();
        let crews_per_region = whole.crews_per_region / DENSITY;
        let served = Layout { seed, tablets: tablets * STRIDE, crews_per_region, ..whole };
        Self {
            served_writes: 1.0 / DENSITY as f64,
            layout: Layout { tablets: served.crews() * 4 / 3 * CREW_SIZE, ..served.clone() },
            served,
            stride: STRIDE,
        }
    }

    /// Plays every tablet of the served crews. Each of several nodes then has as many live updates a tablet as in Fieldline.
    /// The writes that nobody reads are left out, since Postgres would take two cores for them.
    pub fn whole(tablets: u64, seed: u64) -> Self {
        Self { stride: 1, served_writes: 1.0, ..Self::new(tablets.div_ceil(STRIDE), seed) }
    }

    pub fn changes_per_second(&self) -> f64 {
        let size = self.served.tablets as f64 / (TABLETS * STRIDE) as f64;
        CHANGES_PER_SECOND * size / DENSITY as f64 / self.served_writes
    }

    pub fn devices(&self, sample: f64) -> Vec<Device> {
        Shard::first_of(self.stride).devices(&self.served, sample)
    }

    /// Every region of Fieldline has tablets on the node, so the served regions get all of Fieldline's notices.
    pub fn day(&self) -> Mix {
        let mix = self.layout.mix;
        Mix { notices: mix.notices * DENSITY as f64, focus: self.focus(self.served_writes), ..mix }
    }

    /// A tablet downloads only the last version of a row, so this night has few others: its changes are spread evenly over the
    /// served crews. A region gets as many as in a real one. Returns their mix and their number.
    pub fn night(&self) -> (Mix, u64) {
        let whole = fieldline();
        let per_region = changes_behind(&whole, NIGHT) as f64 * whole.mix.notices / whole.regions() as f64;
        let changes = self.served.slots() as f64 * NIGHT_CHANGES_PER_ROW;
        let notices = per_region * self.served.regions() as f64 / changes;
        (Mix { skew: 0.0, notices, focus: self.focus(1.0), ..whole.mix }, changes as u64)
    }

    fn focus(&self, share: f64) -> Option<Focus> {
        Some(Focus { orders: self.served.orders(), share })
    }
}

fn fieldline() -> Layout {
    Layout::fieldline(NODES * TABLETS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_reaches_as_many_tablets_on_the_node_as_on_one_of_twenty() {
        let company = Company::new(TABLETS, 1);
        assert_eq!(
            (company.devices(0.0).len() as u64, company.served.regions()),
            (TABLETS, fieldline().regions())
        );
        let day = Layout { mix: company.day(), ..company.served };
        let here = day.reach() / STRIDE as f64 * day.mix.focus.unwrap().share;
        assert!((here * NODES as f64 / fieldline().reach() - 1.0).abs() < 0.01, "{here}");
    }
}
