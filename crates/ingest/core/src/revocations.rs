//! Logs an operator's orders to cut off a user or device. They need neither the source nor a checkpoint.
//!
//! The source's record is given a copy afterwards, for nodes that lose their disks or are restored.

use bucketsync_model::{Revocation, Revocations};
use itertools::Itertools;

use crate::api::request::{Responder, RevokeRequest};
use crate::stop::Result;
use crate::writer::Writer;
use crate::{Refusal, Reply};

const MAX_ID_BYTES: usize = 1024;

#[derive(Default)]
pub struct Revoker {
    /// Whether the log has orders that the record may lack, and that are not being written.
    is_due: bool,
    is_writing: bool,
    /// They are answered once the record has every order.
    waiting: Vec<Responder>,
}

impl Revoker {
    pub fn order(&mut self, writer: &mut Writer, request: RevokeRequest, responder: Responder) -> Result {
        match next_orders(&writer.revocations()?, request, writer.now.unix_ms()) {
            Ok(orders) => {
                let first = orders[0].clone();
                writer.revoke(orders.into())?;
                writer.when_committed(move |_| _ = responder.send(Ok(Reply::Revocation(first))));
                self.is_due = true;
            }
            Err(why) => _ = responder.send(Err(Refusal::Invalid(why))),
        }
        Ok(())
    }

    /// At each connect, and so before a cold start serves: logs the orders that only the record has.
    pub fn take_up(&mut self, writer: &mut Writer, recorded: Revocations) -> Result {
        let logged = writer.revocations()?;
        let both = logged.merged(&recorded);
        (self.is_due, self.is_writing) = (both != recorded || !self.waiting.is_empty(), false);
        if both == logged { Ok(()) } else { writer.revoke(recorded) }
    }

    pub fn await_record(&mut self, responder: Responder) {
        self.waiting.retain(|earlier| !earlier.is_closed());
        self.waiting.push(responder);
        self.is_due |= !self.is_writing;
    }

    /// What to merge into the record, if anything.
    pub fn take_write(&mut self, writer: &Writer) -> Result<Option<Revocations>> {
        if self.is_writing || !self.is_due {
            return Ok(None);
        }
        (self.is_due, self.is_writing) = (false, true);
        writer.revocations().map(Some)
    }

    pub fn note_written(&mut self, keeps_record: bool) {
        self.is_writing = false;
        if !self.is_due {
            let none = || Refusal::Unavailable("the source keeps no record for us".into());
            for responder in self.waiting.drain(..) {
                _ = responder.send(keeps_record.then_some(Reply::Noted).ok_or_else(none));
            }
        }
    }
}

/// One order for each device that the request names, or else one for the user. If any is refused, all are.
fn next_orders(list: &Revocations, request: RevokeRequest, now_ms: u64) -> Result<Vec<Revocation>, String> {
    let clients = [request.client_id.as_ref()].into_iter().chain(request.other_client_ids.iter().map(Some));
    let orders: Vec<_> =
        clients.unique().map(|id| next_order(list, &request, id.cloned(), now_ms)).try_collect()?;
    let is_new = |order: &&Revocation| {
        order.is_in_force
            && !list.get(&order.user_id, order.client_id.as_deref()).is_some_and(|it| it.is_in_force)
    };
    let added: usize = orders.iter().filter(is_new).map(Revocation::size).sum();
    if added > 0 && added + list.in_force().map(Revocation::size).sum::<usize>() > Revocations::MAX_BYTES {
        return Err(
            "the list of revocations is full; undo those of users who can no longer get a token".into()
        );
    }
    Ok(orders)
}

fn next_order(
    list: &Revocations,
    request: &RevokeRequest,
    client_id: Option<String>,
    now_ms: u64,
) -> Result<Revocation, String> {
    let (user_id, refuse_tokens, undo) = (request.user_id.clone(), request.refuse_tokens, request.undo);
    if user_id.len().max(client_id.as_ref().map_or(0, String::len)) > MAX_ID_BYTES {
        return Err(format!("a user or client id is over {MAX_ID_BYTES} bytes"));
    } else if undo && refuse_tokens {
        return Err("an undo refuses no tokens".into());
    }
    let earlier = list.get(&user_id, client_id.as_deref());
    if undo && earlier.is_none() {
        return Err("there is no such revocation; `bucketsync devices revoked` lists them".into());
    }
    let unix_ms = earlier.map_or(now_ms, |earlier| now_ms.max(earlier.unix_ms + 1));
    let tokens_until_unix_ms = match (undo, refuse_tokens) {
        (true, _) => None,
        (_, true) => Some(unix_ms + Revocation::MAX_ISSUER_LEAD.as_millis() as u64),
        _ => earlier.and_then(|earlier| earlier.tokens_until_unix_ms),
    };
    Ok(Revocation { user_id, client_id, unix_ms, is_in_force: !undo, tokens_until_unix_ms })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request(user: &str) -> RevokeRequest {
        RevokeRequest { user_id: user.into(), ..RevokeRequest::default() }
    }

    fn next_order(list: &Revocations, request: RevokeRequest, now_ms: u64) -> Result<Revocation, String> {
        Ok(next_orders(list, request, now_ms)?.remove(0))
    }

    #[test]
    fn several_devices_get_their_orders_together_or_not_at_all() {
        let of = |others: &[&str], undo| RevokeRequest {
            client_id: Some("a".into()),
            other_client_ids: others.iter().map(|&it| it.into()).collect(),
            undo,
            ..request("ann")
        };
        let orders = next_orders(&Revocations::default(), of(&["b", "a"], false), 1).unwrap();
        assert_eq!(Vec::from_iter(orders.iter().flat_map(|it| &it.client_id)), ["a", "b"]);
        let list = orders.into();
        assert!(next_orders(&list, of(&["b", "c"], true), 2).is_err());
        assert!(next_orders(&list, of(&["b"], true), 2).unwrap().iter().all(|it| !it.is_in_force));
    }

    #[test]
    fn an_order_outranks_the_last_though_the_clock_went_back_and_only_an_undo_trusts_old_tokens_again() {
        let first = RevokeRequest { refuse_tokens: true, ..request("ann") };
        let list = vec![next_order(&Revocations::default(), first, 500).unwrap()].into();
        let again = next_order(&list, request("ann"), 100).unwrap();
        assert_eq!((again.unix_ms, again.tokens_until_unix_ms), (501, Some(30_500)));
        let undone = next_order(&list, RevokeRequest { undo: true, ..request("ann") }, 100).unwrap();
        assert_eq!((undone.unix_ms, undone.is_in_force, undone.tokens_until_unix_ms), (501, false, None));
        assert!(next_order(&list, RevokeRequest { undo: true, ..request("bo") }, 900).is_err());
    }

    #[test]
    fn a_full_list_takes_no_new_subject_but_can_still_be_changed() {
        let user = |n| format!("{n:0896}");
        let order = |n| next_order(&Revocations::default(), request(&user(n)), 1).unwrap();
        let list = Vec::from_iter((0..Revocations::MAX_BYTES / 1024).map(order)).into();
        assert!(next_order(&list, request("new"), 2).unwrap_err().contains("full"));
        next_order(&list, RevokeRequest { refuse_tokens: true, ..request(&user(7)) }, 2).unwrap();
        next_order(&list, RevokeRequest { undo: true, ..request(&user(7)) }, 2).unwrap();
    }
}
