//! What a statement in the binlog may have done to tables. It reads only enough SQL to name them, and takes whatever it
//! does not recognise to have changed every table.

use std::iter::Peekable;

/// A database and a table, as they were spelled.
pub type Name = (String, String);

/// Each column's former name, and its new one unless it is dropped.
pub type ColumnNames = Vec<(String, Option<String>)>;

#[derive(Debug, PartialEq, Eq)]
pub enum Statement {
    Begin,
    Commit,
    /// Ends a transaction whose rows were logged and then undone.
    Rollback,
    Savepoint,
    RollbackToSavepoint,
    /// Each has the XA transaction's id.
    XaStart(String),
    XaCommit(String),
    XaRollback(String),
    /// It changes no row, column, key or foreign key.
    Harmless,
    /// The same, but it may copy these tables, which works out their stored columns again. It drops or renames these indexes.
    Rebuilds(Vec<Name>, Vec<String>),
    CreatesIfAbsent(Name),
    Drops(Vec<Name>),
    /// The same, in a session that is set up as a dump sets it.
    DropsToLoad(Vec<Name>),
    /// Each table gets the second name, in this order. The first may have changed too, and so may the names of its columns.
    Renames(Vec<[Name; 2]>, ColumnNames),
    /// Each is emptied, and keeps its definition.
    Truncate(Name),
    /// Their rows or definitions may be anything now.
    Changes(Vec<Name>),
    /// The same, and columns of the first are renamed or dropped.
    RenamesColumns(Vec<Name>, ColumnNames),
    DropDatabase(String),
    /// The rows of any table may be anything now, but no definition has changed.
    Writes,
    Unknown,
}

#[derive(Clone, Debug, PartialEq)]
enum Token {
    Word(String),
    /// In backticks, or in double quotes, which enclose a name under `ANSI_QUOTES`.
    Quoted(String),
    Text,
    Sign(char),
}

/// What follows `CREATE`, `ALTER` or `DROP` in statements that leave tables alone. A definer precedes only such kinds.
const OTHER_OBJECTS: &str = "USER ROLE VIEW TRIGGER PROCEDURE FUNCTION EVENT DEFINER ALGORITHM OR SQL AGGREGATE SERVER \
                             TABLESPACE UNDO LOGFILE INSTANCE RESOURCE LIBRARY TEMPORARY DATABASE SCHEMA";
const HARMLESS_VERBS: &str = "GRANT REVOKE FLUSH ANALYZE INSTALL UNINSTALL";
const HARMLESS_OPTIONS: &str = "ALGORITHM LOCK COMMENT AUTO_INCREMENT ROW_FORMAT KEY_BLOCK_SIZE STATS_PERSISTENT \
                                STATS_AUTO_RECALC STATS_SAMPLE_PAGES";

impl Statement {
    /// `database` is the session's default one.
    pub fn parse(sql: &str, database: &str, has_backslash_escapes: bool) -> Self {
        let tokens = Tokens { rest: sql, has_backslash_escapes }.peekable();
        Parser { tokens, database }.statement(sql).unwrap_or(Self::Unknown)
    }
}

struct Parser<'a> {
    tokens: Peekable<Tokens<'a>>,
    database: &'a str,
}

fn is_any(token: &Token, keywords: &str) -> bool {
    matches!(token, Token::Word(word) if keywords.split(' ').any(|it| it.eq_ignore_ascii_case(word)))
}

impl Parser<'_> {
    /// Takes the next token if it is one of these keywords.
    fn eat(&mut self, keywords: &str) -> bool {
        self.tokens.next_if(|token| is_any(token, keywords)).is_some()
    }

    fn skip(&mut self, keywords: &str) {
        while self.eat(keywords) {}
    }

    fn eat_sign(&mut self, sign: char) -> bool {
        self.tokens.next_if_eq(&Token::Sign(sign)).is_some()
    }

    fn identifier(&mut self) -> Option<String> {
        match self.tokens.next()? {
            Token::Word(name) | Token::Quoted(name) => Some(name),
            _ => None,
        }
    }

    fn name(&mut self) -> Option<Name> {
        self.eat_sign('.');
        let first = self.identifier()?;
        Some(if self.eat_sign('.') { (first, self.identifier()?) } else { (self.database.into(), first) })
    }

    /// Separated by commas or by `TO`.
    fn names(&mut self) -> Option<Vec<Name>> {
        let mut names = vec![self.name()?];
        while self.eat_sign(',') || self.eat("TO") {
            names.push(self.name()?);
        }
        Some(names)
    }

    fn statement(&mut self, sql: &str) -> Option<Statement> {
        let Token::Word(verb) = self.tokens.next()? else { return None };
        match verb.to_ascii_uppercase().as_str() {
            "BEGIN" => Some(Statement::Begin),
            "COMMIT" => Some(Statement::Commit),
            "SAVEPOINT" | "RELEASE" => Some(Statement::Savepoint),
            "ROLLBACK" if self.eat("TO") => Some(Statement::RollbackToSavepoint),
            "ROLLBACK" => Some(Statement::Rollback),
            // The server writes these itself, as `XA COMMIT X'6964',X'',1`.
            "XA" => match *sql.splitn(3, ' ').collect::<Vec<_>>() {
                [_, "START", id] => Some(Statement::XaStart(id.into())),
                [_, "COMMIT", id] => Some(Statement::XaCommit(id.into())),
                [_, "ROLLBACK", id] => Some(Statement::XaRollback(id.into())),
                [_, "END", _] => Some(Statement::Harmless),
                _ => None,
            },
            "TRUNCATE" => {
                self.eat("TABLE");
                self.name().map(Statement::Truncate)
            }
            "RENAME" if self.eat("USER") => Some(Statement::Harmless),
            "RENAME" if self.eat("TABLE TABLES") => match self.names()?.as_chunks() {
                (pairs, []) => Some(Statement::Renames(pairs.to_vec(), Vec::new())),
                _ => None,
            },
            "REPAIR" if self.eat("TABLE TABLES") => self.names().map(Statement::Changes),
            "OPTIMIZE" if self.eat("TABLE TABLES") => Some(Statement::Rebuilds(self.names()?, Vec::new())),
            "CREATE" => self.create(),
            "ALTER" if self.eat("TABLE") => self.alter_table(),
            "ALTER" => self.eat(OTHER_OBJECTS).then_some(Statement::Harmless),
            "DROP" => self.drop(),
            "SET" => self.eat("PASSWORD DEFAULT").then_some(Statement::Harmless),
            // A write that is logged as a statement may reach any table, through a trigger, a function or a view. Managed
            // services log their own heartbeats that way, in the system's database.
            "INSERT" | "REPLACE" | "UPDATE" | "DELETE" => {
                self.skip("LOW_PRIORITY IGNORE INTO FROM");
                let is_system = self.name().is_some_and(|it| it.0 == "mysql");
                let is_alone =
                    self.eat_sign('(') || self.eat("SET VALUES WHERE") || self.tokens.peek().is_none();
                Some(if is_system && is_alone { Statement::Harmless } else { Statement::Writes })
            }
            _ => is_any(&Token::Word(verb), HARMLESS_VERBS).then_some(Statement::Harmless),
        }
    }

    fn create(&mut self) -> Option<Statement> {
        if self.eat("TABLE") {
            let is_conditional = self.eat("IF") && self.eat("NOT") && self.eat("EXISTS");
            let name = self.name()?;
            Some(if is_conditional {
                Statement::CreatesIfAbsent(name)
            } else {
                Statement::Changes(vec![name])
            })
        } else if self.eat(OTHER_OBJECTS) {
            Some(Statement::Harmless)
        } else {
            self.eat("UNIQUE FULLTEXT SPATIAL");
            if !self.eat("INDEX") {
                return self.eat("REFERENCE").then_some(Statement::Harmless);
            }
            self.tokens.find(|token| is_any(token, "ON"))?;
            Some(Statement::Rebuilds(vec![self.name()?], Vec::new()))
        }
    }

    fn drop(&mut self) -> Option<Statement> {
        if self.eat("TABLE TABLES") {
            self.skip("IF EXISTS");
            self.names().map(Statement::Drops)
        } else if self.eat("DATABASE SCHEMA") {
            self.skip("IF EXISTS");
            self.identifier().map(Statement::DropDatabase)
        } else if self.eat("INDEX") {
            let index = self.identifier()?;
            self.eat("ON");
            Some(Statement::Rebuilds(vec![self.name()?], vec![index]))
        } else {
            (self.eat(OTHER_OBJECTS) || self.eat("SPATIAL")).then_some(Statement::Harmless)
        }
    }

    fn alter_table(&mut self) -> Option<Statement> {
        let (mut names, mut indexes, mut is_harmless) = (vec![self.name()?], Vec::new(), true);
        let (mut columns, mut new_name) = (Vec::new(), None);
        while self.tokens.peek().is_some() {
            is_harmless &= if self.eat("ADD") {
                self.eat("INDEX KEY UNIQUE FULLTEXT SPATIAL CHECK")
            } else if self.eat("ALTER") {
                self.eat("COLUMN");
                self.eat("INDEX CHECK")
                    || self.identifier().is_some() && self.eat("SET DROP") && self.eat("DEFAULT")
            } else if self.eat("DROP") {
                let is_index = self.eat("INDEX KEY");
                indexes.extend(is_index.then(|| self.identifier()).flatten());
                let is_harmless = is_index || self.eat("CHECK");
                if !is_harmless && !self.eat("PRIMARY FOREIGN CONSTRAINT PARTITION") {
                    self.eat("COLUMN");
                    columns.push((self.identifier()?, None));
                }
                is_harmless
            } else if self.eat("RENAME") {
                let is_index = self.eat("INDEX KEY");
                if is_index {
                    indexes.push(self.identifier()?);
                } else if self.eat("COLUMN") {
                    columns.extend(self.column_names());
                } else {
                    self.eat("TO AS");
                    self.eat_sign('=');
                    new_name = Some(self.name()?);
                }
                is_index
            } else if self.eat("CHANGE") {
                self.eat("COLUMN");
                columns.extend(self.column_names());
                false
            } else {
                self.eat(HARMLESS_OPTIONS)
            };
            // Options need no comma between them, and partitioning has none before it.
            let mut depth = 0;
            while let Some(token) = self.tokens.next().filter(|token| depth > 0 || *token != Token::Sign(','))
            {
                depth += i32::from(token == Token::Sign('(')) - i32::from(token == Token::Sign(')'));
                is_harmless &= !is_any(&token, "ENGINE PARTITION CONVERT");
                if is_any(&token, "WITH") && self.eat("TABLE") {
                    names.push(self.name()?);
                }
            }
        }
        Some(match is_harmless {
            true => Statement::Rebuilds(names, indexes),
            false if let Some(new) = new_name => Statement::Renames(vec![[names.remove(0), new]], columns),
            false if columns.is_empty() => Statement::Changes(names),
            false => Statement::RenamesColumns(names, columns),
        })
    }

    /// A column's old and new name, unless they are one.
    fn column_names(&mut self) -> Option<(String, Option<String>)> {
        let old = self.identifier()?;
        self.eat("TO");
        let new = self.identifier().filter(|new| new.to_lowercase() != old.to_lowercase())?;
        Some((old, Some(new)))
    }
}

struct Tokens<'a> {
    rest: &'a str,
    has_backslash_escapes: bool,
}

impl Tokens<'_> {
    fn skip_past(&mut self, end: &str) {
        self.rest = self.rest.split_once(end).map_or("", |(_, rest)| rest);
    }

    fn quoted(&mut self, quote: char) -> String {
        let (mut text, mut chars) = (String::new(), self.rest[1..].chars());
        while let Some(next) = chars.next() {
            let is_escape = next == '\\' && quote != '`' && self.has_backslash_escapes;
            if is_escape || next == quote && chars.as_str().starts_with(quote) {
                text.extend(chars.next());
            } else if next == quote {
                break;
            } else {
                text.push(next);
            }
        }
        self.rest = chars.as_str();
        text
    }
}

impl Iterator for Tokens<'_> {
    type Item = Token;

    fn next(&mut self) -> Option<Token> {
        let is_word = |it: char| it.is_ascii_alphanumeric() || matches!(it, '_' | '$' | '\u{80}'..);
        loop {
            self.rest = self.rest.trim_start_matches(|it: char| it <= ' ');
            match self.rest.as_bytes() {
                // The server has run what is in such a comment. It blanks the mark of one that it has not run.
                [b'/', b'*', b'!', ..] => {
                    self.rest = self.rest[3..].trim_start_matches(|it: char| it.is_ascii_digit());
                }
                [b'*', b'/', ..] => self.skip_past("*/"),
                [b'/', b'*', ..] => {
                    self.rest = &self.rest[2..];
                    self.skip_past("*/");
                }
                [b'#', ..] | [b'-', b'-', ..=b' ', ..] => self.skip_past("\n"),
                _ => break,
            }
        }
        Some(match self.rest.chars().next()? {
            quote @ ('`' | '"') => Token::Quoted(self.quoted(quote)),
            '\'' => {
                self.quoted('\'');
                Token::Text
            }
            first if is_word(first) => {
                let (word, rest) =
                    self.rest.split_at(self.rest.find(|it| !is_word(it)).unwrap_or(self.rest.len()));
                self.rest = rest;
                Token::Word(word.into())
            }
            sign => {
                self.rest = &self.rest[1..];
                Token::Sign(sign)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(sql: &str) -> Statement {
        Statement::parse(sql, "app", true)
    }

    #[test]
    fn ddl_names_every_table_that_it_may_change() {
        for (sql, expected) in [
            ("DROP TABLE IF EXISTS `a`,other.`b``c` /* generated by server */", "app.a other.b`c"),
            (
                "rename /* gh-ost */ table a to _a_del, `app`.`_a_gho` to a",
                "app.a app._a_del app._a_gho app.a",
            ),
            ("ALTER TABLE a ADD INDEX (x, y), RENAME TO o . b", "app.a o.b"),
            ("ALTER TABLE a COMMENT 'it\\'s, RENAME x', RENAME AS \"b\"", "app.a app.b"),
            ("ALTER TABLE a CHANGE x `X` bigint", "app.a"),
            ("ALTER TABLE a EXCHANGE PARTITION p WITH TABLE o.b WITHOUT VALIDATION", "app.a o.b"),
            ("ALTER TABLE a DROP PARTITION p0, p1", "app.a"),
            ("ALTER TABLE a ALGORITHM=INPLACE, TRUNCATE PARTITION p", "app.a"),
            ("ALTER TABLE a COMMENT 'x' ENGINE=BLACKHOLE", "app.a"),
            ("ALTER TABLE a ALTER COLUMN x SET INVISIBLE", "app.a"),
            ("ALTER TABLE a ADD CONSTRAINT f FOREIGN KEY (x) REFERENCES b (id) ON DELETE CASCADE", "app.a"),
            ("-- note\n/*!40000 ALTER TABLE 1é DROP x */", "app.1é"),
            ("# note\nCREATE TABLE IF NOT EXISTS a LIKE b", "app.a"),
        ] {
            let names = match parse(sql) {
                Statement::Changes(names) | Statement::Drops(names) | Statement::RenamesColumns(names, _) => {
                    names
                }
                Statement::Renames(pairs, _) => pairs.concat(),
                Statement::CreatesIfAbsent(name) => vec![name],
                other => panic!("{sql}: {other:?}"),
            };
            let names: Vec<_> = names.iter().map(|(database, table)| format!("{database}.{table}")).collect();
            assert_eq!(names.join(" "), expected, "{sql}");
        }
    }

    #[test]
    fn a_column_loses_its_name_in_three_ways() {
        assert_eq!(
            parse(
                "ALTER TABLE a RENAME COLUMN x TO y, CHANGE COLUMN p `to` decimal(9, 2), CHANGE q r int FIRST, \
                 DROP PRIMARY KEY, DROP FOREIGN KEY f, DROP `primary`, DROP COLUMN s"
            ),
            Statement::RenamesColumns(
                vec![("app".into(), "a".into())],
                [("x", Some("y")), ("p", Some("to")), ("q", Some("r")), ("primary", None), ("s", None)]
                    .map(|(old, new)| (old.into(), new.map(Into::into)))
                    .into()
            )
        );
    }

    #[test]
    fn only_what_is_known_to_be_harmless_is_passed_over() {
        for sql in [
            "CREATE UNIQUE INDEX i ON a (x)",
            "ALTER TABLE a ADD KEY k (x), ALTER x SET DEFAULT 1, ALGORITHM = INPLACE, LOCK = NONE",
            "CREATE INDEX `on` USING BTREE ON a (x)",
            "OPTIMIZE TABLE a",
        ] {
            assert_eq!(
                parse(sql),
                Statement::Rebuilds(vec![("app".into(), "a".into())], Vec::new()),
                "{sql}"
            );
        }
        for sql in [
            "CREATE DEFINER=`root`@`%` TRIGGER t AFTER INSERT ON a FOR EACH ROW DELETE FROM b",
            "GRANT SELECT ON app.* TO sync",
            "INSERT INTO mysql.rds_heartbeat2(id, value) values (1,2) ON DUPLICATE KEY UPDATE value = 2",
        ] {
            assert_eq!(parse(sql), Statement::Harmless, "{sql}");
        }
        for sql in ["UPDATE other.t SET x = 1", "UPDATE mysql.t, a SET x = 1"] {
            assert_eq!(parse(sql), Statement::Writes, "{sql}");
        }
        for sql in ["SELECT `app`.`f`()", "", "DROP", "ALTER TABLE"] {
            assert_eq!(parse(sql), Statement::Unknown, "{sql}");
        }
        let dropped = Statement::Rebuilds(vec![("app".into(), "a".into())], vec!["PRIMARY".into()]);
        assert_eq!(parse("DROP INDEX `PRIMARY` ON a"), dropped);
        assert_eq!(parse("ALTER TABLE a DROP KEY `PRIMARY`"), dropped);
    }
}
