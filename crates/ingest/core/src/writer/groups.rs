//! Keeps [groups](crate::groups) in step with their members' records, and settles them.

use bucketsync_model::codec::Malformed;
use bucketsync_row_index::{Key, TableId, Value};
use bucketsync_rules::GroupPlan;
use itertools::{EitherOrBoth, Itertools};

use super::SourceWriter;
use crate::IndexError;
use crate::groups::{Group, Turn};
use crate::index::marks::{Marks, Membership};
use crate::index::record::{DefinitionId, RowRecord};
use crate::rows::new_row::NewRow;
use crate::rows::outputs::Outputs;
use crate::rows::rules::Rules;
use crate::stop::Result;

const NO_GROUP: Malformed = Malformed("a row is a member of a group that does not have it");

impl SourceWriter<'_> {
    /// The groups that change if a row goes from its `earlier` memberships to the `next`, as they then are. It only reads.
    pub(super) fn regroup(
        &self,
        row: Key,
        earlier: &[Membership],
        next: &[Membership],
        mut new_groups: Vec<Group>,
    ) -> Result<Vec<Group>> {
        let (read, mut changed) = (&|key: Key| self.overlay.get(key.into()), Vec::new());
        for pair in earlier.iter().merge_join_by(next, |a, b| a.group.cmp(&b.group)) {
            let mut group = match pair {
                EitherOrBoth::Both(was, is) if was == is => continue,
                EitherOrBoth::Both(was, _) | EitherOrBoth::Left(was) => {
                    let mut group = Group::load(was.group, read)?.ok_or(NO_GROUP)?;
                    group.remove(row, was, read)?;
                    group
                }
                EitherOrBoth::Right(is) => new_groups.swap_remove(
                    new_groups.iter().position(|it| it.key() == is.group).expect("it has been read"),
                ),
            };
            pair.right().map_or(Ok(()), |is| group.add(row, is, read))?;
            changed.push(group);
        }
        Ok(changed)
    }

    /// Stores groups that have changed, and has them settled. Returns whether any of them is served.
    pub(super) fn write_groups(&mut self, rules: &Rules, changed: Vec<Group>) -> bool {
        let mut is_visible = false;
        for group in changed {
            let is_active = rules.target(group.definition).map(|it| it.is_active);
            // Of a retired definition's group, only the totals are left to clear away. An erasure does not wait for what is unserved.
            if !group.shows_all() && (is_active.is_some() || group.has_totals()) {
                self.intake_mut().backlog.add(group.key(), is_active.unwrap_or(true));
            }
            is_visible |= is_active == Some(true);
            group.store(|key, value| self.overlay.put(key, value));
        }
        is_visible
    }

    /// Writes one row towards settling a group. Returns whether it is settled.
    pub(super) fn settle(&mut self, key: Key) -> Result<bool> {
        let (rules, read) = (self.intake().rules.clone(), &|key: Key| self.overlay.get(key.into()));
        let group = Group::load(key, read)?.filter(|it| rules.joins().has(it.definition));
        match group {
            Some(group) if !group.has_totals() => match group.next_turn(read)? {
                Some(turn) => self.take_turn(&rules, group, turn).map(|()| false),
                None => Ok(true),
            },
            _ => self.write_totals(&rules, key.totals(), group).map(|()| true),
        }
    }

    /// Shows or hides one member.
    fn take_turn(&mut self, rules: &Rules, mut group: Group, Turn { row, from, to }: Turn) -> Result {
        let (bytes, read) = (self.get(row)?, &|key: Key| self.overlay.get(key.into()));
        let stored = RowRecord::decode(&bytes)?;
        let mut marks = Marks::decode(stored.marks)?;
        group.remove(row, &from, read)?;
        group.add(row, &to, read)?;
        *marks.memberships.iter_mut().find(|it| **it == from).ok_or(NO_GROUP)? = to;
        group.store(|key, value| self.overlay.put(key, value));
        let (marks, stored) = (marks.encode(), stored.shortened());
        self.replace(row, &stored, &RowRecord { marks: &marks, ..stored.clone() });
        let marks = self.place_again(rules, row)?;
        self.count_placed_marks(marks + 1);
        Ok(())
    }

    /// A group's totals are a row like any other, which follows its joins. It goes with the group's last member.
    fn write_totals(&mut self, rules: &Rules, key: Key, group: Option<Group>) -> Result {
        let (bytes, mut outputs) = (self.get(key)?, Outputs::default());
        if let Some(group) = &group
            && let query = rules.joins().query(group.definition, 0)
            && let (Some(GroupPlan::Totals(form)), Some(target)) =
                (&query.group, rules.target(group.definition))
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
            };
            outputs.push(key, "", target, output);
        }
        let all = 0..outputs.count();
        let new =
            NewRow { is_conditional: outputs.are_conditional(all.clone()), copies: 1, ..NewRow::none() };
        self.write(rules, "", key, &RowRecord::decode(&bytes)?, new.with_outputs(outputs.get(all)))?;
        self.count_placed_marks(1);
        Ok(())
    }

    /// As far as the log has applied them.
    pub fn records_of_totals(
        &self,
    ) -> impl Iterator<Item = std::result::Result<(Key, Value), IndexError>> + use<> {
        self.overlay.index().records(TableId::TOTALS)
    }

    /// For `verify`: the served definitions in which one of a row's groups lacks it, shows the wrong members or has sent other totals than it has.
    pub fn unsound_groups(&self, rules: &Rules, row: Key, marks: &Marks) -> Result<Vec<DefinitionId>> {
        let (read, mut unsound) = (&|key: Key| self.overlay.get(key.into()), Vec::new());
        for member in &marks.memberships {
            let mut group = Group::load(member.group, read)?.ok_or(NO_GROUP)?;
            if !rules.target(group.definition).is_some_and(|it| it.is_active) {
                continue;
            }
            if !group.has(row, member, read)?
                || group.next_turn(read)?.is_some()
                || !self.has_sent_totals(rules, &group)?
            {
                unsound.push(group.definition);
            }
        }
        Ok(unsound)
    }

    fn has_sent_totals(&self, rules: &Rules, group: &Group) -> Result<bool> {
        let query = rules.joins().query(group.definition, 0);
        let Some(GroupPlan::Totals(form)) = &query.group else { return Ok(true) };
        let (key, (_, object_id, data)) =
            (group.key().totals(), group.totals_row(form, &|key| self.overlay.get(key.into()))?);
        let (bytes, mut subkey) = (self.get(key)?, String::new());
        key.write_subkey(0, &mut Vec::new(), &mut subkey);
        let row =
            bucketsync_model::Row { object_type: &form.object_type, object_id, subkey: &subkey, data: &data };
        Ok(!bytes.is_empty()
            && RowRecord::decode(&bytes)?.outputs.iter().all(|it| it.put.digest == row.digest()))
    }
}
