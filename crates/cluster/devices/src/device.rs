//! One sighting of a device.

use bucketsync_model::OpId;
use serde::{Deserialize, Serialize};

/// A device is a user's local database, and is known by the id that it chose. This is its latest connection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Device<S = String> {
    pub user_id: S,
    pub client_id: S,
    pub connected_unix_ms: u64,
    /// When the connection ended, or was last seen open.
    pub last_contact_unix_ms: u64,
    /// Why it ended. Absent if it was open.
    pub ended: Option<S>,
    /// Of this connection or an earlier one.
    pub last_checkpoint: Option<SentCheckpoint>,
    pub sdk: S,
    /// A JSON object.
    pub app_metadata: S,
}

/// A checkpoint of which all was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SentCheckpoint {
    pub unix_ms: u64,
    pub id: OpId,
    /// Whether it had no buckets, since the device was revoked.
    pub is_empty: bool,
}

/// Borrows from a block.
pub(crate) type Record<'a> = Device<&'a str>;

impl<S: AsRef<str>> Device<S> {
    pub fn key(&self) -> (&str, &str) {
        (self.user_id.as_ref(), self.client_id.as_ref())
    }

    /// Whether its latest connection was sent an empty checkpoint. One that was sent no whole checkpoint may have been
    /// sent rows.
    pub fn is_told_to_delete(&self) -> bool {
        self.last_checkpoint.is_some_and(|sent| sent.is_empty && sent.unix_ms >= self.connected_unix_ms)
    }

    /// The newer connection stands, since a node may take minutes to notice that an older one is dead. The older one
    /// stands only if it was open after the newer one had ended.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        let order = |it: &Self| (it.connected_unix_ms, it.ended.is_some(), it.last_contact_unix_ms);
        let last_checkpoint = self.last_checkpoint.max(other.last_checkpoint);
        let (older, newer) = if order(&self) <= order(&other) { (self, other) } else { (other, self) };
        let outlasts = older.connected_unix_ms < newer.connected_unix_ms
            && older.ended.is_none()
            && newer.ended.is_some()
            && older.last_contact_unix_ms > newer.last_contact_unix_ms;
        Self { last_checkpoint, ..if outlasts { older } else { newer } }
    }
}

impl Record<'_> {
    pub(crate) fn to_device(&self) -> Device {
        Device {
            user_id: self.user_id.into(),
            client_id: self.client_id.into(),
            connected_unix_ms: self.connected_unix_ms,
            last_contact_unix_ms: self.last_contact_unix_ms,
            ended: self.ended.map(Into::into),
            last_checkpoint: self.last_checkpoint,
            sdk: self.sdk.into(),
            app_metadata: self.app_metadata.into(),
        }
    }

    pub(crate) fn text_bytes(&self) -> usize {
        [self.user_id, self.client_id, self.sdk, self.app_metadata].iter().map(|text| text.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_that_ended_while_it_was_being_reported_as_open_has_ended() {
        let open: Device = Device { connected_unix_ms: 1, last_contact_unix_ms: 9, ..Device::default() };
        let ended = Device { last_contact_unix_ms: 8, ended: Some("client_left".into()), ..open.clone() };
        assert_eq!([open.clone().merge(ended.clone()), ended.clone().merge(open)], [ended.clone(), ended]);
    }
}
