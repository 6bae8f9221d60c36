//! Draws documents and queries on them. MongoDB judges each comparison in an aggregation.
//!
//! A condition's truth is 0, ½ for NULL, or 1. So `AND` is the least of its parts, `OR` the greatest, and `NOT` the rest to 1.

use bucketsync_rules::JsonObject;
use bucketsync_testkit::MongoDb;
use futures::TryStreamExt;
use itertools::Itertools;
use mongodb::Database;
use mongodb::bson::spec::BinarySubtype;
use mongodb::bson::{Binary, Bson, DateTime, Document, bson, doc, oid::ObjectId};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value as Json, json};

use super::verdict::{Case, Excuse, Question, Rows, Source, Tally, Verdict};
use super::{ROWS, WORKERS, draws, seeds};
use crate::items;
use crate::mongodb::copy;
use crate::service::{Edition, Request, Service};

const OPERATORS: [(&str, &str); 6] =
    [("=", "$eq"), ("!=", "$ne"), ("<", "$lt"), ("<=", "$lte"), (">", "$gt"), (">=", "$gte")];
const KINDS: &str = "number; number; text; text; flag; date; date; oid; key; nested; mixed; mixed";
const OID: &str = "070707070707070707070707";
/// 2024-03-06, at midnight and at noon.
const MIDNIGHT: i64 = 1_709_683_200_000;
const NOON: i64 = MIDNIGHT + 12 * 3_600_000;

/// What the fields of a kind hold. A document has two fields of each kind.
fn values(kind: &str) -> Vec<Bson> {
    let decimal = |text: &str| Bson::Decimal128(text.parse().unwrap());
    let binary = |subtype, byte| Bson::Binary(Binary { subtype, bytes: vec![byte; 16] });
    let [one, two] = [1, 2].map(|byte| binary(BinarySubtype::UuidOld, byte));
    match kind {
        "number" => {
            let exact =
                ["0.00", "2.50", "0.1", "1E+1", "20000000000000000001", "20000000000000000002"].map(decimal);
            [bson!(0), bson!(1), bson!(7), bson!(7i64), bson!(10.0), bson!(2.5), bson!(-3)]
                .into_iter()
                .chain(exact)
                .collect()
        }
        "text" => ["a", "A", "ab", "á", "b", "", "7", "true"].map(Bson::from).into(),
        "flag" => vec![true.into(), false.into()],
        "date" => {
            [0, MIDNIGHT, NOON - 3 * 3_600_000, NOON, NOON + 40, 253_402_300_800_000, -62_198_755_200_000]
                .map(|it| DateTime::from_millis(it).into())
                .into()
        }
        "oid" => [7, 8, 0xab].map(|byte| ObjectId::from_bytes([byte; 12]).into()).into(),
        "key" => vec![
            one,
            two,
            binary(BinarySubtype::Generic, 1),
            binary(BinarySubtype::Uuid, 1),
            Bson::MinKey,
            Bson::MaxKey,
        ],
        "nested" => [
            one.clone(),
            two,
            decimal("1.0"),
            bson!(1),
            bson!(7),
            bson!("7"),
            bson!("a"),
            bson!(true),
            bson!([one]),
            Bson::Null,
        ]
        .into_iter()
        .chain([DateTime::from_millis(NOON).into()])
        .map(|it| bson!({"of": "crews", "k": it}))
        .collect(),
        _ => {
            let others =
                [bson!("1"), bson!("2.50"), bson!(f64::NAN), bson!([]), bson!(["a"]), bson!({"k": 1})];
            items("number; text; flag; date; oid").into_iter().flat_map(values).chain(others).collect()
        }
    }
}

/// The constants that a query compares such fields with.
fn constants(kind: &str) -> Vec<Json> {
    match kind {
        "number" => vec![json!(0), json!(1), json!(7), json!(10), json!(2.5)],
        "text" => ["a", "A", "ab", "", "7", "true"].map(Json::from).into(),
        "flag" => vec![json!(true), json!(false)],
        "date" => DATES.map(|it| it.0.into()).into(),
        "oid" => vec![json!(OID)],
        _ => items("number; text; flag; date; oid").into_iter().flat_map(constants).collect(),
    }
}

/// The first is spelt as tablets get it.
const DATES: [(&str, i64); 5] = [
    ("2024-03-06T12:00:00.000Z", NOON),
    ("2024-03-06", MIDNIGHT),
    ("2024-03-06 12:00:00", NOON),
    ("2024-03-06T12:00:00Z", NOON),
    ("2024-03-06T14:00:00+02:00", NOON),
];

#[derive(Clone)]
struct Operand {
    sql: String,
    value: Bson,
    /// SQL has no constant for a date or an ObjectId. Beside a field of that type, a text stands for this value.
    stands_for: Option<(&'static str, Bson)>,
}

impl Operand {
    fn constant(sql: String, value: &Json) -> Self {
        let date =
            DATES.iter().find(|it| value == it.0).map(|it| ("date", DateTime::from_millis(it.1).into()));
        let oid = (value == OID).then(|| ("objectId", ObjectId::parse_str(OID).unwrap().into()));
        let value = match value {
            Json::Bool(flag) => bson!(flag),
            Json::Number(number) => bson!(number.as_f64()),
            Json::String(text) => bson!(text),
            _ => Bson::Null,
        };
        Self { sql, value: bson!({"$literal": value}), stands_for: date.or(oid) }
    }

    fn beside(&self, other: &Self) -> Bson {
        let Some((kind, value)) = &self.stands_for else { return self.value.clone() };
        bson!({"$cond": [{"$eq": [{"$type": &other.value}, kind]}, value, &self.value]})
    }
}

#[derive(Clone)]
struct Condition {
    sql: String,
    exact: Bson,
    /// See [`Question::least`].
    least: Bson,
}

impl Condition {
    fn new(sql: String, truth: Bson) -> Self {
        Self { sql, exact: truth.clone(), least: truth }
    }

    fn map(&self, sql: String, truth: impl Fn(&Bson) -> Bson) -> Self {
        Self { sql, exact: truth(&self.exact), least: truth(&self.least) }
    }

    fn join(&self, sql: String, operator: &str, other: &Self) -> Self {
        Self {
            sql,
            exact: bson!({operator: [&self.exact, &other.exact]}),
            least: bson!({operator: [&self.least, &other.least]}),
        }
    }

    fn not(&self, sql: String) -> Self {
        self.map(sql, |it| bson!({"$subtract": [1, it]}))
    }
}

fn is_null(value: &Bson) -> Bson {
    bson!({"$in": [{"$type": value}, ["null", "missing"]]})
}

fn truth(test: Bson) -> Bson {
    bson!({"$cond": [test, 1, 0]})
}

/// A collection's name, and a pipeline for it.
pub type Aggregation = (&'static str, Vec<Document>);

struct Draw {
    random: StdRng,
    documents: Vec<Document>,
    claims: JsonObject,
    excuse: Option<Excuse>,
    /// Whether the query has only fields of one type, bare, and constants or claims of that type. Apps commonly write those.
    is_everyday: bool,
    has_null_claim: bool,
}

impl Draw {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let documents = (0..ROWS as i32).map(|id| {
            let mut document = doc! {"_id": id};
            for (kind, nth) in items(KINDS).into_iter().unique().cartesian_product([1, 2]) {
                let value = values(kind)
                    .choose(&mut random)
                    .cloned()
                    .filter(|_| kind == "nested" || !random.random_ratio(1, 8));
                document.insert(format!("{kind}{nth}"), value);
            }
            if random.random() {
                document.insert("sparse", values("text").choose(&mut random));
            }
            let lists = [
                bson!([]),
                bson!(["a", "b"]),
                bson!([7, 1]),
                bson!(["7", null]),
                bson!([ObjectId::parse_str(OID).unwrap()]),
            ];
            document.insert("list", lists.choose(&mut random));
            document
        });
        let documents = documents.collect();
        Self {
            random,
            documents,
            claims: JsonObject::new(),
            excuse: None,
            is_everyday: false,
            has_null_claim: false,
        }
    }

    fn case(&mut self) -> Case<Aggregation> {
        (self.excuse, self.is_everyday) = (None, self.one_in(10));
        let shape = if self.is_everyday { 0 } else { self.random.random_range(0..10) };
        let condition = match shape {
            0..=1 => self.combination(true, 3, |draw, grants| draw.test("t", grants)),
            2..=4 | 9 => self.combination(true, 1, |draw, grants| draw.test("t", grants)),
            5 => self.combination(true, 1, |draw, grants| draw.test_of_claim("t", grants)),
            6 => self.combination(true, 2, |draw, grants| {
                if draw.one_in(3) { draw.subquery(grants) } else { draw.test("t", grants) }
            }),
            _ => self.subquery(true),
        };
        let holds = |truth: &Bson| bson!({"$eq": [truth, 1]});
        let collection = "t";
        let filter = |truth| {
            (collection, vec![doc! {"$match": {"$expr": holds(truth)}}, doc! {"$project": {"_id": 1}}])
        };
        let table = if self.one_in(10) { r#""log_%" AS t"# } else { "t" };
        let (query, exact, least) = if shape == 9 {
            let mask = doc! {"$project": {"v": {"$cond": [holds(&condition.exact), "hidden", "shown"]}}};
            (
                format!(
                    "SELECT t._id AS id, CASE WHEN {} THEN 'hidden' ELSE 'shown' END AS v FROM {table}",
                    condition.sql
                ),
                (collection, vec![mask]),
                None,
            )
        } else {
            let least = self.excuse.map(|it| (Verdict::Excused(it), filter(&condition.least)));
            (
                format!("SELECT t._id AS id FROM {table} WHERE {}", condition.sql),
                filter(&condition.exact),
                least,
            )
        };
        let edition = match self.random.random_range(0..8) {
            0 if self.claims.is_empty() && !query.contains(" AS o") => Edition::One,
            1 => Edition::Two,
            _ => Edition::Three,
        };
        let request = Request { query, edition, claims: std::mem::take(&mut self.claims) };
        Case { request, question: Question { exact, least }, is_everyday: self.is_everyday }
    }

    fn combination(&mut self, grants: bool, depth: u32, leaf: fn(&mut Self, bool) -> Condition) -> Condition {
        match if depth == 0 { 0 } else { self.random.random_range(0..9) } {
            3..=4 => {
                let inner = self.combination(!grants, depth - 1, leaf);
                inner.not(format!("NOT ({})", inner.sql))
            }
            5 => {
                let inner = self.combination(!grants, depth - 1, leaf);
                inner.map(format!("({}) IS NOT TRUE", inner.sql), |it| truth(bson!({"$ne": [it, 1]})))
            }
            6.. if depth > 1 => {
                let [first, second] = [(); 2].map(|()| self.combination(grants, depth - 1, leaf));
                let (word, operator) = if self.one_in(2) { ("AND", "$min") } else { ("OR", "$max") };
                first.join(format!("(({}) {word} ({}))", first.sql, second.sql), operator, &second)
            }
            _ => leaf(self, grants),
        }
    }

    fn kind(&mut self) -> &'static str {
        let kinds = if self.is_everyday { "number; text; flag; date; oid" } else { KINDS };
        items(kinds).choose(&mut self.random).unwrap()
    }

    fn field(&mut self, table: &str, kind: &str) -> Operand {
        let root = if table == "t" { "$" } else { "$$this." };
        let name = match kind {
            "text" if self.one_in(6) => "sparse".into(),
            _ => format!("{kind}{}", self.random.random_range(1..3)),
        };
        let (sql, path) = (format!("{table}.{name}"), format!("{root}{name}"));
        let (sql, value) = match (kind, if self.is_everyday { 9 } else { self.random.random_range(0..10) }) {
            ("number" | "text" | "mixed" | "flag" | "date", 0) => {
                (format!("({table}.nested1 ->> 'k')"), bson!(format!("{root}nested1.k")))
            }
            ("text" | "mixed", 1) if self.one_in(3) => {
                // The operator is Postgres's, where a JSON null is not NULL.
                (
                    format!("({table}.nested1 -> 'k')"),
                    bson!({"$ifNull": [format!("{root}nested1.k"), "null"]}),
                )
            }
            ("number", 1..=3) => {
                let forms =
                    [("+", "$add"), ("-", "$subtract"), ("*", "$multiply"), ("/", "$divide"), ("%", "$mod")];
                let (sign, operator) = *forms.choose(&mut self.random).unwrap();
                (format!("({sql} {sign} 4)"), bson!({operator: [path, 4]}))
            }
            ("number", 4) => {
                let dates = [format!("{root}date1"), format!("{root}date2")];
                (format!("({table}.date1 - {table}.date2)"), bson!({"$subtract": &dates[..]}))
            }
            (_, 5) => (
                format!("coalesce({sql}, {table}.{kind}2)"),
                bson!({"$ifNull": [path, format!("{root}{kind}2")]}),
            ),
            _ => (sql, bson!(path)),
        };
        Operand { sql, value, stands_for: None }
    }

    fn constant(&mut self, kind: &str) -> Operand {
        let value = constants(kind).choose(&mut self.random).unwrap().clone();
        Operand::constant(value.to_string().replace('"', "'"), &value)
    }

    /// As in a `find`, no value is less or greater than NaN or than a value of another type.
    fn compare(
        &mut self,
        grants: bool,
        left: &Operand,
        (sign, operator): (&str, &str),
        right: &Operand,
    ) -> Condition {
        let with_operands = |truth: Bson| {
            let is_unknown = bson!({"$or": [is_null(&bson!("$$a")), is_null(&bson!("$$b"))]});
            bson!({"$let": {"vars": {"a": left.beside(right), "b": right.beside(left)}, "in": {"$cond": [is_unknown, 0.5, truth]}}})
        };
        let (sql, compared) =
            (format!("{} {sign} {}", left.sql, right.sql), truth(bson!({operator: ["$$a", "$$b"]})));
        if !sign.contains(['<', '>']) {
            return Condition::new(sql, with_operands(compared));
        }
        let class = |it: &str| bson!({"$cond": [{"$isNumber": it}, {"$cond": [{"$eq": [it, f64::NAN]}, it.replace('$', ""), "number"]}, {"$type": it}]});
        let ordered = |otherwise: i32| {
            with_operands(bson!({"$cond": [{"$eq": [class("$$a"), class("$$b")]}, &compared, otherwise]}))
        };
        self.excuse.get_or_insert(Excuse::Unordered);
        Condition { sql, exact: ordered(0), least: ordered(i32::from(!grants)) }
    }

    fn operator(&mut self, kind: &str) -> (&'static str, &'static str) {
        let is_equality = self.one_in(3) || self.is_everyday && matches!(kind, "flag" | "oid");
        *OPERATORS[..if is_equality { 2 } else { 6 }].choose(&mut self.random).unwrap()
    }

    fn test(&mut self, table: &str, grants: bool) -> Condition {
        let kind = self.kind();
        let (field, operator) = (self.field(table, kind), self.operator(kind));
        match self.random.random_range(0..10) {
            0 => Condition::new(format!("{} IS NULL", field.sql), truth(is_null(&field.value))),
            1 if kind == "flag" && !field.sql.contains("nested") => Condition::new(
                field.sql,
                bson!({"$cond": [is_null(&field.value), 0.5, truth(field.value.clone())]}),
            ),
            2 => {
                let [first, second] = [(); 2].map(|()| self.constant(kind));
                let sql = format!("{} IN ({}, {})", field.sql, first.sql, second.sql);
                let [first, second] =
                    [first, second].map(|it| self.compare(grants, &field, OPERATORS[0], &it));
                first.join(sql, "$max", &second)
            }
            3 if !self.is_everyday => {
                let element = if self.one_in(2) { field } else { self.constant(kind) };
                self.membership(table, grants, &element)
            }
            4..=5 => {
                let kind = if !self.is_everyday && self.one_in(6) { self.kind() } else { kind };
                let other = self.field(table, kind);
                self.compare(grants, &field, operator, &other)
            }
            _ => {
                let constant = self.constant(kind);
                self.compare(grants, &field, operator, &constant)
            }
        }
    }

    fn membership(&mut self, table: &str, grants: bool, element: &Operand) -> Condition {
        let each = Operand { sql: String::new(), value: bson!("$$each"), stands_for: None };
        let list = if table == "t" { "$list" } else { "$$this.list" };
        self.compare(grants, element, OPERATORS[0], &each).map(
            format!("{} IN {table}.list", element.sql),
            |it| bson!({"$max": [0, {"$max": {"$map": {"input": list, "as": "each", "in": it}}}]}),
        )
    }

    fn test_of_claim(&mut self, table: &str, grants: bool) -> Condition {
        let (kind, name) = (self.kind(), format!("c{}", self.claims.len()));
        let of = if self.one_in(4) { "mixed" } else { kind };
        let value =
            constants(of).choose(&mut self.random).cloned().filter(|_| !self.one_in(10)).unwrap_or_default();
        let claim = Operand::constant(format!("auth.parameter('{name}')"), &value);
        let is_spelt_otherwise = DATES[1..].iter().any(|it| value == it.0);
        self.has_null_claim |= value.is_null();
        self.claims.insert(name, value);
        let (field, operator) =
            (self.field(table, kind), if table == "t" { OPERATORS[0] } else { self.operator(kind) });
        let mut condition = if self.one_in(8) {
            self.membership(table, grants, &claim)
        } else {
            self.compare(grants, &field, operator, &claim)
        };
        // A claim of another type than the field may be decided against the user. A match may not.
        if is_spelt_otherwise || !grants || operator != OPERATORS[0] {
            let same_type = bson!({"$or": [{"$and": [{"$isNumber": &field.value}, {"$isNumber": &claim.value}]},
                {"$eq": [{"$type": &field.value}, {"$type": if is_spelt_otherwise { claim.value.clone() } else { claim.beside(&field) }}]}]});
            let is_sure = if condition.sql.contains(" IN ") { bson!(false) } else { same_type };
            condition.least = bson!({"$cond": [is_sure, &condition.least, i32::from(!grants)]});
            self.excuse = Some(Excuse::ClaimOfAnotherType);
        }
        condition
    }

    /// A grant through a few other documents, or a denial by them.
    fn subquery(&mut self, outer_grants: bool) -> Condition {
        let (is_negated, first) = (self.one_in(2), self.random.random_range(0..ROWS - 3));
        let (grants, last, kind) =
            (outer_grants != is_negated, first + self.random.random_range(0..4), self.kind());
        self.has_null_claim = false;
        let mut filter = Condition::new(format!("o._id BETWEEN {first} AND {last}"), bson!(1));
        if self.one_in(2) {
            let test = if self.one_in(3) { self.test("o", grants) } else { self.test_of_claim("o", grants) };
            filter = test.map(format!("{} AND {}", filter.sql, test.sql), |it| bson!({"$floor": it}));
        }
        let other_kind = if self.one_in(6) { self.kind() } else { kind };
        let (own, other) = (self.field("t", kind), self.field("o", other_kind));
        let (tie, not, is_exists) = (
            self.compare(grants, &own, OPERATORS[0], &other),
            if is_negated { "NOT " } else { "" },
            self.one_in(2),
        );
        let sql = match is_exists {
            true => format!("{not}EXISTS (SELECT 1 FROM t AS o WHERE {} AND {})", tie.sql, filter.sql),
            false => format!("{} {not}IN (SELECT {} FROM t AS o WHERE {})", own.sql, other.sql, filter.sql),
        };
        let others = &self.documents[first..=last];
        let found = tie.join(String::new(), "$min", &filter).map(sql.clone(), |it| {
            let best = bson!({"$max": {"$map": {"input": {"$literal": others}, "in": it}}});
            if is_exists { bson!({"$floor": best}) } else { best }
        });
        let mut condition = if is_negated { found.not(sql) } else { found };
        if !grants && self.has_null_claim {
            (condition.least, self.excuse) =
                (bson!(i32::from(!outer_grants)), Some(Excuse::DenialLacksClaim));
        }
        condition
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }
}

/// Documents with a field of every type.
pub fn documents() -> Vec<Document> {
    Draw::new(1).documents
}

impl Source for Database {
    type Query = Aggregation;

    async fn ask(&mut self, (collection, pipeline): &Aggregation) -> Option<Rows> {
        let found: Vec<_> = self
            .collection::<Document>(collection)
            .aggregate(pipeline.clone())
            .await
            .ok()?
            .try_collect()
            .await
            .ok()?;
        Some(
            found
                .iter()
                .map(|it| (it.get_i32("_id").unwrap().to_string(), it.get_str("v").ok().map(str::to_owned)))
                .collect(),
        )
    }
}

#[tokio::test]
#[ignore = "needs MongoDB"]
async fn a_query_gives_the_documents_that_the_source_gives_or_is_refused_on_mongodb() {
    let (server, mut tally) = (MongoDb::start().await.unwrap(), Tally::default());
    let database = server.database().await.unwrap();
    for seed in seeds() {
        let (mut draw, collection) = (Draw::new(seed), database.collection::<Document>("t"));
        collection.drop().await.unwrap();
        collection.insert_many(&draw.documents).await.unwrap();
        let (copied, cases) = (copy(&server).await, (0..draws()).map(|_| draw.case()).collect_vec());
        tally.judge(seed, &Service::new(&copied), &mut vec![database.clone(); WORKERS], &cases).await;
    }
    tally.finish("mongodb");
}
