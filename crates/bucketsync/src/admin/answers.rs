//! Answers the questions of other nodes.

use std::sync::Arc;

use bucketsync_ingest::Refusal;
use bytes::Bytes;

use super::deploy::sample_tablets;
use super::explain;
use super::status::Report;
use super::strays::find_strays;
use super::verify::audit;
use crate::node::{Node, Question, blocking, encode, erasure};

pub async fn answer(node: &Arc<Node>, question: Question) -> Bytes {
    match question {
        Question::Ingest(request) => encode(node.ingest.request_here(request).await),
        Question::Report => encode(Ok(Report::of(node))),
        Question::Sample { name, sample } => encode(Ok(node.history.exchange(name, sample))),
        Question::Trial(trial) => encode(Ok(trial.take(node).await)),
        Question::Tablets => encode(Ok(sample_tablets(node.clone()).await)),
        Question::Connections { user } => encode(Ok(explain::connections(node, &user))),
        Question::KeepTotals => {
            let machine = node.machine.clone();
            blocking(move || machine.keep_totals()).await;
            encode(Ok(()))
        }
        Question::Audit { checkpoint } => encode(audit(node, checkpoint).await),
        Question::Strays { checkpoint, prefixes } => {
            encode(find_strays(node, checkpoint, prefixes).await.map_err(unavailable))
        }
        Question::Archive(order) => encode(super::archive::obey(node, order).await),
        Question::Sightings(sightings) => encode(node.devices.add(&sightings)),
        Question::Devices { query, as_it_is } => encode(node.devices.find(query, as_it_is).await),
        Question::EnforceRevocations => {
            let applied = node.cluster.barrier().await.map_err(|error| unavailable(error.into()));
            encode(applied.map(|_| node.server.enforce_revocations()))
        }
        Question::Presence(presence) => {
            node.expected_replicas.note(presence);
            encode(Ok(()))
        }
        Question::ExpectedReplicas => {
            encode(Ok(node.expected_replicas.last_words(&node.cluster.status().voters)))
        }
        Question::Connected(devices) => {
            let server = node.server.clone();
            encode(Ok(blocking(move || server.connected_among(devices)).await))
        }
        Question::TornDown => {
            node.torn_down_at.send_replace(Some(std::time::Instant::now()));
            encode(Ok(()))
        }
        Question::InventoryForErasure => encode(erasure::take_inventory(node).await.map_err(unavailable)),
        Question::EraseFiles(order) => encode(erasure::erase(node, *order).await.map_err(unavailable)),
        Question::ConfirmErasure(of) => encode(erasure::confirm(node, of).await.map_err(unavailable)),
    }
}

fn unavailable(error: anyhow::Error) -> Refusal {
    Refusal::Unavailable(format!("{error:#}"))
}
