//! `bucketsync devices`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use bucketsync_model::Revocation;
use clap::{Args, Subcommand};
use itertools::Itertools;
use serde::Serialize;

use super::client::Remote;
use super::output::{known, table, time};
use crate::admin::devices::{ListRequest, Listed, Listing, MAX_PAGE, Order, Revoked};

#[derive(Subcommand)]
pub enum Devices {
    /// Show each device's user, last contact, last checkpoint, SDK and app_metadata; it may lag by minutes
    List(List),
    /// Cut off a user or some devices, and take the rows off each at its next contact
    Revoke(Revoke),
    /// Show the revocations that are in force
    Revoked(Remote),
}

#[derive(Args)]
pub struct List {
    /// Only this user's: the `sub` of their token
    #[arg(long)]
    user: Option<String>,
    /// Only those that have not been connected for this long, such as 90m or 3d
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    away: Option<Duration>,
    /// Count the devices for each value of this key of their app_metadata, such as `version`
    #[arg(long, value_name = "KEY", conflicts_with = "limit")]
    by: Option<String>,
    /// The most to show
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Args)]
pub struct Revoke {
    /// The `sub` of the user's token
    #[arg(long)]
    user: String,
    /// Only the device with this client id, as `devices list` shows it; repeat it for several [default: all of the user's]
    #[arg(long, value_name = "ID")]
    client: Vec<String>,
    /// Refuse the tokens that the user has been issued so far, on any device [default with --client]
    #[arg(long)]
    refuse_tokens: bool,
    /// Leave the user's tokens and other devices alone. Whoever has the device can then connect under another client id
    #[arg(long, requires = "client", conflicts_with_all = ["refuse_tokens", "undo"])]
    keep_tokens: bool,
    /// Lift the revocation that was made with the same --user and --client
    #[arg(long, conflicts_with = "refuse_tokens")]
    undo: bool,
    #[command(flatten)]
    remote: Remote,
}

impl Devices {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::List(list) => list.run().await,
            Self::Revoke(Revoke { user, client, refuse_tokens, keep_tokens, undo, remote }) => {
                let refuse_tokens = (refuse_tokens || keep_tokens).then_some(refuse_tokens);
                let (client_id, client_ids) = match &client[..] {
                    [] | [_] => (client.first().cloned(), None),
                    _ => (None, Some(client)),
                };
                let request = Order { user_id: user, client_id, client_ids, refuse_tokens, undo };
                let client = remote.connect()?;
                let revoked = client.post("devices/revoke", &request).await?;
                super::archive::sync(&client, "order").await;
                remote.print(&revoked, describe_order)
            }
            Self::Revoked(remote) => {
                let orders: Vec<_> = remote.connect()?.post("devices/revoked", &()).await?;
                remote.print(&orders, |orders| describe_in_force(orders))
            }
        }
    }
}

/// The devices that have one value of a key.
#[derive(Default, Serialize)]
struct Group {
    /// Absent for those that lack the key.
    value: Option<String>,
    devices: u64,
    connected: u64,
    last_contact_unix_ms: u64,
}

impl List {
    async fn run(self) -> Result<()> {
        let Some(key) = &self.by else {
            let mut devices = Vec::new();
            let rest = self.visit(self.limit as usize, |device| devices.push(device)).await?;
            return self.remote.print(&Listing { devices, ..rest }, describe_listing);
        };
        let mut groups = BTreeMap::<_, Group>::new();
        let count = |mut device: Listed| {
            let group = groups.entry(device.app_metadata.remove(key)).or_default();
            group.devices += 1;
            group.connected += u64::from(device.is_connected);
            group.last_contact_unix_ms = group.last_contact_unix_ms.max(device.last_contact_unix_ms);
        };
        self.visit(usize::MAX, count).await?;
        let groups = groups.into_iter().map(|(value, group)| Group { value, ..group });
        let groups = groups.sorted_by_key(|group| Reverse(group.devices)).collect_vec();
        self.remote.print(&groups, |groups| describe_groups(key, groups))
    }

    /// Returns the listing without its devices. It says where the list goes on, if that has more than `room`.
    async fn visit(&self, mut room: usize, mut visit: impl FnMut(Listed)) -> Result<Listing> {
        let (client, away_seconds) = (self.remote.connect()?, self.away.map(|away| away.as_secs()));
        let (mut from, mut silent_nodes) = (None, BTreeSet::new());
        loop {
            let request =
                ListRequest { user: self.user.clone(), away_seconds, limit: Some(MAX_PAGE.min(room)), from };
            let Listing { devices, next, silent_nodes: silent, unix_ms } =
                client.post("devices", &request).await?;
            silent_nodes.extend(silent);
            room = room.saturating_sub(devices.len());
            devices.into_iter().for_each(&mut visit);
            if next.is_none() || room == 0 {
                for name in &silent_nodes {
                    eprintln!("{name} did not answer, so a device that is connected to it counts as away.");
                }
                return Ok(Listing { devices: Vec::new(), next, silent_nodes, unix_ms });
            }
            from = next;
        }
    }
}

fn describe_groups(key: &str, groups: &[Group]) -> String {
    if groups.is_empty() {
        return "No device is listed.".into();
    }
    let row = |group: &Group| {
        let last_contact = if group.connected > 0 { "now".into() } else { time(group.last_contact_unix_ms) };
        let value = group.value.as_deref().map_or("(none)".into(), cell);
        [value, group.devices.to_string(), group.connected.to_string(), last_contact]
    };
    table([&cell(key), "Devices", "Connected", "Last contact"], groups.iter().map(row))
}

/// A device's text must not pass for another row or column.
fn cell(text: &str) -> String {
    text.replace('\n', "\\n").replace('\t', "\\t")
}

fn describe_listing(Listing { devices, next, .. }: &Listing) -> String {
    if devices.is_empty() {
        return "No device is listed.".into();
    }
    let row = |device: &Listed| {
        [
            cell(&device.user_id),
            cell(&device.client_id),
            state(device),
            if device.is_connected { "now".into() } else { time(device.last_contact_unix_ms) },
            known(device.last_checkpoint, |sent| format!("{} at {}", sent.id, time(sent.unix_ms))),
            cell(&device.sdk),
            cell(&device.app_metadata.iter().map(|(key, value)| format!("{key}={value}")).join(" ")),
        ]
    };
    let headings = ["User", "Client", "State", "Last contact", "Last checkpoint sent", "SDK", "App"];
    let more = if next.is_some() { "There are more: raise --limit, or give --user or --away." } else { "" };
    table(headings, devices.iter().map(row)) + more
}

fn state(device: &Listed) -> String {
    match (device.is_revoked, device.is_told_to_delete, &device.ended) {
        (true, true, _) => "revoked, told to delete its rows".into(),
        (true, false, _) => "revoked, not told yet".into(),
        _ if device.is_connected => "connected".into(),
        (.., Some(why)) if why != "client_left" => format!("away: {}", why.replace('_', " ")),
        _ => "away".into(),
    }
}

fn describe_in_force(orders: &[Revocation]) -> String {
    if orders.is_empty() {
        return "No user or device is revoked.".into();
    }
    let row = |order: &Revocation| {
        let client = order.client_id.as_deref().map_or("(all)".into(), cell);
        [cell(&order.user_id), client, time(order.unix_ms), known(order.tokens_until_unix_ms, time)]
    };
    table(["User", "Client", "Revoked", "Tokens refused until"], orders.iter().map(row))
}

fn describe_order(revoked: &Revoked) -> String {
    let Revoked {
        order,
        other_client_ids,
        is_listed,
        unlisted,
        still_in_force,
        unconfirmed,
        unrecorded_because,
    } = revoked;
    let (user, state) = (&order.user_id, if order.is_in_force { "revoked" } else { "no longer revoked" });
    let clients = order.client_id.iter().chain(other_client_ids);
    let mut lines =
        Vec::from_iter(clients.map(|client| format!("Device {client:?} of user {user:?} is {state}.")));
    if lines.is_empty() {
        lines.push(format!("User {user:?} is {state}."));
    }
    if let Some(until) = order.tokens_until_unix_ms {
        lines.push(format!("The user's tokens that were issued until {} are refused. Their other devices go on with a later one.", time(until)));
    } else if order.is_in_force && order.client_id.is_some() {
        lines.push(
            "Its token still works under another client id. To stop that, leave out --keep-tokens.".into(),
        );
    }
    if order.is_in_force && *is_listed == Some(false) {
        let which = if other_client_ids.is_empty() { String::new() } else { format!(": {unlisted:?}") };
        lines.push(format!("No such device is listed{which}. Check the ids with `bucketsync devices list`."));
    }
    if !unconfirmed.is_empty() {
        let names = unconfirmed.join(", ");
        lines.push(format!("Not confirmed by {names}. A node applies it as soon as it reaches a majority. Stop any that runs and cannot."));
    }
    if let Some(why) = unrecorded_because {
        lines.push(format!(
            "Only the nodes and any archive have this order for now, and not the source: {why}"
        ));
    }
    if !still_in_force.is_empty() {
        lines.push(format!("Still in force for this user:\n{}", describe_in_force(still_in_force)));
    }
    lines.join("\n")
}
