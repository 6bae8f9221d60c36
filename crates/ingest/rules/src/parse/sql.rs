//! Parses one query, and maps places in it back to the YAML that it was written in.

use std::sync::Arc;

use sqlparser::ast::{Ident, Query, Spanned};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{self, Location, Token, TokenWithSpan, Tokenizer, Whitespace};

use super::grammar::Grammar;
use crate::diagnostic::report::{Checked, Problem, Span};
use crate::dialect::Revision;

const MAX_QUERY_BYTES: usize = 64 << 10;
const MAX_NAME_BYTES: usize = 255;
const MAX_NESTING: usize = 64;

/// Names that Postgres allows for columns and tables, and that the parser would take for other dialects' syntax.
const PLAIN_NAMES: [Keyword; 8] = {
    use Keyword::*;
    [CONNECT, FORMAT, INTERVAL, OPEN, OUTPUT, PARTITION, SETTINGS, TOP]
};

/// Stands in for the columns of `SELECT WHERE …`, which the parser cannot do without.
pub const NO_COLUMNS: &str = "";

pub struct Sql {
    pub query: Box<Query>,
    pub text: Arc<str>,
    /// Where a comment hides a part of the query.
    pub hidden: Option<Problem>,
    /// The names that follow `FROM` or `JOIN`.
    pub read_names: Vec<String>,
    map: SourceMap,
}

impl Sql {
    pub fn whole(&self) -> Span {
        self.map.characters.first().map_or(0, |first| first.start)..self.map.end
    }

    /// Takes time in proportion to the size of `node`.
    pub fn span(&self, node: &impl Spanned) -> Span {
        self.locate(node.span())
    }

    pub fn locate(&self, span: tokenizer::Span) -> Span {
        self.map.span(span).unwrap_or_else(|| self.whole())
    }
}

/// Unquoted names fold to lower case, as in Postgres.
pub fn name(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

/// `written` is where `text` stands in `config`, with its quotes or indentation.
pub fn parse(text: &str, config: &str, written: Span, revision: Revision) -> Checked<Sql> {
    if text.len() > MAX_QUERY_BYTES {
        return Err(Problem::new(
            written,
            "the query is over 64 KiB",
            "move long lists of values into a table",
        ));
    }
    let map = SourceMap::new(text, config, written.clone());
    let syntax_error = |at: Location, message: &str| {
        let span = map.span(tokenizer::Span::new(at, at)).unwrap_or(map.end..map.end);
        Problem::new(
            span,
            format!("cannot parse the query: {message}"),
            "write one SELECT in Postgres's syntax",
        )
    };

    let grammar = Grammar(revision);
    let mut tokens = Tokenizer::new(&grammar, text)
        .tokenize_with_location()
        .map_err(|error| syntax_error(error.location, &error.message))?;
    let comments = tokens.iter().try_for_each(|token| check_comment(token, &map, config));
    let hidden = comments.and(check_end(config, written)).err().filter(|_| revision != Revision::Original);
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let (mut precedes_text, mut precedes_by) = (false, false);
    for TokenWithSpan { token, .. } in tokens.iter_mut().rev() {
        if let Token::Word(word) = token
            && PLAIN_NAMES.contains(&word.keyword)
            && !precedes_text
            && !(precedes_by && word.keyword == Keyword::PARTITION)
        {
            word.keyword = Keyword::NoKeyword;
        }
        precedes_text = matches!(token, Token::SingleQuotedString(_));
        precedes_by = matches!(token, Token::Word(word) if word.keyword == Keyword::BY);
    }
    let is_long = |token: &&TokenWithSpan| matches!(&token.token, Token::Word(word) if word.value.len() > MAX_NAME_BYTES);
    if let Some(token) = tokens.iter().find(is_long) {
        return Err(syntax_error(token.span.start, "the name is over 255 bytes"));
    }
    if keyword(tokens.first()) == Keyword::SELECT
        && (tokens.len() == 1 || keyword(tokens.get(1)) == Keyword::WHERE)
    {
        tokens.insert(1, TokenWithSpan::wrap(Token::Placeholder(NO_COLUMNS.into())));
    }

    let read_names =
        Vec::from_iter(tokens.windows(2).filter_map(|pair| match (keyword(pair.first()), &pair[1].token) {
            (Keyword::FROM | Keyword::JOIN, Token::Word(word)) => Some(word.value.clone()),
            _ => None,
        }));
    let filter = tokens.windows(3).find(|it| {
        (&it[0].token, keyword(it.get(1)), &it[2].token) == (&Token::RParen, Keyword::FILTER, &Token::LParen)
    });
    let filter = filter.and_then(|it| map.span(it[1].span));
    let mut parser =
        Parser::new(&grammar).with_recursion_limit(MAX_NESTING).with_tokens_with_locations(tokens);
    let parsed = parser.parse_query().and_then(|query| {
        let _ = parser.consume_token(&Token::SemiColon);
        parser.expect_token(&Token::EOF).map(|_| query)
    });
    match parsed {
        Ok(query) => Ok(Sql { query, text: text.trim().into(), hidden, read_names, map }),
        Err(_) if let Some(cause) = hidden => Err(cause),
        Err(_) if let Some(span) = filter => Err(Problem::new(
            span,
            "a total takes no FILTER",
            "put the condition in its value, as in `count(CASE WHEN … THEN 1 END)` or `sum(CASE WHEN … THEN amount END)`",
        )),
        Err(ParserError::RecursionLimitExceeded) => {
            Err(syntax_error(Location::new(1, 1), "it is nested more than 64 levels deep"))
        }
        Err(ParserError::ParserError(message) | ParserError::TokenizerError(message)) => {
            // The parser gives the place only as part of its message.
            let located = message.rsplit_once(" at Line: ").and_then(|(message, place)| {
                let (line, column) = place.split_once(", Column: ")?;
                Some((Location::new(line.parse().ok()?, column.parse().ok()?), message))
            });
            let (at, message) = located.unwrap_or((Location::empty(), &message));
            Err(syntax_error(
                at,
                &message.replacen("Expected:", "expected", 1).replacen("found:", "found", 1),
            ))
        }
    }
}

/// YAML joins the lines of every scalar but a `|` block, so a `--` comment runs on over the lines after it.
fn check_comment(token: &TokenWithSpan, map: &SourceMap, config: &str) -> Checked<()> {
    let Token::Whitespace(Whitespace::SingleLineComment { comment, .. }) = &token.token else {
        return Ok(());
    };
    let Some(span) = map.span(token.span) else { return Ok(()) };
    let mut lines = config[span.clone()].split(['\n', '\r']).map(str::trim);
    let is_on_one_line = lines.next().is_some_and(|first| first.contains(comment.trim()));
    if is_on_one_line || lines.all(|line| line.is_empty() || line.starts_with("--")) {
        return Ok(());
    }
    let message = "YAML joins the lines of this query, so this comment hides the SQL on the lines after it";
    Err(Problem::new(span, message, "put the query in a `|` block, or write the comment as `/* … */`"))
}

/// Outside quotes and blocks, YAML takes the operators that start with `#` for the start of a comment.
fn check_end(config: &str, written: Span) -> Checked<()> {
    let rest = config.get(written.end..).unwrap_or_default().trim_start();
    let is_operator = rest.starts_with("#>")
        || rest.strip_prefix("#-").is_some_and(|it| it.trim_start_matches(' ').starts_with('\''));
    if !is_operator || config[written].starts_with(['"', '\'']) {
        return Ok(());
    }
    let at = config.len() - rest.len();
    let message = "YAML takes this operator for the start of a comment, which hides the rest of the query";
    Err(Problem::new(at..at + 2, message, "use `->` and `->>`, with one key for each"))
}

pub fn keyword(token: Option<&TokenWithSpan>) -> Keyword {
    if let Some(TokenWithSpan { token: Token::Word(word), .. }) = token {
        word.keyword
    } else {
        Keyword::NoKeyword
    }
}

struct SourceMap {
    /// Where each character of the query is in the config.
    characters: Vec<Span>,
    /// Indexes into `characters`.
    line_starts: Vec<usize>,
    end: usize,
}

impl SourceMap {
    /// YAML folds and strips white space, and adds quotes and escapes, but keeps the other characters in order.
    /// So each of those is found by reading on from the last.
    fn new(text: &str, config: &str, written: Span) -> Self {
        let mut map = Self { characters: Vec::new(), line_starts: vec![0], end: written.start };
        for character in text.chars() {
            let rest = config.get(map.end..written.end).unwrap_or_default();
            let found = if character.is_whitespace() { None } else { rest.find(character) };
            let start = map.end + found.unwrap_or(0);
            map.end = start + found.map_or(0, |_| character.len_utf8());
            map.characters.push(start..map.end);
            if character == '\n' {
                map.line_starts.push(map.characters.len());
            }
        }
        map
    }

    fn span(&self, span: tokenizer::Span) -> Option<Span> {
        let index = |at: Location| {
            Some(
                self.line_starts.get((at.line as usize).checked_sub(1)?)?
                    + (at.column as usize).checked_sub(1)?,
            )
        };
        let first = self.characters.get(index(span.start)?)?;
        let last = self.characters.get(index(span.end)?.saturating_sub(1)).unwrap_or(first);
        Some(first.start..last.end.max(first.end))
    }
}
