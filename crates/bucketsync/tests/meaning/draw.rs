//! Draws queries on the table `t`.

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub const ROWS: usize = 40;

/// Types that a source can compare with each other. Each list is separated by `;`.
pub struct Family {
    /// Each is a name and a type.
    pub columns: &'static str,
    /// What the columns hold. They also serve as constants.
    pub values: &'static str,
    /// Values that are made of one operand `A`, or of `A` and `B`.
    pub forms: &'static str,
    /// The same, for those that give a number.
    pub measures: &'static str,
}

pub const fn family(
    columns: &'static str,
    values: &'static str,
    forms: &'static str,
    measures: &'static str,
) -> Family {
    Family { columns, values, forms, measures }
}

pub const ARITHMETIC: &str = "(A + B); (A - B); (A * B); (A / B); (A % B); abs(A); (0 - A); (A & 2)";
pub const OF_TEXT: &str =
    "lower(A); upper(A); trim(A); rtrim(A); (A || B); substring(A, 1, 2); replace(A, 'a', 'b')";
const CHOICES: &str = "coalesce(A, B); nullif(A, B); CASE WHEN id > 20 THEN A ELSE B END";
const TESTS: &str = "A = B; A != B; A < B; A <= B; A > B; A >= B; A = B; A != B; A IN (B, C); A NOT IN (B, C); \
                     A IS DISTINCT FROM B; A BETWEEN B AND C; A IS NULL; A; A LIKE 'a%'; A NOT LIKE '%b'";

pub fn items(list: &str) -> Vec<&str> {
    list.split(';').map(str::trim).filter(|it| !it.is_empty()).collect()
}

pub struct Drawn {
    /// It has `FIRST` for the first operand of its test.
    outline: String,
    pub first: String,
    /// The form of the test, and whether it is negated. `None` for a mask, or a test of a measure.
    pub filter: Option<(&'static str, bool)>,
}

impl Drawn {
    pub fn query(&self) -> String {
        self.with_first(&self.first)
    }

    pub fn with_first(&self, operand: &str) -> String {
        self.outline.replace("FIRST", operand)
    }
}

pub struct Draw {
    pub random: StdRng,
    pub count: u64,
    families: &'static [Family],
}

impl Draw {
    pub fn new(families: &'static [Family]) -> Self {
        let setting = |name| std::env::var(name).ok().map(|it| it.parse().unwrap());
        let random = StdRng::seed_from_u64(setting("MEANING_SEED").unwrap_or(1));
        Self { random, count: setting("MEANING_DRAWS").unwrap_or(4000), families }
    }

    pub fn pick(&mut self, list: &'static str) -> &'static str {
        items(list).choose(&mut self.random).copied().unwrap_or("A")
    }

    /// The statements that create and fill the table.
    pub fn table(&mut self) -> String {
        let all = self
            .families
            .iter()
            .flat_map(|family| items(family.columns).into_iter().map(move |it| (it, family)));
        let all = all.collect_vec();
        let mut rows = (0..ROWS).map(|id| {
            let mut value = |&(column, family): &(&str, &Family)| {
                let is_null = !column.contains("NOT NULL") && self.random.random_ratio(1, 10);
                if is_null { "NULL" } else { self.pick(family.values) }
            };
            format!("({id}, {})", all.iter().map(&mut value).join(", "))
        });
        let columns = all.iter().map(|it| it.0).join(", ");
        format!("CREATE TABLE t (id int PRIMARY KEY, {columns}); INSERT INTO t VALUES {}", rows.join(", "))
    }

    /// A filter, a mask, a grant through another row, or a denial by one.
    pub fn query(&mut self) -> Drawn {
        let (family, shape) = (self.family(), self.random.random_range(0..7));
        if shape >= 5 {
            let [own, first] = ["t.", "o."].map(|table| self.value(family, table, 1));
            let (not, id) = (if shape == 5 { "" } else { "NOT " }, self.random.random_range(0..ROWS));
            let outline = format!(
                "SELECT id FROM t WHERE {not}EXISTS (SELECT 1 FROM t AS o WHERE o.id = {id} AND FIRST = {own})"
            );
            return Drawn { outline, first, filter: Some(("A = B", shape == 6)) };
        }
        let is_measured = !family.measures.is_empty() && self.random.random_ratio(1, 4);
        let [first, second, third] = match is_measured {
            true => {
                let operands = [self.value(family, "", 1), self.operand(family, "", 0)];
                [fill(self.pick(family.measures), &operands), self.pick("0; 1; 2; 7").into(), "30".into()]
            }
            false => [self.value(family, "", 2), self.operand(family, "", 1), self.operand(family, "", 0)],
        };
        let form = self.pick(TESTS);
        let test = fill(form, &["FIRST".into(), second, third]);
        let outline = match shape {
            0 | 1 => format!("SELECT id FROM t WHERE {test}"),
            2 | 3 => format!("SELECT id FROM t WHERE NOT ({test})"),
            _ => format!("SELECT id, CASE WHEN {test} THEN 'hidden' ELSE 'shown' END AS v FROM t"),
        };
        Drawn { outline, first, filter: (shape < 4 && !is_measured).then_some((form, shape > 1)) }
    }

    fn family(&mut self) -> &'static Family {
        self.families.choose_weighted(&mut self.random, |it| items(it.columns).len()).unwrap()
    }

    /// A constant or a value, now and then of another family.
    fn operand(&mut self, family: &'static Family, table: &str, depth: u32) -> String {
        let family = if self.random.random_ratio(1, 12) { self.family() } else { family };
        if self.random.random() { self.pick(family.values).into() } else { self.value(family, table, depth) }
    }

    fn value(&mut self, family: &'static Family, table: &str, depth: u32) -> String {
        if depth == 0 || self.random.random() {
            return format!("{table}{}", self.pick(family.columns).split(' ').next().unwrap());
        }
        let forms = if self.random.random_ratio(1, 4) { CHOICES } else { family.forms };
        let form = self.pick(forms).replace(" id ", &format!(" {table}id "));
        fill(&form, &[self.value(family, table, depth - 1), self.operand(family, table, 0)])
    }
}

/// Puts the operands in place of the words `A`, `B` and `C`.
pub fn fill(form: &str, operands: &[String]) -> String {
    let words = form.as_bytes().chunk_by(|a, b| a.is_ascii_alphabetic() && b.is_ascii_alphabetic());
    let filled = words.map(|word| match word {
        &[letter @ b'A'..=b'C'] => &operands[usize::from(letter - b'A')],
        _ => str::from_utf8(word).unwrap(),
    });
    filled.collect()
}
