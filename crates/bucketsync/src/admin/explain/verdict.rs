//! Puts what is known about a user and a row into words, and claims no more than that.

use std::collections::BTreeSet;

use bucketsync_ingest::{NearMiss, PassedOver, RowReport, SourceRow};
use bucketsync_model::Revocation;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::ExplainRequest;
use super::delivery::Delivery;

const NOTES_OF_A_KIND: usize = 5;
pub const NO_LIST: &str = "No voter could list the user's devices, so those whose connections the nodes have forgotten are not counted.";

#[derive(Serialize, Deserialize)]
pub struct Finding {
    pub granted: bool,
    /// Whether `granted` is false only for the requests that are known, while a node that may know others is silent.
    #[serde(default)]
    pub is_unknown: bool,
    /// Whether the user has known devices, and all are revoked.
    #[serde(default)]
    pub are_devices_revoked: bool,
    pub text: String,
}

impl Finding {
    pub fn revoked() -> Self {
        let text = "No: the user is revoked, and gets no rows.".into();
        Self { granted: false, is_unknown: false, are_devices_revoked: true, text }
    }
}

/// `orders` are those about one user.
pub fn revocation_notes(orders: &[Revocation]) -> impl Iterator<Item = String> {
    orders.iter().filter(|order| order.is_in_force).take(NOTES_OF_A_KIND).map(|order| {
        let subject = order.client_id.as_ref().map_or("The user".into(), |id| format!("Device {id:?}"));
        let tokens = if order.tokens_until_unix_ms.is_some() {
            ", and the user's earlier tokens are refused"
        } else {
            ""
        };
        format!("{subject} is revoked{tokens}. `bucketsync devices revoke --undo` lifts that.")
    })
}

/// Where the claims, parameters and subscriptions came from.
pub enum Basis {
    Given,
    Connections,
    UserId,
}

impl Basis {
    pub fn note(&self) -> &'static str {
        match self {
            Self::Given => {
                "The user's buckets follow from the claims, parameters and subscriptions that you gave."
            }
            Self::Connections => {
                "The user's buckets follow from the latest request of each of their devices."
            }
            Self::UserId => {
                "No request of this user is known, so this assumes no other claim, no parameter and no subscription."
            }
        }
    }
}

pub struct Facts {
    /// A bucket that holds the row, and that the user gets.
    pub through: Option<String>,
    /// Why the user gets none of the row's buckets, if that is so.
    pub denials: BTreeSet<String>,
    /// The ways in which the source's rows come close to granting one of those buckets, or why they are not known.
    pub near_misses: Result<Vec<NearMiss>, String>,
    /// Whether the row has reached each of the user's devices, by client id.
    pub deliveries: Vec<(String, Delivery)>,
    /// Whether one of the user's buckets is held.
    pub is_held: bool,
    /// Whether a node did not answer, and the requests of its connections would count because the operator gave none.
    pub lacks_requests: bool,
}

impl Facts {
    /// The verdict, and the notes that back it. `is_behind` means that the source may have commits which this node lacks.
    pub fn judge(mut self, row: &RowReport, is_behind: bool) -> (Finding, Vec<String>) {
        for (_, delivery) in self.deliveries.iter_mut().filter(|(_, it)| is_behind && *it == Delivery::Sent) {
            *delivery = Delivery::SentBeforeLag;
        }
        let near_misses = self.near_misses.as_deref().unwrap_or_default();
        let mut notes = first_few(near_misses.iter().map(near_miss), "ways in which they nearly get it");
        // A query that comes close has a better reason than that its lookup finds nothing.
        let is_explained = |why: &&String| {
            near_misses.iter().any(|it| why.starts_with(&format!("`{}`, line {}:", it.stream, it.line)))
        };
        let denials = self.denials.iter().filter(|why| !is_explained(why));
        notes.extend(first_few(denials.map(|why| format!("{why}.")), "reasons of this kind"));
        if let Err(why) = &self.near_misses {
            notes.push(format!(
                "The source could not be searched for rows that a condition passes over: {why}."
            ));
        }
        notes.extend(self.device_notes());
        if is_behind {
            notes.push(
                "This node is behind the source, so later changes are not counted; `status` says why.".into(),
            );
        }
        if self.is_held {
            notes.push(
                "One of the user's buckets is held, so they get no checkpoint; `status` says why.".into(),
            );
        }
        let (granted, is_unknown) = (self.through.is_some(), self.is_unknown(row));
        let (are_devices_revoked, text) = (self.are_devices_revoked(), self.text(row, near_misses));
        (Finding { granted, is_unknown, are_devices_revoked, text }, notes)
    }

    fn are_devices_revoked(&self) -> bool {
        !self.deliveries.is_empty()
            && self.deliveries.iter().all(|(_, it)| matches!(it, Delivery::Revoked { .. }))
    }

    /// Whether a request that is not known could give the user the row.
    fn is_unknown(&self, row: &RowReport) -> bool {
        self.lacks_requests
            && self.through.is_none()
            && row.buckets.iter().any(|held| !held.object_type.is_empty())
    }

    fn text(&self, row: &RowReport, near_misses: &[NearMiss]) -> String {
        let is_sent = self.deliveries.iter().any(|(_, delivery)| *delivery == Delivery::Sent);
        match (&self.through, near_misses.first().map(|it| it.passed_over.first())) {
            (Some(bucket), _) if self.are_devices_revoked() => {
                format!(
                    "The user would get the row through {bucket}, but every known device of theirs is revoked. \
                     No device of theirs is known to have been sent it and to have kept it."
                )
            }
            (Some(bucket), _) => {
                let delivery = match is_sent {
                    true => "A device of theirs was sent a checkpoint after its last change",
                    false => "No device of theirs is known to have been sent it as it is now",
                };
                format!("The user gets the row through {bucket}. {delivery}.")
            }
            _ if self.is_unknown(row) => {
                "It is not known whether the user gets the row, because a node that may have their \
                requests did not answer. Give claims, parameters or a subscription to try one."
                    .into()
            }
            _ if row.buckets.is_empty() => why_in_no_bucket(row),
            _ if row.buckets.iter().all(|held| held.object_type.is_empty()) => {
                "The row is only in lookups, which decide who gets what and are sent to nobody.".into()
            }
            (_, None) => "The user has none of the row's buckets.".into(),
            (_, Some(None)) => "The user has none of the row's buckets yet.".into(),
            (_, Some(Some(PassedOver { table, .. }))) => format!(
                "The user has none of the row's buckets. A row of {table} would grant one, but a condition passes it over."
            ),
        }
    }

    fn device_notes(&self) -> Vec<String> {
        if self.deliveries.is_empty() && self.through.is_none() {
            return vec![
                "No device of theirs is known to have completed a checkpoint. One that had the row keeps it until it does.".into(),
            ];
        }
        // Those that are as they should be come last, since only the first few are named.
        let notes = self.deliveries.iter().sorted_by_key(|(_, it)| *it == Delivery::Sent).filter_map(|(client, delivery)| {
            let what = match delivery {
                Delivery::Absent if self.through.is_none() => return None,
                Delivery::Absent => "does not get the row with its own claims, parameters and subscriptions",
                Delivery::Sent => "was sent the row as it is now",
                Delivery::SentBeforeLag => "was sent the row as this node has it, which may be out of date",
                Delivery::ChangedSince => "has completed no checkpoint since the row last changed",
                Delivery::GrantedSince => "has completed no checkpoint since the row's bucket was granted",
                Delivery::DeployedSince => "has completed no checkpoint since the sync config was deployed",
                Delivery::Emptied => "was last sent the empty checkpoint of a revoked device, which takes every row away",
                Delivery::MayBeEmptied => "may have been emptied by a revocation, which its node of an older release does not say",
                Delivery::MayRemain { is_connected: true } => {
                    "does not get the row now. If it had it, the removal comes with its next checkpoint"
                }
                Delivery::MayRemain { is_connected: false } => {
                    "does not get the row now, but is offline and has missed changes. If it had the row, it still has it, \
                     and gets the removal when it next syncs"
                }
                Delivery::Forgotten => {
                    "may or may not have it, since no node remembers the connection of its last checkpoint, as after a restart"
                }
                Delivery::Revoked { is_emptied: Some(true) } => "is revoked, and was sent the empty checkpoint that takes every row away",
                Delivery::Revoked { is_emptied: None } => "may have been emptied. It is revoked, but its node is of an older release and does not say",
                Delivery::Revoked { is_emptied: Some(false) } => "is revoked, and is not known to have been told to delete its rows",
                Delivery::Unknown => "may or may not have it, since its request is not known",
            };
            Some(format!("Device {} {what}.", client.escape_debug()))
        });
        let mut notes = first_few(notes, "devices");
        // The client applies no checkpoint while it has writes to upload, and tells the server nothing of that.
        if !self.deliveries.is_empty() {
            let effect = match self.through {
                Some(_) => "may not show the row as it was sent",
                None => "still shows the row if it ever had it",
            };
            notes.push(format!("A device whose upload is stuck applies no new checkpoint, so it {effect}."));
        }
        notes
    }
}

fn near_miss(NearMiss { stream, line, passed_over }: &NearMiss) -> String {
    let rows = passed_over.iter().map(|PassedOver { table, key, conditions }| {
        let key: Vec<_> = key.iter().map(|(column, value)| format!("{column} {value:?}")).collect();
        let row = if key.is_empty() {
            format!("a row of {table}")
        } else {
            format!("the row of {table} with {}", key.join(", "))
        };
        let verb = if conditions.len() == 1 { "is" } else { "are" };
        format!("{row} exists, but `{}` {verb} not true of it", conditions.join("` and `"))
    });
    match &rows.collect::<Vec<_>>()[..] {
        [] => format!(
            "`{stream}`, line {line}: as the source has its rows now, the user gets the bucket. The change is on its way, \
             or `status` says what holds it back."
        ),
        rows => format!("`{stream}`, line {line}: {}.", rows.join("; and ")),
    }
}

/// The first of many notes of one kind, and one that counts the rest.
fn first_few(notes: impl Iterator<Item = String>, kind: &str) -> Vec<String> {
    let mut notes: Vec<_> = notes.collect();
    if notes.len() > NOTES_OF_A_KIND + 1 {
        let more = notes.drain(NOTES_OF_A_KIND..).count();
        notes.push(format!("There are {more} more {kind}."));
    }
    notes
}

/// Returns a note for each user or key with a space at either end. Such a space can be part of the value, so it is
/// kept, but more often it was pasted by mistake.
pub fn stray_spaces(request: &ExplainRequest) -> Vec<String> {
    let given =
        request.user.iter().map(|user| ("user", user)).chain(request.key.iter().map(|key| ("key", key)));
    let spaced = given.filter(|(_, text)| text.trim() != *text);
    spaced.map(|(what, text)| format!("The {what} was taken as {text:?}, with its spaces.")).collect()
}

fn why_in_no_bucket(row: &RowReport) -> String {
    let why = match &row.source {
        SourceRow::Missing => "the source has no row with that key",
        SourceRow::MissingOrUnpublished => {
            "Postgres has no row with that key that passes the publication's row filter"
        }
        SourceRow::Present { buckets, .. } if buckets.is_empty() => "it exists, but no query selects it",
        SourceRow::Present { .. } => "it exists and is selected, but has not arrived",
        SourceRow::Unknown { .. } => {
            "it may not exist, or no query selects it, or its key is printed another way"
        }
    };
    format!("The row is in no bucket: {why}.")
}

/// What is worth saying of the row itself. `is_alone` means that no user was given, so no verdict will follow.
pub fn row_notes(row: &RowReport, is_alone: bool) -> Vec<String> {
    let mut notes = Vec::from_iter((is_alone && row.buckets.is_empty()).then(|| why_in_no_bucket(row)));
    if row.key.len() > 1 {
        let key: Vec<_> = row
            .key_columns
            .iter()
            .zip(&row.key)
            .map(|(column, value)| format!("{column} {value:?}"))
            .collect();
        notes.push(format!("The key was taken in the order of the table's columns: {}.", key.join(", ")));
    }
    let held: BTreeSet<_> = row.buckets.iter().map(|held| &held.bucket).collect();
    match &row.source {
        SourceRow::Present { buckets, rejections, .. } => {
            notes.extend(first_few(
                rejections.iter().map(|why| format!("{why}.")),
                "queries that pass it over",
            ));
            if held != buckets.iter().collect() {
                let belongs = match buckets.len() {
                    0 => "no bucket".into(),
                    1..=NOTES_OF_A_KIND => buckets.join(", "),
                    many => format!("{many} buckets"),
                };
                notes.push(format!(
                    "As the source has it now, the row belongs in {belongs}. The change is on its way, or `status` says \
                     what holds it back."
                ));
            }
        }
        SourceRow::Unknown { why } => {
            notes.push(format!("The row could not be read from the source: {why}."))
        }
        _ if !held.is_empty() => {
            notes.push(
                "The source no longer has or publishes the row, and its removal has not arrived.".into(),
            );
        }
        _ => {}
    }
    notes
}
