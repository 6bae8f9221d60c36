//! Random rules, each written twice: in our language, and in SQLite's with the documented differences spelt out.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};

pub const TABLES: [&str; 3] = ["t", "u", "w"];
pub const COLUMNS: [&str; 4] = ["id", "a", "b", "list"];

#[derive(Clone, Debug)]
pub struct Sql {
    pub ours: String,
    pub sqlite: String,
}

fn same(text: impl Into<String>) -> Sql {
    let text = text.into();
    Sql { ours: text.clone(), sqlite: text }
}

/// Puts `parts` in for `$0`, `$1` and so on.
fn fill(ours: &str, sqlite: &str, parts: &[&Sql]) -> Sql {
    let mut filled = Sql { ours: ours.into(), sqlite: sqlite.into() };
    for (nth, part) in parts.iter().enumerate() {
        filled.ours = filled.ours.replace(&format!("${nth}"), &part.ours);
        filled.sqlite = filled.sqlite.replace(&format!("${nth}"), &part.sqlite);
    }
    filled
}

fn both(template: &str, parts: &[&Sql]) -> Sql {
    fill(template, template, parts)
}

/// `txt` writes reals as we do, and a unary plus takes away the affinity that SQLite gives a cast.
#[rustfmt::skip]
const OPERATORS: &[(&str, &str)] = &[
    ("$0 AND $1", "coalesce($0 AND $1, 0)"), ("$0 OR $1", "coalesce($0 OR $1, 0)"), ("NOT $0", "NOT coalesce($0, 0)"),
    ("$0 BETWEEN $1 AND $2", "coalesce($0 BETWEEN $1 AND $2, 0)"),
    ("$0 NOT BETWEEN $1 AND $2", "NOT coalesce($0 BETWEEN $1 AND $2, 0)"),
    ("$0 = $1", ""), 
    ("$0 <> $1", "NOT coalesce($0 = $1, 0)"), ("$0 < $1", ""), ("$0 <= $1", ""), ("$0 > $1", ""), ("$0 >= $1", ""),
    ("$0 + $1", ""), ("$0 - $1", ""), ("$0 * $1", ""), ("$0 / $1", ""), ("$0 % $1", ""), ("- $0", "0 - $0"),
    ("$0 & $1", ""), ("$0 | $1", ""), ("$0 << $1", ""), ("$0 >> $1", ""), ("abs($0)", ""),
    ("$0 IS NULL", ""), ("$0 IS NOT NULL", ""), ("$0 IS TRUE", ""), ("$0 IS NOT TRUE", ""), ("$0 IS FALSE", ""),
    ("$0 IS NOT FALSE", ""), ("$0 IS DISTINCT FROM $1", ""), ("$0 IS NOT DISTINCT FROM $1", ""),
    ("$0 IN ($1, $2)", ""), ("$0 NOT IN ($1, $2)", ""), ("$0 IN ARRAY[$1, $2]", "$0 IN ($1, $2)"),
    ("CASE WHEN $0 THEN $1 END", ""), ("CASE $0 WHEN $1 THEN 'same' ELSE $2 END", ""), ("iif($0, $1, $2)", ""),
    ("coalesce($0, $1, $2)", ""), ("ifnull($0, $1)", ""), ("nullif($0, $1)", ""), ("typeof($0)", ""),
    ("CAST($0 AS integer)", "+CAST($0 AS integer)"), ("$0::real", "+CAST($0 AS real)"),
    ("$0::numeric", "+CAST($0 AS numeric)"), ("$0::text", "+CAST(txt($0) AS text)"),
    ("$0::blob", "+CAST(txt($0) AS blob)"), ("$0 || $1", "txt($0) || txt($1)"),
    ("length($0)", "length(txt($0))"), ("hex($0)", "hex(txt($0))"), ("instr($0, $1)", "instr(txt($0), txt($1))"),
    ("upper($0)", "upper(txt($0))"), ("lower($0)", "lower(txt($0))"), ("trim($0)", "trim(txt($0))"),
    ("ltrim($0, $1)", "ltrim(txt($0), txt($1))"), ("rtrim($0, $1)", "rtrim(txt($0), txt($1))"),
    ("replace($0::text, $1, $2)", "replace(CAST(txt($0) AS text), txt($1), txt($2))"),
    ("substr($0::text, $1 % 5)", "substr(CAST(txt($0) AS text), $1 % 5)"),
    ("substring($0::text, $1 % 5, $2 % 5)", "substr(CAST(txt($0) AS text), $1 % 5, $2 % 5)"),
    ("$0 LIKE $1", "CAST(txt($0) AS text) LIKE CAST(txt($1) AS text)"),
    ("$0 NOT LIKE $1", "CAST(txt($0) AS text) NOT LIKE CAST(txt($1) AS text)"),
];

#[rustfmt::skip]
const LEAVES: &[&str] = &[
    "a", "b", "c", "a", "b", "c", "NULL", "0", "1", "2", "(-3)", "2.5", "'a'", "'1'", "'%b'", "'_%1%'",
    "(doc ->> 'k')", "(doc -> 'k')", "(doc ->> 1)", "(doc -> '$[#-1]')", "(doc ->> '$.k[0]')", "json_array_length(doc)",
];

pub struct Generator {
    rng: StdRng,
    aliases: usize,
    /// Whether the rules are in a bucket definition.
    pub legacy: bool,
    /// Whether the streams `0` and `1` are joined at ingest. Their queries then have more chains of subqueries.
    pub is_joined: bool,
    /// The values that queries read as numbers, as SQLite is given them.
    computed: Vec<String>,
    spells_numbers: bool,
    /// Whether the config has `nulls: powersync`.
    pub takes_null_for_false: bool,
    /// Set once something is written that may be refused.
    pub is_doubtful: bool,
    /// Whether an odd number of negations lie around what is being written.
    is_negated: bool,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: StdRng::seed_from_u64(seed),
            aliases: 0,
            computed: Vec::new(),
            spells_numbers: seed % 2 == 1,
            legacy: false,
            is_joined: false,
            takes_null_for_false: false,
            is_doubtful: false,
            is_negated: false,
        }
    }

    /// The value of `nulls`.
    pub fn nulls(&self) -> &'static str {
        if self.takes_null_for_false { "powersync" } else { "source" }
    }

    /// `two_valued` is how SQLite has to write the form to take NULL for false.
    fn logic(&self, form: &str, two_valued: &str, parts: &[&Sql]) -> Sql {
        fill(form, if self.takes_null_for_false { two_valued } else { form }, parts)
    }

    pub fn below(&mut self, end: usize) -> usize {
        self.rng.random_range(0..end)
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options.choose(&mut self.rng).unwrap().clone()
    }

    /// Over the columns `a`, `b`, `c` and `doc`.
    pub fn expression(&mut self, depth: usize) -> Sql {
        if depth == 0 || self.below(6) == 0 {
            return same(self.pick(LEAVES));
        }
        let (ours, sqlite) = self.pick(OPERATORS);
        let [a, b, c] = [(); 3].map(|()| self.expression(depth - 1));
        let keeps_null = ours == "hex($0)" && !self.takes_null_for_false;
        let sqlite = if keeps_null { "iif($0 IS NULL, NULL, hex(txt($0)))" } else { sqlite };
        let is_alike = sqlite.is_empty() || sqlite.contains("coalesce") && !self.takes_null_for_false;
        both("($0)", &[&fill(ours, if is_alike { ours } else { sqlite }, &[&a, &b, &c])])
    }

    /// Few enough to meet often, and alike enough to be confused.
    fn value(&mut self) -> Json {
        self.pick(&[
            json!(null),
            json!(1),
            json!(1),
            json!(2),
            json!(2),
            json!(1.0),
            json!(2.5),
            json!("01"),
            json!("x"),
        ])
    }

    /// A row.
    pub fn record(&mut self, id: usize) -> Json {
        let list = (self.below(6) > 0).then(|| (0..self.below(4)).map(|_| self.value()).collect::<Vec<_>>());
        json!({"id": id, "a": self.value(), "b": self.value(), "list": list})
    }

    /// The parameters of a request. A denial would take a claim of "01" for 1, which SQLite does not, and no column has 1.5.
    pub fn inputs(&mut self) -> Json {
        serde_json::from_str(&self.record(0).to_string().replace(r#""01""#, r#""1.5""#)).unwrap()
    }

    /// The same, with no word where a query reads `document` as a number. That fails, where SQLite takes it for 0. At times the
    /// others are text that spells a number too.
    pub fn inputs_of(&mut self, document: &str) -> Json {
        let mut inputs = self.inputs();
        for key in ["a", "b"] {
            let is_computed = self.computed.contains(&format!("({document} ->> '{key}')"));
            if inputs[key] == "x" && (is_computed || self.spells_numbers) {
                inputs[key] = json!("0.25");
            }
        }
        inputs
    }

    fn input(&mut self, key: &str) -> Sql {
        let (ours, sqlite) = match self.legacy {
            true => {
                self.pick(&[("(request.jwt() ->> '?')", ":claims"), ("user_parameters.?", ":connection")])
            }
            false => self.pick(&[
                ("auth.parameter('?')", ":claims"),
                ("connection.parameter('?')", ":connection"),
                ("subscription.parameter('?')", ":subscription"),
            ]),
        };
        Sql { ours: ours.replace('?', key), sqlite: format!("({sqlite} ->> '{key}')") }
    }

    fn disguise(&mut self, value: Sql) -> Sql {
        let form = self.below(12);
        self.computed.extend(matches!(form, 1 | 2).then(|| value.sqlite.clone()));
        match form {
            0 => both("ifnull($0, 2)", &[&value]),
            1 => both("($0 + 1)", &[&value]),
            // A request's fraction fails the cast, where SQLite cuts it off.
            2 if value.sqlite.contains("(:") => {
                fill("CAST(floor($0) AS integer)", "(+CAST($0 AS integer))", &[&value])
            }
            2 => fill("CAST($0 AS integer)", "(+CAST($0 AS integer))", &[&value]),
            _ => value,
        }
    }

    fn column(&mut self, table: &str) -> Sql {
        let names = if self.is_joined { ["id", "id", "a", "b"] } else { ["id", "a", "a", "b"] };
        let column = same(format!("{table}.{}", self.pick(&names)));
        self.disguise(column)
    }

    /// Something to compare the innermost table of `scope` with.
    fn other(&mut self, scope: &[String]) -> Sql {
        let key = self.pick(&["a", "b"]);
        let input = self.input(key);
        match (self.below(8), scope) {
            (0..=1, [outer @ .., _]) if !outer.is_empty() => {
                let table = self.pick(outer);
                self.column(&table)
            }
            (2, _) => both("coalesce($0, $1)", &[&input, &self.input("b")]),
            _ => self.disguise(input),
        }
    }

    fn alias(&mut self) -> String {
        self.aliases += 1;
        format!("s{}", self.aliases)
    }

    fn member(&self, value: &Sql, array: &Sql) -> Sql {
        let sqlite = match self.takes_null_for_false {
            true => "EXISTS (SELECT 1 FROM json_each($1) e WHERE e.value = $0)",
            false => "iif($1 IS NULL, NULL, $0 IN (SELECT e.value FROM json_each($1) e))",
        };
        fill("$0 IN $1", sqlite, &[value, array])
    }

    fn row_test(&mut self, table: &str) -> Sql {
        let (column, constant) = (self.column(table), same(self.pick(&["1", "2", "'01'"])));
        match self.below(7) {
            0 => self.member(&constant, &same(format!("{table}.list"))),
            1 => both("$0 IS NOT NULL", &[&column]),
            2 => both("$0 IN (2, 'x')", &[&column]),
            3 => both("$0 = $1", &[&column, &self.column(table)]),
            4 => self.logic("NOT ($0 = $1)", "NOT coalesce($0 = $1, 0)", &[&column, &constant]),
            _ => self.comparison(&["$0 = $1", "$0 >= $1", "$0 != $1"], &column, &constant),
        }
    }

    /// In edition 3, `!=` holds for a NULL that is taken for false. Where a claim or a parameter is ordered, text against a number counts as a number, and a word as
    /// whatever grants less.
    fn comparison(&mut self, forms: &[&str], a: &Sql, b: &Sql) -> Sql {
        match self.pick(forms) {
            form @ "$0 != $1" if !self.legacy => self.logic(form, "NOT coalesce($0 = $1, 0)", &[a, b]),
            form @ ("$0 < $1" | "$0 > $1") if [a, b].iter().any(|it| it.sqlite.contains("(:")) => {
                let numerically = form.replace("$0", "$0 + 0").replace("$1", "$1 + 0");
                let unless_a_word = format!(
                    "iif('x' IN ($0, $1) AND $0 NOT NULL AND $1 NOT NULL, {}, {numerically})",
                    self.is_negated
                );
                fill(form, &format!("iif(typeof($0) = typeof($1), {form}, {unless_a_word})"), &[a, b])
            }
            // Where that grants less, a word counts as the number.
            form @ "$0 = 1" if self.is_negated && a.sqlite.contains("(:") => {
                fill(form, "($0 = 1 OR $0 = 'x')", &[a])
            }
            form => both(form, &[a, b]),
        }
    }

    fn select(&mut self, scope: &[String], depth: usize) -> Sql {
        let alias = self.alias();
        let (from, filter) = self.source(scope, &alias, depth);
        both("SELECT $0 AS v FROM $1 WHERE $2", &[&self.column(&alias), &from, &filter])
    }

    /// A `FROM` clause with a table called `name`, and a `WHERE` clause for it.
    fn source(&mut self, scope: &[String], name: &str, depth: usize) -> (Sql, Sql) {
        let table = if TABLES.contains(&name) {
            name.to_owned()
        } else {
            format!("{} AS {name}", self.pick(&TABLES))
        };
        let scope = [scope, &[name.to_owned()]].concat();
        let (table, alias, column) = (same(table), self.alias(), self.column(name));
        let filter = self.filter(&scope, depth);
        let from = match self.below(10) {
            0 | 1 if depth > 0 => {
                let on = self.filter(&[&scope[..], std::slice::from_ref(&alias)].concat(), depth - 1);
                let join = format!("$0 JOIN {} AS {alias} ON $1 = $2 AND $3", self.pick(&TABLES));
                both(&join, &[&table, &column, &self.column(&alias), &on])
            }
            2 if depth > 0 => both(
                &format!("$0 JOIN ($1) AS {alias} ON {alias}.v = $2"),
                &[&table, &self.select(&[], depth - 1), &column],
            ),
            3 => both(
                &format!("$0 JOIN json_each({name}.list) AS {alias} ON {alias}.value = $1"),
                &[&table, &self.input("a")],
            ),
            4 => both(
                &format!("json_each($1) AS {alias} JOIN $0 ON {alias}.value = $2"),
                &[&table, &self.input("list"), &column],
            ),
            _ => table,
        };
        (from, filter)
    }

    fn filter(&mut self, scope: &[String], depth: usize) -> Sql {
        let table = scope.last().unwrap();
        let (column, list, other) = (self.column(table), same(format!("{table}.list")), self.other(scope));
        let form = self.below(if depth == 0 { 10 } else { 30 });
        let form = if self.is_joined && depth > 0 { self.pick(&[form, form, 10, 17, 17]) } else { form };
        let filter = match form {
            0 | 1 => self.row_test(table),
            2..=4 => both(self.pick(&["$0 = $1", "$1 = $0"]), &[&column, &other]),
            5 => {
                let array = self.input("list");
                self.member(&column, &array)
            }
            6 => self.member(&other, &list),
            7 => {
                let sqlite =
                    "EXISTS (SELECT 1 FROM json_each($0) e, json_each($1) f WHERE e.value = f.value)";
                fill(
                    "$0 && $1",
                    &format!("iif($0 IS NULL OR $1 IS NULL, NULL, {sqlite})"),
                    &[&list, &self.input("list")],
                )
            }
            8 => both("$0 IN ($1, 2)", &[&column, &other]),
            9 => {
                let (a, b) = (self.input("a"), self.input("b"));
                self.comparison(&["$0 = 1", "$0 IS NOT NULL", "$0 < $1"], &a, &b)
            }
            10..=16 => {
                let (left, right) = (self.filter(scope, depth - 1), self.filter(scope, depth - 1));
                match self.below(5) {
                    0 => fill("NOT (NOT $0 AND NOT $1)", "$0 OR $1", &[&left, &right]),
                    1 | 2 => both("$0 OR $1", &[&left, &right]),
                    _ => both("$0 AND $1", &[&left, &right]),
                }
            }
            17..=19 => both("$0 IN ($1)", &[&column, &self.select(scope, depth - 1)]),
            20 => both(self.pick(&["$0 IN ($1)", "EXISTS ($1)"]), &[&other, &self.select(scope, depth - 1)]),
            21 => {
                let sqlite = "EXISTS (SELECT 1 FROM ($1) q, json_each($0) e WHERE e.value = q.v)";
                fill("$0 && ($1)", sqlite, &[&list, &self.select(scope, depth - 1)])
            }
            22 => {
                self.is_doubtful = true;
                self.comparison(
                    &["$0 > $1", "$0 != $1", "$0 + $1 = 3", "$0 IS NOT DISTINCT FROM $1"],
                    &column,
                    &other,
                )
            }
            23 | 24 => both("NOT EXISTS ($0)", &[&self.negated(true, |it| it.select(scope, depth - 1))]),
            25 | 26 => {
                let form = self.pick(&["$0 NOT IN ($2)", "NOT ($0 IN ($2))", "$1 NOT IN ($2)"]);
                both(form, &[&column, &other, &self.negated(true, |it| it.select(scope, depth - 1))])
            }
            27 | 28 => {
                let form = self.pick(&["$0 IN ($1)", "$0 IN ($1)", "$0 NOT IN ($1)"]);
                both(form, &[&column, &self.negated(form.contains("NOT"), |it| it.tree(depth - 1))])
            }
            _ => {
                self.is_doubtful = true;
                let forms = ["NOT $0", "NOT $0", "$0 IS NOT TRUE", "$0 IS FALSE"];
                let form = if self.takes_null_for_false { forms[0] } else { self.pick(&forms) };
                both(form, &[&self.negated(true, |it| it.filter(scope, depth - 1))])
            }
        };
        // Where a NULL counts as false, it does not if it comes from `IN (SELECT …)`.
        self.logic("($0)", if matches!(form, 0..=9 | 22) { "coalesce($0, 0)" } else { "($0)" }, &[&filter])
    }

    fn negated(&mut self, is_negated: bool, write: impl FnOnce(&mut Self) -> Sql) -> Sql {
        self.is_negated ^= is_negated;
        let written = write(self);
        self.is_negated ^= is_negated;
        written
    }

    /// A recursive query with two columns, of which it gives one.
    fn tree(&mut self, depth: usize) -> Sql {
        let [name, seed, round] = [(); 3].map(|()| self.alias());
        let (first, start) = self.source(&[], &seed, depth);
        let (table, step) = (self.pick(&TABLES), self.filter(std::slice::from_ref(&round), depth));
        let [key, next] = [(); 2].map(|()| self.pick(&["id", "a", "b"]));
        let carried = self.pick(&[format!("{name}.y"), format!("{round}.b")]);
        let further = self.pick(&[
            "true".into(),
            "$3".into(),
            format!("$3 OR {name}.y = 1"),
            format!("{name}.y NOT IN (SELECT id FROM w WHERE w.a = 2)"),
        ]);
        let query = format!(
            "WITH RECURSIVE {name} (x, y) AS (SELECT $0, {seed}.a FROM $1 WHERE $2 UNION SELECT {round}.{next}, {carried} \
             FROM {table} AS {round} JOIN {name} ON {round}.{key} = {name}.x WHERE {further}) SELECT {} FROM {name}",
            self.pick(&["x", "x", "y"])
        );
        both(&query, &[&self.column(&seed), &first, &start, &step])
    }

    /// SQLite's form selects the table's name and the id.
    pub fn stream_query(&mut self) -> Sql {
        let (table, depth) = (self.pick(&TABLES), self.below(4));
        let (from, filter) = self.source(&[], table, depth);
        let sqlite = format!("SELECT '{table}', {table}.id FROM $0 WHERE $1");
        fill(&format!("SELECT {table}.* FROM $0 WHERE $1"), &sqlite, &[&from, &filter])
    }

    /// With the columns `p` and `q`.
    pub fn parameter_query(&mut self) -> Sql {
        let (alias, input) = (self.alias(), self.input("a"));
        if self.below(4) == 0 {
            return both("SELECT value AS p, $0 AS q FROM json_each($1)", &[&input, &self.input("list")]);
        }
        let depth = self.below(3);
        let (from, filter) = self.source(&[], &alias, depth);
        let column = self.column(&alias);
        let q = self.pick(&[input, column]);
        both("SELECT $0 AS p, $1 AS q FROM $2 WHERE $3", &[&self.column(&alias), &q, &from, &filter])
    }

    fn parameter_match(&mut self, table: &str, parameter: &str) -> Sql {
        let parameter = same(parameter);
        match self.below(6) {
            0 => self.member(&parameter, &same(format!("{table}.list"))),
            choice @ (1 | 2) => {
                let [a, b] = [(); 2].map(|()| self.parameter_match(table, &parameter.ours));
                both(if choice == 1 { "($0 OR $1)" } else { "($0 AND $1)" }, &[&a, &b])
            }
            _ => both("$0 = $1", &[&self.column(table), &parameter]),
        }
    }

    /// SQLite's form reads the parameters from a table called `bucket`.
    pub fn data_query(&mut self) -> Sql {
        let table = self.pick(&TABLES);
        let parts = [&self.parameter_match(table, "bucket.q"), &self.parameter_match(table, "bucket.p")];
        let filter = both(
            "$0 AND $1 AND ($2 OR $3)",
            &[parts[0], parts[1], &self.row_test(table), &self.row_test(table)],
        );
        let sqlite = format!("SELECT '{table}', {table}.id FROM {table}, bucket WHERE $0");
        fill(&format!("SELECT * FROM {table} WHERE $0"), &sqlite, &[&filter])
    }
}
