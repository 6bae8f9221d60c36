//! Turns SQL expressions into [`Scalar`]s. Constant parts are evaluated, so their mistakes are found here.

use bucketsync_model::Value;
use sqlparser::ast::{self, BinaryOperator as Operator};

use super::calls::user_id;
use super::condition::chain;
use super::grammar::{
    has_an_order_after_an_equality, has_bits_of_two_ranks, key_that_postgres_takes, needs_parentheses,
};
use super::logic::{self, Connectives, Logic, keeps_null};
use super::lower::{Context, Language, Lowerer};
use super::query::{Form, Scalar, Term, Test};
use super::{constants, sql, time};
use crate::diagnostic::report::{Checked, Problem, Span};
use crate::dialect::Dialect;
use crate::expr::{Expr, Function, Literal, Mark, json};

/// Evaluation recurses this deep on its caller's stack.
const MAX_DEPTH: usize = 100;

const FAIL_IN_EDITION_3: [Function; 5] =
    [Function::Remainder, Function::BitAnd, Function::BitOr, Function::ShiftLeft, Function::ShiftRight];

fn too_deep(span: Span) -> Problem {
    Problem::new(
        span,
        "the expression is more than 100 operators deep",
        "move part of it into a generated column",
    )
}

impl Lowerer<'_, '_, '_> {
    pub fn scalar(&mut self, expr: &ast::Expr) -> Checked<Scalar> {
        if self.depth >= MAX_DEPTH {
            return Err(too_deep(self.sql.span(expr)));
        }
        self.depth += 1;
        // Finding a span walks the whole subtree, so it waits for a failure, or for a name that needs it.
        let lowered = self.unplaced(expr).map_err(|problem| match problem.span == UNPLACED {
            true => Problem { span: self.sql.span(expr), ..problem },
            false => problem,
        });
        self.depth -= 1;
        lowered
    }

    fn all<'q>(&mut self, exprs: impl IntoIterator<Item = &'q ast::Expr>) -> Checked<Vec<Scalar>> {
        exprs.into_iter().map(|expr| self.scalar(expr)).collect()
    }

    fn apply<'q>(
        &mut self,
        function: Function,
        exprs: impl IntoIterator<Item = &'q ast::Expr>,
    ) -> Checked<Scalar> {
        let arguments = self.all(exprs)?;
        self.build(function, arguments)
    }

    pub fn build(&mut self, function: Function, arguments: impl Into<Vec<Scalar>>) -> Checked<Scalar> {
        self.call(function, arguments.into(), &UNPLACED)
    }

    pub fn call(&mut self, function: Function, mut arguments: Vec<Scalar>, span: &Span) -> Checked<Scalar> {
        if function.is_of_time() {
            return self.time_call(function, arguments);
        }
        if time::tells_null_from_false(function) && self.context.logic == Logic::TwoValued {
            arguments.iter_mut().for_each(|it| _ = it.keep_unknown_times());
        }
        if arguments.iter().any(time::is_temporal)
            && let Some(lowered) = self.time_operator(function, &arguments, span)?
        {
            return Ok(lowered);
        }
        let is_constant = arguments.iter().all(|argument| argument.as_literal().is_some());
        let fails = |reason| {
            Problem::new(span.clone(), format!("this always fails: {reason}"), "correct the constant")
        };
        match (function, &arguments[..]) {
            (Function::InJson, [_, array]) if let Some(array) = array.as_literal() => {
                let mut elements = json::elements(array).map_err(fails)?;
                elements.extend((*array == Value::Null).then_some(Value::Null));
                if self.context.logic != Logic::Source {
                    elements.retain(|element| *element != Value::Null);
                } else if elements.contains(&Value::Null) {
                    self.warn_of_a_constant_null();
                }
                let has_booleans = json::has_booleans(array);
                let elements = elements.into_iter().map(|it| match it {
                    Value::Integer(flag @ (0 | 1)) if has_booleans => Expr::boolean(flag == 1),
                    other => Expr::literal(other),
                });
                return self.call(
                    Function::InList,
                    arguments[..1].iter().cloned().chain(elements).collect(),
                    span,
                );
            }
            (
                Function::JsonField
                | Function::JsonValue
                | Function::LegacyJsonField
                | Function::LegacyJsonValue,
                [_, path],
            ) if let Some(Value::Text(path)) = path.as_literal() => {
                json::check_path(path).map_err(fails)?;
            }
            _ if is_constant && arguments.contains(&Expr::NULL) && keeps_null(function, &arguments) => {
                self.warn_of_a_constant_null();
            }
            _ => {}
        }
        self.report.spend(1 + arguments.len(), span)?;
        if !is_constant {
            self.keep_finite(function, &mut arguments);
        }
        let call = Expr::Call(function, arguments);
        if is_constant {
            let folded = constants::folded(&call).map_err(fails)?;
            if let Some(form) = constants::departure(&call, &folded) {
                self.note_at(form, &folded, self.sql.whole())?;
            }
            return self.copied(folded, span);
        }
        let has_a_number =
            call.any_part(&|it| matches!(it.as_literal(), Some(Value::Integer(_) | Value::Real(_))));
        let chooses_null =
            function.chooses() && matches!(&call, Expr::Call(_, operands) if operands.contains(&Expr::NULL));
        let has_a_real =
            matches!(&call, Expr::Call(_, operands) if operands.iter().any(Expr::has_a_fractional_type));
        if has_a_real || chooses_null || function.compares() && has_a_number && !call.marks().is_empty() {
            let span = if *span == UNPLACED { self.sql.whole() } else { span.clone() };
            self.notes.push((Form::Markable, Test { value: call.clone(), span }));
        }
        Ok(call)
    }

    /// The review cannot tell that a constant which has been worked out depends on `nulls`.
    fn warn_of_a_constant_null(&mut self) {
        if self.report.warns_of_nulls {
            self.report.differs(&self.sql.whole(), logic::THERE, logic::FIX);
        }
    }

    /// Accounts for an expression that is used in one more place.
    pub fn copied(&mut self, value: Scalar, span: &Span) -> Checked<Scalar> {
        self.report.spend(value.weight(), span)?;
        if self.depth + value.depth() > MAX_DEPTH + 1 { Err(too_deep(span.clone())) } else { Ok(value) }
    }

    /// Checks the argument of `json_each`.
    pub fn expandable(&mut self, array: Scalar, span: &Span) -> Checked<Scalar> {
        check_array(&array, span)?;
        match self.context.dialect {
            Dialect::Original => self.searchable(array, false, span),
            Dialect::Sqlite if matches!(array, Expr::Leaf(_)) => Ok(array),
            Dialect::Sqlite => self.call(Function::JsonOfNumber, vec![array], span),
            _ if self.context.fixed_json_extract => Ok(array),
            _ => self.call(Function::LegacyJsonNulls, vec![array], span),
        }
    }

    /// Checks an operand of `IN` or `&&`. Edition 3 takes it as `json_each` does, except for `NOT IN`.
    pub fn searchable(&mut self, array: Scalar, is_negated: bool, span: &Span) -> Checked<Scalar> {
        check_array(&array, span)?;
        let Context { dialect, language, .. } = self.context;
        match dialect {
            Dialect::Original if language == Language::Stream || array.as_literal().is_some() => Ok(array),
            Dialect::Edition3 | Dialect::Sqlite if !is_negated => self.expandable(array, span),
            _ => self.call(Function::JsonArray, vec![array], span),
        }
    }

    fn unplaced(&mut self, expr: &ast::Expr) -> Checked<Scalar> {
        use ast::Expr as Sql;
        if self.names_a_subquery(expr)? {
            return misplaced_subquery();
        }
        if let Some((json, arrow, key)) = key_that_postgres_takes(expr) {
            let whole = expr.to_string();
            let rest = &whole[format!("{json} {arrow} {key}").len()..];
            let message = "Postgres applies this to the key, and PowerSync Service to the member";
            let fix = format!(
                "write `{json} {arrow} ({key}{rest})`, or for the member `({json} {arrow} {key}){rest}`"
            );
            self.refuse_anew(Problem::new(self.sql.span(expr), message, fix))?;
        }
        if let Some(lowered) = self.supabase_syntax(expr)? {
            return Ok(lowered);
        }
        let Context { dialect, logic, .. } = self.context;
        let Connectives { and, not, .. } = logic.connectives();
        if dialect != Dialect::Original && needs_parentheses(expr) {
            let message = "these operators bind in one order in SQL, and in another on PowerSync Service";
            let fix = "add parentheses, as in `(flags >> 2) & 1` or `(level = 3) IS TRUE`";
            self.refuse_anew(Problem::new(self.sql.span(expr), message, fix))?;
        }
        if has_bits_of_two_ranks(expr) {
            self.note(Form::BitsOfTwoRanks, &Expr::NULL, expr)?;
        }
        if has_an_order_after_an_equality(expr) {
            self.note(Form::OrderAfterEquality, &Expr::NULL, expr)?;
        }
        if dialect.is_edition_3() && self.test_depth != Some(self.depth) && searches_an_array(expr) {
            let there = "under NOT, or as a value, it tries each element apart and gives a result for each";
            self.report.differs(&self.sql.span(expr), there, "write `x NOT IN array`, or `x IN ARRAY[a, b]`");
        }
        let (mut value, negated) = match expr {
            Sql::Nested(inner) | Sql::UnaryOp { op: ast::UnaryOperator::Plus, expr: inner } => {
                return self.scalar(inner);
            }
            Sql::Value(value) if let ast::Value::Boolean(flag) = value.value => {
                return self.copied(Expr::boolean(flag), &UNPLACED);
            }
            Sql::Value(value) => {
                let constant = literal(&value.value, "")?;
                if matches!(&value.value, ast::Value::SingleQuotedString(text) if text.contains('\\')) {
                    self.note(Form::Backslash, &constant, expr)?;
                }
                return self.copied(constant, &UNPLACED);
            }
            Sql::Identifier(name) => return self.column(None, &sql::name(name), self.sql.span(expr)),
            Sql::CompoundIdentifier(path) if let [qualifier, name] = &path[..] => {
                return self.qualified(&sql::name(qualifier), &sql::name(name), self.sql.span(expr));
            }
            Sql::Function(function) => return self.function(function),
            Sql::BinaryOp { left, op, right } => return self.binary(expr, left, op, right),
            Sql::UnaryOp { op: ast::UnaryOperator::Minus, expr } => {
                if let Sql::Value(ast::ValueWithSpan { value: number @ ast::Value::Number(..), .. }) = &**expr
                {
                    return literal(number, "-");
                }
                let operand = self.scalar(expr)?;
                return self.build(Function::Subtract, [Expr::integer(0), operand]);
            }
            Sql::Cast {
                kind: kind @ (ast::CastKind::Cast | ast::CastKind::DoubleColon),
                expr,
                data_type,
                format: None,
            } => {
                let (function, value) = (cast(data_type)?, self.scalar(expr)?);
                let is_non_finite = |text: &str| {
                    ["infinity", "inf", "nan"]
                        .contains(&&*text.trim_matches([' ', '+', '-']).to_ascii_lowercase())
                };
                if matches!(function, Function::CastReal | Function::CastNumeric)
                    && matches!(value.as_literal(), Some(Value::Text(text)) if is_non_finite(text))
                {
                    let fix = "write 9e999 or -9e999 for an infinity; only NaN is above 9e999";
                    self.refuse_anew(Problem::new(
                        self.sql.span(&**expr),
                        "as a number, this text is 0",
                        fix,
                    ))?;
                }
                match (data_type, &value) {
                    (ast::DataType::Real, _) => self.note(Form::CastToReal, &value, expr)?,
                    (ast::DataType::Float(_), _) => self.note(Form::CastToFloat, &value, expr)?,
                    (_, Expr::Call(Function::Add | Function::Subtract, _))
                        if function.gives_time() && *kind == ast::CastKind::Cast =>
                    {
                        self.note(Form::SumOfDates, &value, expr)?
                    }
                    _ => {}
                }
                let cast = self.build(function, [value])?;
                return Ok(match (function, cast.as_literal()) {
                    (Function::CastBoolean, Some(&Value::Integer(flag))) => Expr::boolean(flag == 1),
                    (_, Some(real @ (Value::Real(_) | Value::Null))) if *data_type == ast::DataType::Real => {
                        Expr::Literal(Literal(real.clone(), Mark::Single))
                    }
                    _ => cast,
                });
            }
            Sql::Case { operand, conditions, else_result, .. } => {
                let mut arguments = Vec::new();
                for ast::CaseWhen { condition, result } in conditions {
                    arguments.push(match operand {
                        Some(operand) => {
                            let test = self.apply(Function::Equal, [&**operand, condition])?;
                            self.note(Form::SimpleCase, &test, operand)?;
                            test
                        }
                        None => self.scalar(condition)?,
                    });
                    arguments.push(self.scalar(result)?);
                }
                arguments.extend(self.all(else_result.as_deref())?);
                return self.build(Function::Case, arguments);
            }
            Sql::Substring { expr, substring_from, substring_for, .. } => {
                let mut arguments = self.all([&**expr])?;
                arguments
                    .push(substring_from.as_ref().map_or(Ok(Expr::integer(1)), |from| self.scalar(from))?);
                arguments.extend(self.all(substring_for.as_deref())?);
                return self.build(Function::Substring, arguments);
            }
            Sql::Floor { expr: value, field } | Sql::Ceil { expr: value, field }
                if *field == ast::CeilFloorKind::DateTimeField(ast::DateTimeField::NoDateTime) =>
            {
                let function =
                    if matches!(expr, Sql::Floor { .. }) { Function::Floor } else { Function::Ceil };
                return self.apply(function, [&**value]);
            }
            Sql::Position { expr, r#in } => return self.apply(Function::Instr, [&**r#in, expr]),
            Sql::Trim { expr, trim_where, trim_what, trim_characters }
                if trim_what.iter().len() + trim_characters.as_ref().map_or(0, Vec::len) <= 1 =>
            {
                let function = match trim_where {
                    Some(ast::TrimWhereField::Leading) => Function::Ltrim,
                    Some(ast::TrimWhereField::Trailing) => Function::Rtrim,
                    _ => Function::Trim,
                };
                let characters = trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                return self.apply(function, [&**expr].into_iter().chain(characters));
            }
            Sql::Like { negated, any: false, expr: text, pattern, escape_char }
            | Sql::ILike { negated, any: false, expr: text, pattern, escape_char } => {
                let mut arguments = self.all([&**text, pattern])?;
                if matches!(expr, Sql::ILike { .. }) {
                    self.note(Form::Ilike, &Expr::Call(Function::Like, arguments.clone()), expr)?;
                    // The note above stands for both sides, so a constant gets none of its own.
                    let lowered = arguments.into_iter().map(|text| match text.as_literal() {
                        Some(Value::Text(constant)) => Ok(Expr::text(&constant.to_lowercase())),
                        _ => self.build(Function::Lower, [text]),
                    });
                    arguments = lowered.collect::<Checked<_>>()?;
                }
                arguments
                    .push(escape_char.as_ref().map_or(Ok(Expr::text("\\")), |escape| self.scalar(escape))?);
                let is_a_letter = matches!(arguments[2].as_literal(), Some(Value::Text(it)) if it.chars().any(char::is_alphabetic));
                if is_a_letter && matches!(expr, Sql::ILike { .. }) {
                    self.note(Form::LetterAsEscape, &arguments[2], expr)?;
                }
                let like = self.build(Function::Like, arguments)?;
                return self.opposite_if(*negated, like);
            }
            Sql::In { expr, target: ast::InTarget::List(items), negated, global: false } => {
                let (needle, mut items) = (self.scalar(expr)?, self.all(items)?);
                if items.len() > 1 || items.first().is_some_and(is_plain_value) {
                    if items.len() == 1 && !items[0].as_literal().is_some_and(|only| *only == Value::Null) {
                        let there =
                            "it takes one value in parentheses for a JSON array, and mostly syncs nothing";
                        self.report.differs(&self.sql.span(&**expr), there, "write `=` or `!=`");
                    }
                    items.insert(0, needle);
                    let is_requested = items[0].any_leaf(|it| matches!(it, Term::Document(_)));
                    let has_a_column = items[1..].iter().any(|it| it.as_literal().is_none());
                    let found = self.build(Function::InList, items)?;
                    if is_requested && has_a_column {
                        self.note(Form::ListForRequest, &found, expr)?;
                    }
                    return self.opposite_if(*negated, found);
                }
                (self.in_json(needle, items.pop().unwrap_or(Expr::text("[]")), *negated)?, *negated)
            }
            Sql::In { expr, target: ast::InTarget::Unnest(array), negated, global: false } => {
                (self.in_array(expr, array, *negated)?, *negated)
            }
            Sql::AnyOp { left, compare_op: Operator::Eq, right, .. } => {
                (self.in_array(left, right, false)?, false)
            }
            Sql::Between { expr, negated, low, high } => {
                if dialect == Dialect::Edition3
                    && logic == Logic::TwoValued
                    && !negated
                    && !self.is_under_not
                    && self.test_depth != Some(self.depth)
                {
                    let there = "as a value, BETWEEN gives NULL for a NULL, and here it gives 0";
                    self.report.differs(&self.sql.span(&**expr), there, "write `>=` and `<=`, joined by AND");
                }
                let above = self.apply(Function::GreaterOrEqual, [&**expr, low])?;
                let below = self.apply(Function::LessOrEqual, [&**expr, high])?;
                let both = self.build(and, [above, below])?;
                self.note(Form::Between, &both, expr)?;
                (both, *negated)
            }
            Sql::UnaryOp { op: ast::UnaryOperator::Not, expr } => (self.scalar(expr)?, true),
            Sql::IsTrue(operand)
            | Sql::IsNotTrue(operand)
            | Sql::IsFalse(operand)
            | Sql::IsNotFalse(operand)
                if dialect == Dialect::Sqlite =>
            {
                let wanted = Expr::integer(matches!(expr, Sql::IsTrue(_) | Sql::IsNotTrue(_)).into());
                let operand = self.truth_operand(operand)?;
                let is_false = self.build(not, [operand])?;
                let truth = self.build(not, [is_false])?;
                (
                    self.build(Function::Is, [truth, wanted])?,
                    matches!(expr, Sql::IsNotTrue(_) | Sql::IsNotFalse(_)),
                )
            }
            Sql::IsTrue(operand) | Sql::IsNotTrue(operand) => {
                let operand = self.truth_operand(operand)?;
                (self.build(Function::Not, [operand])?, matches!(expr, Sql::IsTrue(_)))
            }
            Sql::IsFalse(operand) | Sql::IsNotFalse(operand) => {
                // NULL is neither true nor false.
                let mut operand = self.truth_operand(operand)?;
                if let Expr::Call(Function::Coalesce, shielded) = &mut operand
                    && let [test] = &mut shielded[..]
                {
                    test.prepare_negation(logic);
                }
                let known = self.build(Function::Coalesce, [operand, Expr::integer(1)])?;
                (self.build(Function::Not, [known])?, matches!(expr, Sql::IsNotFalse(_)))
            }
            Sql::IsNull(operand) | Sql::IsNotNull(operand) => {
                let operand = self.scalar(operand)?;
                (self.build(Function::Is, [operand, Expr::NULL])?, matches!(expr, Sql::IsNotNull(_)))
            }
            Sql::IsNotDistinctFrom(left, right) => (self.apply(Function::Is, [&**left, right])?, false),
            Sql::IsDistinctFrom(left, right) => (self.apply(Function::Is, [&**left, right])?, true),
            Sql::Subquery(_) | Sql::Exists { .. } | Sql::In { .. } => return misplaced_subquery(),
            Sql::Array(_) | Sql::Tuple(_) => {
                return refuse("a list can only follow IN", "write a JSON array: `'[1, 2]'`");
            }
            _ if let Some(lowered) = self.time_syntax(expr)? => return Ok(lowered),
            _ => {
                return refuse(
                    "this kind of expression is not supported",
                    "compute it in a column of the table",
                );
            }
        };
        if negated && matches!(expr, Sql::UnaryOp { .. } | Sql::Between { .. }) {
            value.prepare_negation(logic);
        }
        if negated { self.build(not, [value]) } else { Ok(value) }
    }

    /// The operand of `IS TRUE` and its relatives.
    fn truth_operand(&mut self, expr: &ast::Expr) -> Checked<Scalar> {
        let value = self.scalar(expr)?;
        self.note(Form::TruthTest, &value, expr)?;
        // The result is never unknown, so a `NOT` around it must leave the operand as it is.
        let mut negated = value.clone();
        negated.prepare_negation(self.context.logic);
        Ok(if negated == value { value } else { value.wrapped(Function::Coalesce) })
    }

    /// Keeps for the review what the lowered expression no longer shows.
    pub fn note(&mut self, form: Form, operand: &Scalar, expr: &ast::Expr) -> Checked<()> {
        self.note_at(form, operand, self.sql.span(expr))
    }

    pub fn note_at(&mut self, form: Form, operand: &Scalar, span: Span) -> Checked<()> {
        self.report.spend(operand.weight(), &span)?;
        self.notes.push((form, Test { value: operand.clone(), span }));
        Ok(())
    }

    /// Whether `expr` looks in a `with` entry, whose name must not be taken for a column's.
    fn names_a_subquery(&self, expr: &ast::Expr) -> Checked<bool> {
        let operands: &[&ast::Expr] = match expr {
            ast::Expr::In { target: ast::InTarget::List(items), .. } if let [only] = &items[..] => &[only],
            ast::Expr::In { target: ast::InTarget::Unnest(array), .. } => &[array],
            ast::Expr::AnyOp { right, .. } => &[right],
            ast::Expr::BinaryOp { left, op: Operator::PGOverlap, right } => &[left, right],
            _ => &[],
        };
        for operand in operands {
            if let ast::Expr::Identifier(name) = operand
                && (self.find_inline(&sql::name(name)).is_some()
                    || self.named_query(&sql::name(name), &UNPLACED)?.is_some())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// SQL's own negation, under which NULL stays NULL.
    fn opposite_if(&mut self, negated: bool, value: Scalar) -> Checked<Scalar> {
        if negated { self.build(Function::Equal, [value, Expr::integer(0)]) } else { Ok(value) }
    }

    fn in_array(&mut self, needle: &ast::Expr, array: &ast::Expr, is_negated: bool) -> Checked<Scalar> {
        let mut arguments = self.all([needle])?;
        match array {
            ast::Expr::Array(array) => arguments.extend(self.all(&array.elem)?),
            ast::Expr::Function(row) if self.path(&row.name)? == ["row"] => {
                arguments.extend(self.arguments_of(row)?)
            }
            _ => {
                let array = self.scalar(array)?;
                return self.in_json(arguments.remove(0), array, is_negated);
            }
        }
        let found = self.build(Function::InList, arguments)?;
        self.note(Form::AnyOfList, &found, array)?;
        Ok(found)
    }

    fn in_json(&mut self, needle: Scalar, array: Scalar, is_negated: bool) -> Checked<Scalar> {
        let array = self.searchable(array, is_negated, &UNPLACED)?;
        self.build(Function::InJson, [needle, array])
    }

    fn binary(
        &mut self,
        whole: &ast::Expr,
        left: &ast::Expr,
        op: &Operator,
        right: &ast::Expr,
    ) -> Checked<Scalar> {
        let Connectives { and, or, not } = self.context.logic.connectives();
        let function = match op {
            Operator::And => return self.apply(and, chain(whole, op)),
            Operator::Or => return self.apply(or, chain(whole, op)),
            Operator::PGOverlap => {
                let arrays = self.all([left, right])?.into_iter();
                let arrays = arrays.map(|array| self.searchable(array, false, &UNPLACED));
                let arrays = arrays.collect::<Checked<Vec<_>>>()?;
                return self.build(Function::Overlaps, arrays);
            }
            Operator::Eq => Function::Equal,
            // So it holds for a NULL, in two-valued logic.
            Operator::NotEq if self.context.dialect == Dialect::Edition3 => {
                let (mut sides, is_two_valued) =
                    (self.all([left, right])?, self.context.logic == Logic::TwoValued);
                if sides
                    .iter_mut()
                    .any(|it| time::is_temporal(it) || is_two_valued && it.keep_unknown_times())
                {
                    return self.build(Function::NotEqual, sides);
                }
                let equal = self.build(Function::Equal, sides)?;
                return self.build(not, [equal]);
            }
            Operator::NotEq => Function::NotEqual,
            Operator::Lt => Function::Less,
            Operator::LtEq => Function::LessOrEqual,
            Operator::Gt => Function::Greater,
            Operator::GtEq => Function::GreaterOrEqual,
            Operator::Plus => Function::Add,
            Operator::Minus => Function::Subtract,
            Operator::Multiply => Function::Multiply,
            Operator::Divide => Function::Divide,
            Operator::Modulo => Function::Remainder,
            Operator::BitwiseAnd => Function::BitAnd,
            Operator::BitwiseOr => Function::BitOr,
            Operator::PGBitwiseShiftLeft => Function::ShiftLeft,
            Operator::PGBitwiseShiftRight => Function::ShiftRight,
            Operator::StringConcat => Function::Concat,
            Operator::Arrow if self.context.fixed_json_extract => Function::JsonField,
            Operator::Arrow => Function::LegacyJsonField,
            Operator::LongArrow => self.json_value(),
            Operator::AtArrow | Operator::ArrowAt
                if [left, right].into_iter().any(|it| self.scalar(it).is_ok_and(|it| it.is_running())) =>
            {
                let fix = "compare its ends, as in `during ->> 'lower' <= now() AND \
                           coalesce(during ->> 'upper', 'infinity') > now()`; an end that is unbounded is NULL";
                return refuse("a range cannot be searched", fix);
            }
            Operator::AtArrow | Operator::ArrowAt | Operator::Question => {
                return refuse(format!("the operator `{op}` is not supported"), "write `value IN array`");
            }
            _ => {
                return refuse(
                    format!("the operator `{op}` is not supported"),
                    "compute it in a column of the table",
                );
            }
        };
        if self.context.dialect == Dialect::Edition3 && FAIL_IN_EDITION_3.contains(&function) {
            let there = format!("it fails on every row at `{op}`, and syncs nothing");
            self.report.differs(&self.sql.span(whole), &there, "check that these rows are meant to sync");
        }
        if function.extraction().is_some() {
            let (json, selector) = (self.scalar(left)?, self.scalar(right)?);
            let is_computed = selector.as_literal().is_none();
            let form = if is_computed { Form::ComputedPathAfterArrow } else { Form::PathAfterArrow };
            let (form, key) = (selector.is_written_path().then_some(form), self.key(selector, Some(whole))?);
            let member = self.build(function, [json, key])?;
            if let Some(form) = form.filter(|_| member.as_literal().is_none()) {
                self.note(form, &member, whole)?;
            }
            return Ok(member);
        }
        let value = self.apply(function, [left, right])?;
        let is_boolean =
            |it: &ast::Expr| matches!(it, ast::Expr::Value(it) if matches!(it.value, ast::Value::Boolean(_)));
        if function == Function::Concat && (is_boolean(left) || is_boolean(right)) {
            self.note(Form::AppendedBoolean, &value, whole)?;
        }
        if matches!(value, Expr::Call(Function::TimeAdd | Function::TimeSubtract, _))
            && ![left, right].into_iter().any(is_cast_as_in_postgres)
        {
            self.note(Form::SumOfDates, &value, whole)?;
        }
        Ok(value)
    }

    /// Keeps a row or a request from choosing a path where the query asks for a key. The planner sees to the user's id.
    pub fn key(&mut self, selector: Scalar, place: Option<&ast::Expr>) -> Checked<Scalar> {
        let may_be_a_path = selector.any_choice(&|it| match it {
            Expr::Call(function, _) => !function.gives_number(),
            // Typing sees only a lone constant that spells an index.
            Expr::Literal(Literal(Value::Text(key), _)) => {
                selector.as_literal().is_none() && key.parse::<u32>().is_ok()
            }
            _ => it.as_literal().is_none(),
        });
        if !may_be_a_path || selector.is_written_path() || selector.gives_the_user() {
            return Ok(selector);
        }
        let span = place.map_or(self.sql.whole(), |it| self.sql.span(it));
        self.note_at(Form::ComputedKey, &selector, span)?;
        Ok(if self.context.config.has_source_matches { selector.wrapped(Function::AsKey) } else { selector })
    }

    pub fn json_value(&self) -> Function {
        if self.context.fixed_json_extract { Function::JsonValue } else { Function::LegacyJsonValue }
    }
}

/// Marks a problem that [`Lowerer::scalar`] has yet to place.
pub const UNPLACED: Span = usize::MAX..usize::MAX;

pub fn refuse<T>(message: impl Into<String>, fix: impl Into<String>) -> Checked<T> {
    Err(Problem::new(UNPLACED, message, fix))
}

fn check_array(array: &Scalar, span: &Span) -> Checked<()> {
    let fix = "write a list such as `(1, 2)`, or an array such as `'[1, 2]'`";
    let elements = array.as_literal().map(json::elements).transpose();
    elements.map(drop).map_err(|reason| Problem::new(span.clone(), reason, fix))
}

fn misplaced_subquery<T>() -> Checked<T> {
    refuse("a subquery cannot stand here", "write `column IN (SELECT …)`, joined to WHERE by AND or OR")
}

/// Whether this is `x IN array` or `&&`, which edition 3 takes for a join with the array's elements.
fn searches_an_array(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::In { target: ast::InTarget::List(items), negated: false, .. } => items.len() == 1,
        ast::Expr::In { target: ast::InTarget::Unnest(array), negated: false, .. } => match &**array {
            ast::Expr::Array(_) => false,
            ast::Expr::Function(call) => !call.name.to_string().eq_ignore_ascii_case("row"),
            _ => true,
        },
        ast::Expr::BinaryOp { op: Operator::PGOverlap, .. } => true,
        _ => false,
    }
}

fn is_cast_as_in_postgres(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::Nested(inner) => is_cast_as_in_postgres(inner),
        ast::Expr::BinaryOp { left, right, .. } => {
            [left, right].into_iter().any(|it| is_cast_as_in_postgres(it))
        }
        _ => matches!(expr, ast::Expr::Cast { kind: ast::CastKind::DoubleColon, .. }),
    }
}

/// Whether `IN (x)` is a list of one. Otherwise `x` is an array, as it is without the parentheses.
fn is_plain_value(value: &Scalar) -> bool {
    match value.as_literal() {
        Some(Value::Text(text)) => !(text.trim_start().starts_with('[') && json::is_valid(text)),
        literal => literal.is_some() || *value == user_id(),
    }
}

fn literal(value: &ast::Value, sign: &str) -> Checked<Scalar> {
    Ok(Expr::literal(match value {
        ast::Value::Null => Value::Null,
        ast::Value::Number(digits, false) => {
            let number = format!("{sign}{digits}");
            let parsed = number.parse().map(Value::Integer).or_else(|_| number.parse().map(Value::Real));
            let value = parsed.or_else(|_| refuse("this is not a number", "write it in decimal"))?;
            let mark = if digits.contains(['e', 'E']) { Mark::Exponent } else { Mark::None };
            return Ok(Expr::Literal(Literal(value, mark)));
        }
        ast::Value::SingleQuotedString(text) | ast::Value::EscapedStringLiteral(text) => {
            Value::Text(text.clone().into())
        }
        ast::Value::DollarQuotedString(quoted) => Value::Text(quoted.value.clone().into()),
        _ => {
            return refuse(
                "this kind of value is not supported",
                "use a number, 'text', true, false or NULL",
            );
        }
    }))
}

fn cast(data_type: &ast::DataType) -> Checked<Function> {
    Ok(match data_type.to_string().to_ascii_lowercase().as_str() {
        "text" | "varchar" => Function::CastText,
        "integer" | "int" | "int4" | "int8" | "bigint" => Function::CastInteger,
        "real" | "float" | "float8" | "double precision" => Function::CastReal,
        "numeric" => Function::CastNumeric,
        "blob" => Function::CastBlob,
        "boolean" | "bool" => Function::CastBoolean,
        "uuid" => Function::CastUuid,
        _ if let Some(function) = time::cast(data_type) => function,
        other => {
            let fix = "use text, integer, real, numeric, boolean, uuid, blob, date, timestamp, timestamptz or interval; \
                       JSON is text already";
            return refuse(format!("cannot cast to `{other}`"), fix);
        }
    })
}
