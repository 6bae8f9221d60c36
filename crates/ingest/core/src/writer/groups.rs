//! Keeps [groups](crate::groups) in step with their members' records, and settles them.

use std::borrow::Cow;

use bucketsync_model::codec::Malformed;
use bucketsync_row_index::Key;
use bucketsync_rules::GroupPlan;
use itertools::Itertools;

use super::{SourceWriter, Writer};
use crate::groups::{Group, Turn};
use crate::index::marks::{Marks, Membership};
use crate::index::record::RowRecord;
use crate::rows::new_row::NewRow;
use crate::rows::outputs::Outputs;
use crate::rows::rules::Rules;
use crate::stop::Result;

const NO_GROUP: Malformed = Malformed("a row is a member of a group that does not have it");

impl SourceWriter<'_> {
    /// Takes a row from its `earlier` memberships to the `next`, and has the groups settled. Returns whether a served one has changed.
    pub(super) fn regroup(
        &mut self,
        rules: &Rules,
        row: Key,
        earlier: &[Membership],
        next: &[Membership],
        mut new_groups: Vec<Group>,
    ) -> Result<bool> {
        let mut is_visible = false;
        for pair in earlier.iter().merge_join_by(next, |a, b| a.group.cmp(&b.group)) {
            let (key, (was, is)) = (pair.clone().into_left().group, pair.left_and_right());
            if was == is {
                let is_copied = || self.source().tables.get(&row.table()).is_some_and(|it| it.need.is_some());
                if rules.overlaps().has_rival_totals() && is_copied() {
                    self.note_copied_member(rules, key)?;
                }
                continue;
            }
            let known =
                new_groups.iter().position(|it| it.key() == key).map(|nth| new_groups.swap_remove(nth));
            let group = match (was, is) {
                (Some(was), None) => self.leave_group(rules, row, was)?,
                _ => Some(self.move_member(row, was, is, (key, known))?),
            };
            let Some(group) = group else { continue };
            let is_active = rules.target(group.definition).map(|it| it.is_active);
            // Of a retired definition's group, only the totals are left to clear away. An erasure does not wait for what is unserved.
            if !group.shows_all() && (is_active.is_some() || group.has_totals()) {
                self.intake_mut().backlog.add(key, is_active.unwrap_or(true));
            }
            is_visible |= is_active == Some(true);
        }
        Ok(is_visible)
    }

    /// A retired definition's group may be damaged, or missing, since a rebuild is how those are mended.
    fn leave_group(&mut self, rules: &Rules, row: Key, member: &Membership) -> Result<Option<&Group>> {
        let Writer { groups, overlay, .. } = &mut **self;
        let read = &|key: Key| overlay.get(key.into());
        let known = match groups.get(member.group, read)? {
            None => return Ok(None),
            Some(Cow::Owned(group)) => Some(group),
            Some(Cow::Borrowed(_)) => None,
        };
        let leave = |group: &mut Group| match rules.target(group.definition) {
            Some(_) => group.remove(row, member, read),
            None => group.discard(row, member, read),
        };
        Ok(Some(groups.edit(member.group, known, read, leave)?))
    }

    fn move_member(
        &mut self,
        row: Key,
        was: Option<&Membership>,
        is: Option<&Membership>,
        (key, known): (Key, Option<Group>),
    ) -> Result<&Group> {
        let Writer { groups, overlay, .. } = &mut **self;
        let read = &|key: Key| overlay.get(key.into());
        Ok(groups.edit(key, known, read, |group| {
            was.map_or(Ok(()), |was| group.remove(row, was, read))?;
            is.map_or(Ok(()), |is| group.add(row, is, read))
        })?)
    }

    /// Its place in the group stays the same.
    pub(super) fn rename_member(&mut self, from: Key, to: Key, member: &Membership) -> Result {
        let Writer { groups, overlay, .. } = &mut **self;
        let read = &|key: Key| overlay.get(key.into());
        groups.edit(member.group, None, read, |group| {
            group.add(to, member, read)?;
            group.remove(from, member, read)
        })?;
        Ok(())
    }

    /// While a copy fills definitions that are not served yet, their groups wait. Settling them after each chunk would show, and then hide,
    /// nearly every row of a table that is read from the oldest to the newest.
    pub fn defer_unserved_groups(&mut self, defers: bool) {
        self.intake_mut().backlog.defer_groups(defers);
    }

    /// Writes one row towards settling a group. Returns whether it is settled.
    pub(super) fn settle(&mut self, key: Key) -> Result<bool> {
        let (rules, read) = (self.intake().rules.clone(), &|key: Key| self.overlay.get(key.into()));
        let group = self.groups.get(key, read)?.filter(|it| rules.joins().has(it.definition));
        match group {
            Some(group) if !group.has_totals() => match group.next_turn(read)? {
                Some(turn) => self.take_turn(&rules, turn).map(|()| false),
                None => Ok(true),
            },
            _ => {
                let outputs = group.map(|it| self.row_of_totals(&rules, &it)).transpose()?;
                self.write_totals(&rules, key.totals(), &outputs.unwrap_or_default()).map(|()| true)
            }
        }
    }

    /// Shows or hides one member. To place a row costs as much as it has groups, so it takes its turns in all that are being settled.
    fn take_turn(&mut self, rules: &Rules, Turn { row, from, to }: Turn) -> Result {
        self.move_member(row, Some(&from), Some(&to), (from.group, None))?;
        let bytes = self.get(row)?;
        let stored = RowRecord::decode(&bytes)?;
        let mut marks = Marks::decode(stored.marks)?;
        *marks.memberships.iter_mut().find(|it| **it == from).ok_or(NO_GROUP)? = to;
        for member in marks.memberships.iter_mut().filter(|it| it.group != from.group) {
            if !self.intake().backlog.is_in_pass(member.group) {
                continue;
            }
            let read = &|key: Key| self.overlay.get(key.into());
            let group = self.groups.get(member.group, read)?.ok_or(NO_GROUP)?;
            if let Some(role) =
                group.later_role(row, member, read)?.filter(|_| rules.joins().has(group.definition))
            {
                let was = Membership { role: std::mem::replace(&mut member.role, role), ..member.clone() };
                self.move_member(row, Some(&was), Some(member), (was.group, None))?;
            }
        }
        let (marks, stored) = (marks.encode(), stored.shortened());
        self.replace(row, &stored, &RowRecord { marks: &marks, ..stored.clone() })?;
        let marks = self.place_again(rules, row)?;
        self.count_placed_marks(marks + 1);
        Ok(())
    }

    /// It has yet to follow its joins. A ranked group has none.
    pub fn row_of_totals(&self, rules: &Rules, group: &Group) -> Result<Outputs> {
        let (query, mut outputs) = (rules.joins().query(group.definition, 0), Outputs::default());
        if let (Some(GroupPlan::Totals(form)), Some(target)) = (&query.group, rules.target(group.definition))
        {
            let (parameters, object_id, data) =
                group.totals_row(form, &|key| self.overlay.get(key.into()))?;
            let output = bucketsync_rules::Output {
                definition: 0,
                query: 0,
                parameters,
                object_type: &form.object_type,
                object_id,
                discriminator: 0,
                data: &data,
                is_joined: !query.hops.is_empty(),
                hides_key: false,
            };
            outputs.push(group.key().totals(), "", target, output);
        }
        Ok(outputs)
    }

    /// A group's totals are a row like any other. It goes with the group's last member.
    fn write_totals(&mut self, rules: &Rules, key: Key, outputs: &Outputs) -> Result {
        let (bytes, all) = (self.get(key)?, 0..outputs.count());
        let new =
            NewRow { is_conditional: outputs.are_conditional(all.clone()), copies: 1, ..NewRow::none() };
        self.write(rules, "", key, &RowRecord::decode(&bytes)?, new.with_outputs(outputs.get(all)))?;
        self.count_placed_marks(1);
        Ok(())
    }

    /// For `verify`. `None` if the group has no member.
    pub fn group(&self, key: Key) -> Result<Option<Group>> {
        Ok(self.groups.get(key, &|key: Key| self.overlay.get(key.into()))?.map(Cow::into_owned))
    }

    /// For `verify`: whether a group has this member where its record says, and shows the right members.
    pub fn is_in_order(&self, group: &mut Group, row: Key, member: &Membership) -> Result<bool> {
        let read = &|key: Key| self.overlay.get(key.into());
        Ok(group.has(row, member, read)? && group.next_turn(read)?.is_none())
    }
}

impl Writer {
    /// Whether a definition that is not served yet has a group to settle. All checkpoints would wait for that once it is.
    pub fn has_unserved_groups(&self) -> bool {
        self.intakes.iter().any(|it| it.backlog.has_unserved_groups())
    }
}
