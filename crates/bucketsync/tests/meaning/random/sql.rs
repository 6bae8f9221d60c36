//! Draws a table `t` and queries on it, for a source that speaks SQL.

use std::env;

use bucketsync_rules::JsonObject;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};

use super::respelling::without_parentheses;
use super::verdict::{Case, Excuse, Question, Verdict};
use super::{ROWS, draws};
use crate::items;
use crate::service::{Edition, Request};

/// Types that a source can compare with each other. Each list is separated by `;`.
pub struct Family {
    /// Each is a name and a type.
    pub columns: &'static str,
    /// What the columns hold. They also serve as constants.
    pub values: &'static str,
    /// Further constants.
    pub constants: &'static str,
    /// Values that are made of one operand `A`, or of `A` and `B`.
    pub forms: &'static str,
    /// The same, for those that give a number.
    pub measures: &'static str,
    /// Values that are made from other families' columns. `T.` stands for the table.
    pub borrowed: &'static str,
    /// Columns that hold a list of such values.
    pub lists: &'static str,
    /// What may be looked for in those, if not every value.
    pub elements: &'static str,
    /// Claims, in JSON, of the type and the spelling that such columns are synced in.
    pub claims: &'static str,
    /// Whether tablets get such a value much as the source prints it, so that selected values can be compared.
    pub is_printed: bool,
    /// How the source compares the operand `A` by its bytes, if these are collated texts.
    pub as_bytes: Option<&'static str>,
}

pub const FAMILY: Family = Family {
    columns: "",
    values: "",
    constants: "",
    forms: "",
    measures: "",
    borrowed: "",
    lists: "",
    elements: "",
    claims: "",
    is_printed: false,
    as_bytes: None,
};

pub struct Dialect {
    pub families: &'static [Family],
    /// Tests whether the list `B` has `A`.
    pub membership: &'static str,
    /// Tests that only this source has.
    pub tests: &'static str,
    /// Makes JSON of the text `A`.
    pub json: &'static str,
    /// Conditions on one row that apps commonly write. They must be served, alone and in any combination.
    pub everyday_tests: &'static str,
    /// The same for whole queries, or conditions that read claims or other rows. `=>` leads to the source's spelling.
    pub everyday_queries: &'static str,
}

pub const ARITHMETIC: &str = "(A + B); (A - B); (A * B); (A / B); (A % B); abs(A); (0 - A); (A & 2); (A >> 1); floor(A); ceil(A); round(A); round(A, 1); round(A, -1)";
pub const OF_TEXT: &str =
    "lower(A); upper(A); lower(A); trim(A); rtrim(A); ltrim(A); (A || B); substring(A, 1, 2);
    substring(A, 2); substring(A, T.id % 7 - 3); substring(A, T.id % 5 - 2, T.id % 3); replace(A, 'a', 'b'); split_part(A, 'b', 2); split_part(A, B, -1); concat(A, B)";
const CHOICES: &str =
    "coalesce(A, B); nullif(A, B); CASE WHEN T.id > 20 THEN A ELSE B END; CASE WHEN T.id > 9 THEN A END";
const TESTS: &str = "A = B; A != B; A < B; A <= B; A > B; A >= B; A = B; A != B; B = A; B != A; A IN (B, C); A NOT IN (B, C);
    A IS DISTINCT FROM B; A IS NOT DISTINCT FROM B; A BETWEEN B AND C; A NOT BETWEEN B AND C; A IS NULL; A IS NOT NULL; A;
    A LIKE 'a%'; A NOT LIKE '%b'; A LIKE B; A NOT IN (B, NULL); A IN (B, NULL); CASE A WHEN B THEN true ELSE false END";
const TESTS_OF_CLAIMS: &str =
    "A = B; A = B; B = A; A != B; A < B; A >= B; B IN (A, C); A IN (B, C); A NOT IN (B, C);
    A IS DISTINCT FROM B; A IS NOT DISTINCT FROM B; A BETWEEN B AND C; B IS NULL; A = coalesce(B, C)";
const ODD_CLAIMS: &str = r#"0; 1; 7; 2.5; "0"; "1"; "7"; "07"; "1.0"; " 1"; "a"; ""; true; false; "true"; "false"; "7up";
    [1]; ["a"]; ["a", "b"]; {"n": 1}; {"k": 1}"#;

/// The token of the everyday queries.
fn token() -> JsonObject {
    let token = json!({
        "sub": "ab", "org": 2, "role": "a", "admin": true, "orgs": [1, 2], "roles": ["a", "b"], "day": "2024-03-04",
        "key": "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "app": {"role": "a", "org": 2},
    });
    token.as_object().unwrap().clone()
}

/// A piece of a query in three spellings.
#[derive(Clone)]
struct Sql {
    ours: String,
    exact: String,
    /// See [`Question::least`].
    least: String,
}

impl Sql {
    fn same(text: &str) -> Self {
        Self::spelt(text, text)
    }

    fn spelt(ours: &str, source: &str) -> Self {
        Self { ours: ours.into(), exact: source.into(), least: source.into() }
    }

    /// Puts the operands in place of the words `A`, `B` and `C`.
    fn with(&self, operands: &[&Self]) -> Self {
        let each = |of: fn(&Self) -> &String| {
            fill(of(self), &operands.iter().map(|it| of(it).clone()).collect_vec())
        };
        Self { ours: each(|it| &it.ours), exact: each(|it| &it.exact), least: each(|it| &it.least) }
    }
}

/// Puts the operands in place of the words `A`, `B` and `C`.
fn fill(form: &str, operands: &[String]) -> String {
    let words = form.as_bytes().chunk_by(|a, b| a.is_ascii_alphabetic() && b.is_ascii_alphabetic());
    let filled = words.map(|word| match word {
        &[letter @ b'A'..=b'C'] => &operands[usize::from(letter - b'A')],
        _ => str::from_utf8(word).unwrap(),
    });
    filled.collect()
}

fn form(text: &str, operands: &[&Sql]) -> Sql {
    Sql::same(text).with(operands)
}

/// Where a condition stands.
#[derive(Clone, Copy)]
struct Place {
    /// `t.` for the synced row, and `o.` in a subquery.
    table: &'static str,
    /// False under an odd number of negations.
    grants: bool,
    /// Whether the condition may read claims and other rows.
    is_open: bool,
}

const WHERE: Place = Place { table: "t.", grants: true, is_open: true };

pub struct Draw {
    random: StdRng,
    dialect: &'static Dialect,
    /// The claims of the query that is being drawn.
    claims: JsonObject,
    /// How many of those are NULL or missing, and how many of another type.
    null_claims: usize,
    odd_claims: usize,
    if_lacking: Option<Verdict>,
    /// The columns of the table's key. Every other seed has two, which are not in the table's order.
    key: &'static str,
}

impl Draw {
    pub fn new(dialect: &'static Dialect, seed: u64) -> Self {
        let random = StdRng::seed_from_u64(seed);
        let key = if seed.is_multiple_of(2) { "shelf, id" } else { "id" };
        Self {
            random,
            dialect,
            claims: JsonObject::new(),
            null_claims: 0,
            odd_claims: 0,
            if_lacking: None,
            key,
        }
    }

    /// The statements that create and fill the table.
    pub fn table(&mut self) -> String {
        let families = self.dialect.families.iter();
        let all = families.flat_map(|family| items(family.columns).into_iter().map(move |it| (it, family)));
        let all = all.collect_vec();
        let mut rows = (0..ROWS).map(|id| {
            let mut value = |&(column, family): &(&str, &Family)| {
                let is_null = !column.contains("NOT NULL") && self.one_in(8);
                if is_null { "NULL" } else { self.pick(family.values) }
            };
            format!("({id}, {}, {})", all.iter().map(&mut value).join(", "), id % 4)
        });
        let (columns, rows) = (all.iter().map(|it| it.0).join(", "), rows.join(", "));
        format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id int, {columns}, shelf int, PRIMARY KEY ({})); INSERT INTO t VALUES {rows}",
            self.key
        )
    }

    pub fn cases(&mut self) -> Vec<Case<String>> {
        if let Ok(tried) = env::var("MEANING_TRY") {
            return items(&tried).into_iter().map(|it| self.written(it)).collect();
        }
        let everyday = [self.dialect.everyday_tests, self.dialect.everyday_queries].map(items).concat();
        let mut cases = everyday.into_iter().map(|it| self.written(it)).collect_vec();
        cases.extend((0..draws()).map(|_| self.drawn()));
        cases.extend((0..draws() / 20).map(|_| self.of_user_number()));
        cases.extend(without_parentheses(&cases, self.random.random()));
        cases
    }

    /// The user's id spells an integer, and is a number or text in the token. The source gets it in quotes, as an app binds it.
    fn of_user_number(&mut self) -> Case<String> {
        let id = self.pick("0; 1; 2; 7; -3; 100");
        let (user, depth) = (Sql::spelt("auth.user_id()", &format!("'{id}'")), u32::from(self.one_in(4)));
        let has_digits = |it: &&Family| it.claims.contains('7');
        let families = self.dialect.families.iter().filter(has_digits).collect_vec();
        let family = *families.choose(&mut self.random).unwrap();
        let test = self.pick("A = B; B = A; A IN (B, NULL); A = coalesce(B, B); A != B; NOT (A = B)");
        let (query, table) = match self.random.random_range(0..4) {
            0 => ("SELECT t.id FROM t WHERE t.id IN (SELECT o.id FROM t AS o WHERE A)", "o."),
            1 => ("SELECT t.id FROM t WHERE NOT EXISTS (SELECT 1 FROM t AS o WHERE o.id = t.id AND A)", "o."),
            _ => ("SELECT t.id FROM t WHERE A", "t."),
        };
        let value = loop {
            // MySQL has a member meet the id as text, where the other draws take it for a number.
            let value = self.value(family, table, depth);
            if !value.ours.contains("'$.") {
                break value;
            }
        };
        let sql = form(query, &[&form(test, &[&value, &user])]);
        let sub = if self.one_in(2) { json!(id) } else { json!(id.parse::<i64>().unwrap()) };
        let claims = JsonObject::from_iter([("sub".into(), sub)]);
        let request = Request { query: sql.ours, edition: Edition::Three, claims };
        Case { request, question: Question { exact: sql.exact, least: None }, is_everyday: false }
    }

    /// An everyday query, or a condition of one.
    fn written(&self, text: &str) -> Case<String> {
        let (ours, source) = text.split_once("=>").unwrap_or((text, text));
        let [query, source] = [ours.trim(), source.trim()].map(|it| {
            if it.starts_with("SELECT") || it.starts_with("WITH") {
                it.into()
            } else {
                format!("SELECT id FROM t WHERE {it}")
            }
        });
        let exact = token()
            .iter()
            .fold(source.replace("auth.user_id()", "auth.parameter('sub')"), |sql, (name, value)| {
                sql.replace(&format!("auth.parameter('{name}')"), &literal(value))
            });
        Case {
            request: Request { query, edition: Edition::Three, claims: token() },
            question: Question { exact, least: None },
            is_everyday: true,
        }
    }

    fn drawn(&mut self) -> Case<String> {
        (self.null_claims, self.odd_claims, self.if_lacking) = (0, 0, None);
        let (shape, of_row) = (self.random.random_range(0..22), Place { is_open: false, ..WHERE });
        let filter = "SELECT t.id FROM t WHERE A";
        let sql = match shape {
            0 => form(
                filter,
                &[&self.combination(WHERE, 3, |draw, _| Sql::same(draw.pick(draw.dialect.everyday_tests)))],
            ),
            1..=4 => form(filter, &[&self.combination(of_row, 1, |draw, place| draw.test(place, 2))]),
            5..=7 => form(filter, &[&self.combination(WHERE, 3, Self::condition)]),
            8..=9 => form(filter, &[&self.combination(WHERE, 1, Self::test_of_claim)]),
            10..=13 => form(filter, &[&self.combination(WHERE, 0, Self::subquery)]),
            14 => self.join(),
            15 => self.wildcard(),
            16..=17 => self.mask(),
            18 => self.first_rows(),
            19 => self.totals(),
            _ => self.selected(),
        };
        let is_data_query = !["auth.", "connection.", " AS o"].iter().any(|it| sql.ours.contains(it));
        let edition = match self.random.random_range(0..8) {
            _ if shape == 0 => Edition::Three,
            0 if is_data_query => Edition::One,
            1 => Edition::Two,
            2 => Edition::ThreeWithSqliteEngine,
            _ => Edition::Three,
        };
        Case {
            request: Request { query: sql.ours, edition, claims: std::mem::take(&mut self.claims) },
            question: Question { exact: sql.exact, least: self.if_lacking.map(|it| (it, sql.least)) },
            is_everyday: shape == 0,
        }
    }

    fn mask(&mut self) -> Sql {
        let (place, depth) = (Place { is_open: false, ..WHERE }, self.random.random_range(0..3));
        let test = self.combination(place, depth, |draw, place| draw.test(place, 1));
        let mask = self.pick(
            "CASE WHEN A THEN 'hidden' ELSE 'shown' END; CASE WHEN A THEN t.id END; CASE WHEN A THEN NULL ELSE t.id END; NOT (A)",
        );
        self.if_lacking = None;
        form("SELECT t.id, A AS v FROM t", &[&form(mask, &[&test])])
    }

    fn selected(&mut self) -> Sql {
        let family = self.family();
        let value = match family.is_printed && self.one_in(2) || family.measures.is_empty() {
            true if family.is_printed => self.value(family, "t.", 2),
            true => return self.selected(),
            false => self.measure(family, "t."),
        };
        form("SELECT t.id, A AS v FROM t", &[&value])
    }

    /// Rows that are tied go by the table's key.
    fn first_rows(&mut self) -> Sql {
        let (families, filter) = ([self.family(), self.family()], self.filter_of_groups());
        let [group, order] = families.map(|it| self.value(it, "t.", 1));
        let group = if self.one_in(2) { Sql::same("t.id % 3") } else { group };
        let (direction, limit) = (self.pick("ASC; DESC"), self.random.random_range(1..6));
        let place = format!("row_number() OVER (PARTITION BY B ORDER BY C {direction}");
        let ours = format!("SELECT t.id FROM t WHERE A QUALIFY {place}) <= {limit}");
        let source = format!(
            "SELECT id FROM (SELECT t.id, {place}, {}) AS place FROM t WHERE A) q WHERE place <= {limit}",
            self.key
        );
        Sql::spelt(&ours, &source).with(&[&filter, &group, &order])
    }

    fn totals(&mut self) -> Sql {
        let (total, filter) = (self.pick("count(A); sum(A); min(A); max(A)"), self.filter_of_groups());
        let family = if total == "count(A)" { self.family() } else { &self.dialect.families[0] };
        let total = form(total, &[&self.value(family, "t.", 1)]);
        form("SELECT t.id % 7 AS id, A AS v FROM t WHERE B GROUP BY t.id % 7", &[&total, &filter])
    }

    fn filter_of_groups(&mut self) -> Sql {
        match self.random.random_range(0..3) {
            0 => Sql::same("true"),
            1 => Sql::same(self.pick(self.dialect.everyday_tests)),
            _ => self.test(Place { is_open: false, ..WHERE }, 0),
        }
    }

    fn join(&mut self) -> Sql {
        let (tie, filter) = (self.tie(), self.filter_of_others(true));
        form("SELECT t.id FROM t JOIN t AS o ON A WHERE B", &[&tie, &filter])
    }

    /// The source's query keeps each tenant to its own rows, whether or not ours says so.
    fn wildcard(&mut self) -> Sql {
        let half = |table: &str, names: [&str; 2]| {
            format!("CASE WHEN {table}.id < {} THEN '{}' ELSE '{}' END", ROWS / 2, names[0], names[1])
        };
        let schema = |table| Sql::spelt(&format!("{table}.schema()"), &half(table, ["tenant_a", "tenant_b"]));
        self.claims.insert("tenant".into(), "tenant_a".into());
        let (own, other, claim) =
            (schema("t"), schema("o"), Sql::spelt("auth.parameter('tenant')", "'tenant_a'"));
        if self.one_in(3) {
            let suffix = Sql::spelt("t.table_suffix()", &half("t", ["a", "b"]));
            let of_name = form(self.pick("A = 'a'; A != 'a'; A IN ('b', 'c'); true"), &[&suffix]);
            let query = Sql::spelt(
                r#"SELECT t.id FROM "log_%" AS t WHERE A AND B"#,
                "SELECT t.id FROM t WHERE A AND B",
            );
            return query.with(&[&of_name, &self.combination(WHERE, 1, Self::condition)]);
        }
        let tenants = self.pick("B = A; true; B = C AND A = C; B = C; A = C; (B = A OR o.id = 3)");
        let mut tenants = form(tenants, &[&own, &other, &claim]);
        for source in [&mut tenants.exact, &mut tenants.least] {
            *source += &format!(" AND {} = {}", own.exact, other.exact);
        }
        let query = Sql::spelt(
            r#"SELECT t.id FROM "tenant_%".jobs AS t WHERE EXISTS (SELECT 1 FROM "tenant_%".jobs AS o WHERE A AND B AND C)"#,
            "SELECT t.id FROM t WHERE EXISTS (SELECT 1 FROM t AS o WHERE A AND B AND C)",
        );
        query.with(&[&tenants, &self.tie(), &self.filter_of_others(true)])
    }

    /// Joins conditions by `NOT`, `AND`, `OR` and the tests of truth.
    fn combination(&mut self, place: Place, depth: u32, leaf: fn(&mut Self, Place) -> Sql) -> Sql {
        if depth == 0 {
            return leaf(self, place);
        }
        let negated = Place { grants: !place.grants, ..place };
        let (text, place) = match self.random.random_range(0..12) {
            0..=2 => return leaf(self, place),
            3..=5 => ("NOT (A)", negated),
            6 => (self.pick("(A) IS NOT TRUE; (A) IS FALSE; (A) = false"), negated),
            7 => (self.pick("(A) IS TRUE; (A) IS NOT FALSE; coalesce(A, false); coalesce(A, true)"), place),
            _ if depth == 1 && !place.is_open => return leaf(self, place),
            _ => (self.pick("((A) AND (B)); ((A) OR (B))"), place),
        };
        let first = self.combination(place, depth - 1, leaf);
        let second =
            if text.contains('B') { self.combination(place, depth - 1, leaf) } else { first.clone() };
        form(text, &[&first, &second])
    }

    fn condition(&mut self, place: Place) -> Sql {
        match self.random.random_range(0..8) {
            0 => self.test_of_claim(place),
            1 if place.table == "t." => self.subquery(place),
            _ => self.test(place, 0),
        }
    }

    /// A condition on one row.
    fn test(&mut self, place: Place, depth: u32) -> Sql {
        let (family, table) = (self.family(), place.table);
        let tests = if self.one_in(16) { self.dialect.tests } else { TESTS };
        let text = self.pick(tests);
        if depth > 0 && !family.measures.is_empty() && self.one_in(4) {
            let bound = Sql::same(self.pick("0; 1; 2; 7; 2.5"));
            return form(text, &[&self.measure(family, table), &bound, &Sql::same("30")]);
        }
        if !family.lists.is_empty() && self.one_in(8) {
            let element = match family.elements {
                "" => self.operand(family, table, 0),
                elements => Sql::same(&self.pick(elements).replace("T.", table)),
            };
            return self.membership(family, table, &element);
        }
        let first = self.value(family, table, depth);
        let others = [depth.min(1), 0].map(|depth| self.operand(family, table, depth));
        Sql::same(text).with(&[&first, &others[0], &others[1]])
    }

    fn membership(&mut self, family: &Family, table: &str, element: &Sql) -> Sql {
        let list = Sql::same(&format!("{table}{}", self.pick(family.lists)));
        let source = self.dialect.membership;
        match self.random.random_range(0..3) {
            0 => Sql::spelt("A IN B", source),
            1 => Sql::spelt("A = ANY(B)", source),
            _ => Sql::spelt("NOT (A NOT IN B)", source),
        }
        .with(&[element, &list])
    }

    fn test_of_claim(&mut self, place: Place) -> Sql {
        let (family, odd_claims) = (self.family_of_claims(), self.odd_claims);
        let depth = u32::from(self.one_in(4));
        let has_column = family.claims.is_empty() || !self.one_in(3);
        let value =
            if has_column { self.value(family, place.table, depth) } else { self.like_a_claim(family) };
        let mut sql = match self.random.random_range(0..8) {
            0 if !family.lists.is_empty() => {
                let claim = self.claim(family);
                self.membership(family, place.table, &claim)
            }
            1 => {
                let elements =
                    (0..self.random.random_range(1..4)).map(|_| self.claimed(family)).collect_vec();
                let name = self.name_claim(elements.iter().map(|it| it.0.clone()).collect());
                let list = Sql::spelt(
                    &format!("auth.parameter('{name}')"),
                    &format!("({})", elements.iter().map(|it| &it.1).join(", ")),
                );
                let test = Sql::same(self.pick("A IN B; A IN B; A NOT IN B"));
                test.with(&[&value, &list])
            }
            _ => {
                let text =
                    if place.table == "t." && self.one_in(2) { "A = B" } else { self.pick(TESTS_OF_CLAIMS) };
                let claim = self.claim(family);
                let third = if has_column { self.constant(family) } else { self.like_a_claim(family) };
                form(text, &[&value, &claim, &third])
            }
        };
        // A member meets a claim as text, so the claim 1 may miss the member 1.0. Only MySQL has such a member beside a number.
        if value.ours.contains("->> '$") && family.claims.starts_with('0') {
            let is_spelt_otherwise = format!("CAST({0} AS text) != CAST({0} + 0 AS text)", value.exact);
            sql.least =
                format!("CASE WHEN {is_spelt_otherwise} THEN {} ELSE {} END", !place.grants, sql.least);
            self.if_lacking = Some(Verdict::Excused(Excuse::ClaimOfAnotherType));
        }
        if self.odd_claims > odd_claims {
            (sql.least, self.if_lacking) =
                ((!place.grants).to_string(), Some(Verdict::Excused(Excuse::ClaimOfAnotherType)));
        }
        sql
    }

    /// A constant to compare a claim with. No column gives the two a collation, so they are compared by their bytes.
    fn like_a_claim(&mut self, family: &Family) -> Sql {
        let constant = self.pick(family.claims).replace('"', "'");
        Sql::spelt(&constant, &fill(family.as_bytes.unwrap_or("A"), std::slice::from_ref(&constant)))
    }

    /// A way to read a new claim.
    fn claim(&mut self, family: &Family) -> Sql {
        let (value, source) = self.claimed(family);
        if value.is_null() && self.one_in(2) {
            return Sql::spelt("auth.parameter('missing')", &source);
        }
        match self.random.random_range(0..12) {
            0 | 1 if value.is_string() && !self.claims.contains_key("sub") => {
                self.claims.insert("sub".into(), value);
                Sql::spelt("auth.user_id()", &source)
            }
            2 => Sql::spelt(&format!("connection.parameter('{}')", self.name_claim(value)), &source),
            3 => Sql::spelt(
                &format!("(auth.parameter('{}') ->> 'k')", self.name_claim(json!({"k": value}))),
                &source,
            ),
            4 => {
                let source = fill(self.dialect.json, &[format!("'{value}'")]);
                Sql::spelt(
                    &format!("(auth.parameter('{}') -> 'k')", self.name_claim(json!({"k": value}))),
                    &source,
                )
            }
            5 if value.is_string() && family.forms.contains("lower(A)") => form(
                "lower(A)",
                &[&Sql::spelt(&format!("auth.parameter('{}')", self.name_claim(value)), &source)],
            ),
            _ => Sql::spelt(&format!("auth.parameter('{}')", self.name_claim(value)), &source),
        }
    }

    fn name_claim(&mut self, value: Json) -> String {
        let name = format!("c{}", self.claims.len());
        self.claims.insert(name.clone(), value);
        name
    }

    /// A claim's value, and the constant that stands for it in the source. One of another type is quoted, as an app would bind it.
    fn claimed(&mut self, family: &Family) -> (Json, String) {
        let parse = |text| serde_json::from_str::<Json>(text).unwrap();
        let native = items(family.claims).into_iter().map(parse).collect_vec();
        let value = match self.random.random_range(0..10) {
            0 => Json::Null,
            1 | 2 => parse(self.pick(ODD_CLAIMS)),
            3 => self.pick(family.values).trim_matches('\'').into(),
            _ => match native.choose(&mut self.random) {
                Some(value) => value.clone(),
                None => self.pick(family.values).trim_matches('\'').into(),
            },
        };
        self.null_claims += usize::from(value.is_null());
        self.odd_claims += usize::from(!value.is_null() && !native.contains(&value));
        let [has_numbers, has_texts] = [Json::is_number, Json::is_string].map(|test| native.iter().any(test));
        let source = match &value {
            // A wide number must be sent as text. Bound as that, MySQL would round it, and take two ids for one.
            Json::String(text) if !has_texts && text.len() > 15 && text.parse::<u128>().is_ok() => {
                text.clone()
            }
            Json::Number(_) if !has_numbers => format!("'{value}'"),
            Json::Bool(_) if has_texts || native.is_empty() => format!("'{value}'"),
            Json::String(text) if has_numbers && (text == "true" || text == "false") => text.clone(),
            _ => literal(&value),
        };
        (value, source)
    }

    /// A grant through other rows, or a denial by them.
    fn subquery(&mut self, place: Place) -> Sql {
        let (is_negated, before) = (self.one_in(2), (self.null_claims, self.odd_claims));
        let grants = place.grants != is_negated;
        let filter = self.filter_of_others(grants);
        let sql = if self.one_in(2) {
            form("EXISTS (SELECT 1 FROM t AS o WHERE A AND B)", &[&self.tie(), &filter])
        } else {
            let (own, other) = self.tied();
            let test = Sql::same("A IN (SELECT B FROM t AS o WHERE C)");
            test.with(&[&own, &other, &filter])
        };
        let mut sql = match is_negated {
            true if !sql.ours.starts_with("EXISTS") => Sql {
                ours: sql.ours.replacen(" IN (SELECT", " NOT IN (SELECT", 1),
                ..form("NOT (A)", &[&sql])
            },
            true => form("NOT A", &[&sql]),
            false => sql,
        };
        if !grants && (self.null_claims, self.odd_claims) != before {
            sql.least = (!place.grants).to_string();
            let excuse = if self.odd_claims > before.1 {
                Excuse::ClaimOfAnotherType
            } else {
                Excuse::DenialLacksClaim
            };
            self.if_lacking = Some(Verdict::Excused(excuse));
        }
        sql
    }

    fn filter_of_others(&mut self, grants: bool) -> Sql {
        let (place, id) =
            (Place { table: "o.", grants, is_open: true }, self.random.random_range(0..ROWS - 3));
        let few = Sql::same(&format!("o.id BETWEEN {id} AND {}", id + 3));
        match self.random.random_range(0..6) {
            0 | 1 => Sql::same(&format!("o.id = {id}")),
            2 => few,
            3 => form("A AND (B)", &[&few, &self.combination(place, 1, Self::condition)]),
            _ => form("A AND (B)", &[&few, &self.test_of_claim(place)]),
        }
    }

    fn tie(&mut self) -> Sql {
        let (own, other) = self.tied();
        let test = Sql::same(self.pick("A = B; B = A; A = B; B = A; A = B; A IS NOT DISTINCT FROM B"));
        test.with(&[&own, &other])
    }

    /// A value of the synced row, and one of the other row. A tie by `id` is joined at ingest.
    fn tied(&mut self) -> (Sql, Sql) {
        let numbers = &self.dialect.families[0];
        let (family, depth) = (self.family(), u32::from(self.one_in(2)));
        match self.random.random_range(0..12) {
            0 => (self.value(numbers, "t.", 0), Sql::same("o.id")),
            1 => (Sql::same("t.id"), self.value(numbers, "o.", 0)),
            2 => {
                let another = self.family();
                (self.value(family, "t.", 0), self.value(another, "o.", 0))
            }
            _ => (self.value(family, "t.", depth), self.value(family, "o.", depth)),
        }
    }

    fn measure(&mut self, family: &'static Family, table: &str) -> Sql {
        let (first, second) = (self.value(family, table, 1), self.operand(family, table, 0));
        form(self.pick(family.measures), &[&first, &second])
    }

    /// A constant or a value, now and then of another family.
    fn operand(&mut self, family: &'static Family, table: &str, depth: u32) -> Sql {
        let family = if self.one_in(16) { self.family() } else { family };
        if self.one_in(2) { self.constant(family) } else { self.value(family, table, depth) }
    }

    fn constant(&mut self, family: &Family) -> Sql {
        let is_further = !family.constants.is_empty() && self.one_in(2);
        Sql::same(self.pick(if is_further { family.constants } else { family.values }))
    }

    fn value(&mut self, family: &'static Family, table: &str, depth: u32) -> Sql {
        if !family.borrowed.is_empty() && self.one_in(4) {
            return Sql::same(&self.pick(family.borrowed).replace("T.", table));
        }
        if depth == 0 || self.one_in(2) {
            return Sql::same(&format!("{table}{}", self.pick(family.columns).split(' ').next().unwrap()));
        }
        let forms = if self.one_in(4) { CHOICES } else { family.forms };
        let text = self.pick(forms).replace("T.", table);
        form(&text, &[&self.value(family, table, depth - 1), &self.operand(family, table, 0)])
    }

    fn family(&mut self) -> &'static Family {
        self.dialect.families.choose_weighted(&mut self.random, |it| items(it.columns).len()).unwrap()
    }

    /// Mostly a family that tokens commonly name.
    fn family_of_claims(&mut self) -> &'static Family {
        let family = self.family();
        if family.claims.is_empty() && !self.one_in(4) { self.family_of_claims() } else { family }
    }

    fn pick(&mut self, list: &'static str) -> &'static str {
        items(list).choose(&mut self.random).copied().unwrap_or("A")
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }
}

fn literal(value: &Json) -> String {
    match value {
        Json::String(text) => format!("'{text}'"),
        // As `->>` gives it.
        Json::Array(_) | Json::Object(_) => format!("'{value}'").replace(',', ", ").replace(':', ": "),
        Json::Null => "NULL".into(),
        _ => value.to_string(),
    }
}
