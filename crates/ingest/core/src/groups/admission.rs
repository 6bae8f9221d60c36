//! Works out which groups a row's drafts make it a member of, and so which of the drafts are to be placed. It only reads.

use std::borrow::Cow;

use bucketsync_model::Period;
use bucketsync_row_index::Key;
use bucketsync_rules::{GroupMember, GroupPlan, UNKNOWN_ROW};

use super::{Group, OpenGroups, Read, Result};
use crate::index::marks::{GroupRole, Mark, Marks, Membership};
use crate::index::record::DefinitionId;
use crate::placement::Draft;
use crate::rows::room::CROWDED;
use crate::rows::rules::Rules;

/// Of one row, as by the elements of an array. Each rewrites a few kilobytes, and all have to fit one entry.
const MAX_GROUPS: usize = 1000;
const TOO_MANY_GROUPS: &str = "it is in over 1,000 groups";

pub struct Admission<'a> {
    pub rules: &'a Rules,
    pub groups: &'a OpenGroups,
    pub read: Read<'a>,
    pub seed: u64,
    pub clock: i64,
    pub row: Key,
    /// As they were after the row was last placed.
    pub marks: &'a Marks,
}

/// The groups that a row is to be in.
#[derive(Default)]
pub struct Joining {
    /// By group.
    pub memberships: Vec<Membership>,
    /// Those that it is not in yet and that had to be read or made, as they are without it.
    pub new_groups: Vec<Group>,
    /// When a draft that is not placed begins or ends.
    pub due: Option<Mark>,
    pub failures: Vec<(&'static str, DefinitionId)>,
}

impl Admission<'_> {
    /// Leaves the drafts that are to be placed, sorted and with just their buckets' parameters.
    pub fn admit(&self, drafts: &mut Vec<Draft>) -> Result<Joining> {
        let mut joining = Joining::default();
        if drafts.iter().all(|it| GroupMember::of(it.parameters).is_none()) {
            return Ok(joining);
        }
        // The active config comes first, so no other takes its groups.
        let (served, others): (Vec<_>, Vec<_>) = drafts.drain(..).partition(|it| self.is_served(it));
        for draft in served.into_iter().chain(others) {
            let Some(member) = GroupMember::of(draft.parameters) else {
                drafts.push(draft);
                continue;
            };
            if draft.period.contains(self.clock) {
                let in_bucket = Draft { parameters: member.parameters, ..draft };
                let placed = match self.join(&draft, member, &mut joining)? {
                    // A row that cannot be sent only keeps its place from the others.
                    Some(role) => {
                        (role == GroupRole::Shown && draft.data != UNKNOWN_ROW).then_some(in_bucket)
                    }
                    None => Some(Draft { data: UNKNOWN_ROW, ..in_bucket }),
                };
                if let Some(placed) = placed {
                    drafts.push(placed);
                    continue;
                }
            }
            let edges = [draft.period.from, draft.period.until].into_iter();
            let due = edges.filter(|&edge| self.clock < edge && edge < Period::ALWAYS.until).map(Mark::Due);
            joining.due = due.chain(joining.due).min();
        }
        drafts.sort_unstable();
        joining.memberships.sort_unstable_by_key(|it| it.group);
        Ok(joining)
    }

    fn is_served(&self, draft: &Draft) -> bool {
        self.rules.target(draft.definition).is_some_and(|it| it.is_active)
    }

    /// `None` if the row has no room for the group.
    ///
    /// A row that stays in its group keeps its role until the group is settled, so an edit of a shown row costs one op.
    fn join(&self, draft: &Draft, member: GroupMember, joining: &mut Joining) -> Result<Option<GroupRole>> {
        let (definition, values) = (draft.definition, member.values());
        let plan =
            self.rules.joins().query(definition, draft.query).group.as_ref().expect("its query has groups");
        let key = match plan {
            GroupPlan::First(_) => Key::group(self.seed, definition, &[member.group]),
            GroupPlan::Totals(_) => {
                Key::group(self.seed, definition, &[member.group, draft.object_id, draft.data])
            }
        };
        if let Some(joined) = joining.memberships.iter().find(|it| it.group == key) {
            return Ok(Some(joined.role));
        }
        if joining.memberships.len() == MAX_GROUPS {
            joining
                .failures
                .push((if self.is_served(draft) { TOO_MANY_GROUPS } else { CROWDED }, definition));
            return Ok(None);
        }
        let role = match self.marks.membership(key) {
            Some(earlier) => earlier.role,
            None => {
                let group = self.groups.get(key, self.read)?.unwrap_or_else(|| {
                    Cow::Owned(match plan {
                        GroupPlan::First(limit) => Group::ranked(key, definition, *limit),
                        GroupPlan::Totals(_) => {
                            Group::counted(key, definition, [member.parameters, draft.object_id, draft.data])
                        }
                    })
                });
                let role = match plan {
                    GroupPlan::Totals(_) => GroupRole::Counted,
                    _ if group.shows_at_once(self.row, &values, self.read)? => GroupRole::Shown,
                    _ => GroupRole::Hidden,
                };
                if let Cow::Owned(group) = group {
                    joining.new_groups.push(group);
                }
                role
            }
        };
        joining.memberships.push(Membership { group: key, role, values });
        Ok(Some(role))
    }
}
