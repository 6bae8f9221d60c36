//! How long a node that could make a cold start has waited for the voters that hold more.

use std::time::Duration;

use crate::{Name, State, View};

/// After this, news no longer restarts the wait. A better voter may be trying in vain for ever.
const LONGEST_WAIT: Duration = Duration::from_secs(15);

/// Time that was spent waiting for one thing is no reason to give up on the next. So the wait starts again when the record
/// changes, or when a better voter appears, falls silent or takes a step.
#[derive(Debug)]
pub struct Candidacy<N = String> {
    news: News<N>,
    news_at: Duration,
}

#[derive(Debug, PartialEq)]
struct News<N> {
    incarnation: Option<u64>,
    better_voters: Vec<(N, State)>,
}

impl<N: Name> News<N> {
    fn of(view: &View<N>) -> Self {
        let better = view.survey.possible_leaders().filter(|(_, it)| it.rank() > view.own.rank());
        Self {
            incarnation: view.record.ok().flatten().map(|record| record.incarnation),
            better_voters: better.map(|(name, it)| (name.clone(), it.state.clone())).collect(),
        }
    }
}

impl<N: Name> Candidacy<N> {
    /// Begins with the view that made the node a candidate.
    pub fn new(view: &View<N>) -> Self {
        Self { news: News::of(view), news_at: Duration::ZERO }
    }

    /// The figure for [`View::waited`], when the node has been a candidate for `age`.
    pub fn waited(&mut self, view: &View<N>, age: Duration) -> Duration {
        let news = News::of(view);
        if news != self.news {
            (self.news, self.news_at) = (news, age);
        }
        if age < LONGEST_WAIT { age.saturating_sub(self.news_at) } else { age }
    }
}
