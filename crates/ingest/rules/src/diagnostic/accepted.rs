//! What a config accepts for good by a comment: warnings, and the absence of fields.
//! Unlike a key, a comment is taken by every service and release.

use std::ops::Range;

/// The words of each such comment, and the lines that it covers.
#[derive(Clone)]
pub struct Accepted<'a>(Vec<(&'a str, Range<usize>)>);

impl<'a> Accepted<'a> {
    pub fn by(config: &'a str) -> Self {
        Self::under("accept-warning:", config)
    }

    /// A comment that is not indented covers the whole config. Any other covers the entry that follows it.
    pub(crate) fn under(directive: &str, config: &'a str) -> Self {
        let mut all: Vec<(_, Range<_>)> = Vec::new();
        let (mut waiting, mut open) = (Vec::new(), Vec::<(usize, usize)>::new());
        for (line, number) in config.trim_start_matches('\u{feff}').lines().zip(1..) {
            let content = line.trim_start();
            let indent = line.len() - content.len();
            if let Some(comment) = content.strip_prefix('#') {
                let words = comment.trim_start().strip_prefix(directive).unwrap_or_default().trim();
                if !words.is_empty() {
                    waiting.extend((indent > 0).then_some(all.len()));
                    all.push((words, if indent > 0 { number..usize::MAX } else { 0..usize::MAX }));
                }
            } else if !content.is_empty() {
                while let Some((nth, _)) = open.pop_if(|(_, depth)| *depth >= indent) {
                    all[nth].1.end = number;
                }
                open.extend(waiting.drain(..).map(|nth| (nth, indent)));
            }
        }
        Self(all)
    }

    /// The names, between commas, in the comments that cover a line.
    pub(crate) fn names(&self, line: usize) -> impl Iterator<Item = &'a str> {
        let covering = self.0.iter().filter(move |(_, lines)| lines.contains(&line));
        covering.flat_map(|(words, _)| words.split(',')).map(str::trim)
    }

    pub fn covers(&self, line: usize, warning: &str) -> bool {
        self.0.iter().any(|(words, lines)| lines.contains(&line) && warning.contains(words))
    }
}

#[cfg(test)]
mod tests {
    use crate::Plan;

    fn warned_lines(top: &str, inner: &str) -> Vec<usize> {
        let query = "query: SELECT * FROM t WHERE a = subscription.parameter('a')";
        let config = format!(
            "{top}\nconfig: {{edition: 3}}\nstreams:\n  {inner}\n  one:\n    {query}\n  two:\n    {query}"
        );
        Plan::compile(&config).unwrap().warnings().iter().map(|it| it.place.line).collect()
    }

    #[test]
    fn a_comment_accepts_only_warnings_with_its_words_in_what_it_covers() {
        assert_eq!(warned_lines("", ""), [6, 8]);
        assert_eq!(warned_lines("# accept-warning:", "# accept-warning: something else"), [6, 8]);
        assert_eq!(warned_lines("", "# accept-warning: any user"), [8]);
        assert!(warned_lines("# accept-warning: any user", "").is_empty());
    }
}
