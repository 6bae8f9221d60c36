//! Who is in the cluster: what nodes say of themselves, what they learn of each other, and changes of voters.

pub mod change;
pub mod gossip;
pub mod leadership;
pub mod marks;
pub mod report;
pub mod survey;
