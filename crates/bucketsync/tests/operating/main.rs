//! What an operator does, done to real processes: every command, and a node's life from start to repair.

mod access;
mod both_restored;
mod cold_starts;
mod commands;
mod damage;
mod deploys;
mod erasure;
mod explain;
mod lifecycle;
mod manual;
mod moves;
mod open_files;
mod reports;
mod restricted;
mod revocation;
mod rolling;
mod rotation;
mod setup;
mod source_settings;
mod stored_config;
mod stored_mistakes;
mod strays;
mod support;
mod trees_and_denials;
mod upgrade;
mod write_checkpoints;
