//! Other ways to write the drawn queries: with fewer parentheses, and as a refusal advises.

use bucketsync_rules::Diagnostic;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::verdict::{Case, Question};
use crate::service::Request;

/// The cases whose query the source can be asked word for word.
pub fn verbatim(cases: &[Case<String>]) -> impl Iterator<Item = &Case<String>> {
    cases.iter().filter(|it| it.request.query == it.question.exact)
}

/// The case with another query, which the source is asked too.
pub fn with_query(case: &Case<String>, query: String) -> Case<String> {
    let question = Question { exact: query.clone(), least: None };
    let request = Request { query, edition: case.request.edition, claims: case.request.claims.clone() };
    Case { request, question, is_everyday: false }
}

/// A query that has lost some parentheses may mean something else, but must mean the same to the source.
pub fn without_parentheses(cases: &[Case<String>], seed: u64) -> Vec<Case<String>> {
    let mut random = StdRng::seed_from_u64(seed);
    let stripped = verbatim(cases).filter(|it| it.question.least.is_none()).filter_map(|case| {
        let (query, mut open, mut dropped) = (&case.request.query, Vec::new(), Vec::new());
        for (at, bracket) in query.match_indices(['(', ')']) {
            if bracket == "(" {
                open.push(at);
            } else if let Some(start) =
                open.pop().filter(|it| only_groups(query, *it) && random.random_ratio(2, 3))
            {
                dropped.extend([start, at]);
            }
        }
        let kept = query.char_indices().filter(|(at, _)| !dropped.contains(at)).map(|it| it.1);
        (!dropped.is_empty()).then(|| with_query(case, kept.collect()))
    });
    stripped.collect()
}

/// Whether the parenthesis at this place opens no call, list, subquery or constant.
fn only_groups(query: &str, at: usize) -> bool {
    let before = &query[..at];
    before.ends_with([' ', '('])
        && !before.ends_with(" IN ")
        && !query[at..].starts_with("(SELECT")
        && before.matches('\'').count().is_multiple_of(2)
}

/// The query with each expression that the refusal prints in place of the column that it blames.
pub fn as_advised(query: &str, Diagnostic { message, fix, .. }: &Diagnostic) -> Vec<String> {
    let Some((column, _)) = message.strip_prefix('`').and_then(|it| it.split_once("` has the type")) else {
        return Vec::new();
    };
    let is_a_value = |it: &&str| !it.contains(['…', '=', '<']) && !it.contains(" IN ") && !it.contains(" > ");
    let forms = fix.split('`').skip(1).step_by(2).filter(is_a_value).filter(|it| words(it).contains(&column));
    let applied = forms.map(|form| {
        let filled =
            |name: &str| String::from_iter(words(form).map(|it| if it == column { name } else { it }));
        let is_the_column = |it: &str| it.rsplit('.').next() == Some(column);
        String::from_iter(
            words(query).map(|it| if is_the_column(it) { format!("({})", filled(it)) } else { it.into() }),
        )
    });
    applied.collect()
}

/// Names, with any qualifier, and what lies between them.
fn words(text: &str) -> impl Iterator<Item = &str> {
    let is_of_a_name = |byte: &u8| byte.is_ascii_alphanumeric() || b"_.".contains(byte);
    text.as_bytes()
        .chunk_by(move |a, b| is_of_a_name(a) == is_of_a_name(b))
        .map(|it| str::from_utf8(it).unwrap())
}
