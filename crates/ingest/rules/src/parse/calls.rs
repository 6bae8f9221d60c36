//! Function calls, and the names through which each language reads a request.

use bucketsync_model::Value;
use sqlparser::ast;

use super::logic::{Logic, may_be_null};
use super::lower::{Language, Lowerer};
use super::query::{Form, Scalar, Term};
use super::scalar::{UNPLACED, refuse};
use crate::diagnostic::report::{Checked, Problem, Span, suggest};
use crate::dialect::Dialect;
use crate::expr::{Expr, Function, Literal, Mark};
use crate::leaves::{Document, Field};

const AGGREGATES: [&str; 9] =
    ["array_agg", "avg", "count", "group_concat", "json_agg", "max", "min", "string_agg", "sum"];

fn document(document: Document) -> Scalar {
    Expr::Leaf(Term::Document(document))
}

fn member(object: Scalar, key: &str) -> Scalar {
    Expr::Call(Function::JsonValue, vec![object, Expr::text(key)])
}

pub fn user_id() -> Scalar {
    member(document(Document::Claims), "sub")
}

impl Lowerer<'_, '_, '_> {
    pub fn qualified(&mut self, qualifier: &str, name: &str, span: Span) -> Checked<Scalar> {
        Ok(match (self.context.language, qualifier) {
            _ if self.has_relation(qualifier) => return self.column(Some(qualifier), name, span),
            (Language::Data, "bucket") => Expr::Leaf(Term::Parameter(name.to_owned())),
            (Language::Parameters, "token_parameters") if name == "user_id" => user_id(),
            (Language::Parameters, "token_parameters") => member(
                Expr::Call(Function::JsonField, vec![document(Document::Claims), Expr::text("parameters")]),
                name,
            ),
            (Language::Parameters, "user_parameters") => member(document(Document::Connection), name),
            _ => return Err(self.unknown_qualifier(qualifier)),
        })
    }

    fn unknown_qualifier(&self, qualifier: &str) -> Problem {
        let inputs = match self.context.language {
            Language::Parameters => "`request.user_id()`, `request.jwt()` or `request.parameters()`",
            Language::Data => "`bucket.name`, for a column `name` of the parameter query",
            Language::Stream => {
                "`auth.user_id()`, or `parameter('key')` of `auth`, `connection` or `subscription`"
            }
        };
        let fix = format!("name a table of the FROM clause (by its alias, if it has one), or use {inputs}");
        Problem::new(UNPLACED, format!("this use of `{qualifier}` means nothing here"), fix)
    }

    pub fn arguments(&mut self, arguments: &[ast::FunctionArg], span: &Span) -> Checked<Vec<Scalar>> {
        let lowered = arguments.iter().map(|argument| match argument {
            ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) => self.scalar(expr),
            _ => {
                Err(Problem::new(span.clone(), "an argument is not a plain value", "pass values by position"))
            }
        });
        lowered.collect()
    }

    pub fn arguments_of(&mut self, function: &ast::Function) -> Checked<Vec<Scalar>> {
        match function {
            ast::Function {
                name: _,
                uses_odbc_syntax: false,
                parameters: ast::FunctionArguments::None,
                within_group,
                filter: None,
                null_treatment: None,
                over: None,
                args:
                    ast::FunctionArguments::List(ast::FunctionArgumentList {
                        duplicate_treatment: None,
                        args,
                        clauses,
                    }),
            } if within_group.is_empty() && clauses.is_empty() => self.arguments(args, &UNPLACED),
            _ => refuse("only plain calls are supported", "write `name(value, …)`"),
        }
    }

    pub fn function(&mut self, call: &ast::Function) -> Checked<Scalar> {
        let path = self.path(&call.name)?;
        let name = match &path[..] {
            [name] if let Some(lowered) = self.time_function(name, call)? => return Ok(lowered),
            [name] if AGGREGATES.contains(&name.as_str()) => {
                return refuse(
                    "aggregates are not supported here",
                    "a stream's query with GROUP BY can select `count`, `sum`, `min` and `max`, each as a whole column; work out the rest on the device",
                );
            }
            [name] if name == "row_number" => {
                return refuse(
                    "`row_number` is not supported here",
                    "end the query with `QUALIFY row_number() OVER (PARTITION BY … ORDER BY …) <= 50`",
                );
            }
            [name] if call.args == ast::FunctionArguments::None => {
                return refuse(
                    format!("`{name}` is a keyword"),
                    format!("for the column, write `\"{name}\"`"),
                );
            }
            [name] if name == "concat" => return self.concat(call),
            [name] => name.as_str(),
            [qualifier, name] => {
                let mut arguments = self.arguments_of(call)?;
                if matches!(name.as_str(), "parameters" | "user_id") && !arguments.is_empty() {
                    let message = format!("`{qualifier}.{name}` ignores its arguments");
                    let fix = format!("to read one key, write `{qualifier}.parameter('key')`");
                    self.report.warn(Problem::new(self.sql.span(call), message, fix));
                    arguments.clear();
                }
                return self.method(qualifier, name, arguments);
            }
            _ => return refuse("there is no such function", "write `name(…)` or `qualifier.name(…)`"),
        };

        let aliases = [
            ("ceiling", Function::Ceil, 1..=1),
            ("char_length", Function::Length, 1..=1),
            ("ifnull", Function::Coalesce, 2..=2),
            ("iif", Function::Case, 2..=3),
            ("json_extract", self.json_value(), 2..=2),
            ("substr", Function::Substring, 2..=3),
        ];
        let known = || Function::named().chain(aliases.clone());
        let Some((_, function, arity)) = known().find(|(known, ..)| *known == name) else {
            return refuse(
                format!("there is no function `{name}`"),
                suggest(name, known().map(|(name, ..)| name)),
            );
        };
        let mut arguments = self.arguments_of(call)?;
        if name == "unixepoch"
            && let Some(seconds) = self.unixepoch_of_clock(&arguments)?
        {
            return Ok(seconds);
        }
        if let ("json_array_length", [json, path]) = (name, &arguments[..]) {
            check_constants("json_extract", &arguments)?;
            arguments = vec![self.build(self.json_value(), [json.clone(), path.clone()])?];
        }
        if !arity.contains(&arguments.len()) {
            let (least, most) = arity.into_inner();
            let count = if least == most { least.to_string() } else { format!("{least} to {most}") };
            return refuse(format!("`{name}` has the wrong number of arguments"), format!("give it {count}"));
        }
        check_constants(name, &arguments)?;
        if name == "json_extract" {
            let mut arguments = arguments;
            if let Expr::Literal(Literal(Value::Text(_), mark)) = &mut arguments[1] {
                *mark = Mark::Path;
            }
            let value = self.build(function, arguments)?;
            self.note_at(Form::JsonExtract, &value, self.sql.span(call))?;
            return Ok(value);
        }
        if name == "length" {
            self.note_at(Form::Length, &arguments[0], self.sql.span(call))?;
        }
        if function.may_keep_null()
            && self.context.logic == Logic::Source
            && may_be_null(&arguments[0], &|_| false)
        {
            arguments.push(Expr::integer(1));
        }
        self.build(function, arguments)
    }

    /// As in Postgres, where a NULL adds nothing. The review refuses it on the other sources.
    fn concat(&mut self, call: &ast::Function) -> Checked<Scalar> {
        let arguments = self.arguments_of(call)?;
        if !(1..=32).contains(&arguments.len()) {
            return refuse("`concat` has the wrong number of arguments", "give it 1 to 32");
        }
        let mut whole = None;
        let ast::FunctionArguments::List(list) = &call.args else { unreachable!("it has arguments") };
        for (argument, written) in arguments.into_iter().zip(&list.args) {
            let text = self.build(Function::CastText, [argument.clone()])?;
            // Postgres writes a number as the query does.
            let is_as_written = argument.is_real_constant() && text == Expr::text(&written.to_string());
            self.note_at(Form::Concat, if is_as_written { &text } else { &argument }, self.sql.span(call))?;
            let part = self.build(Function::Coalesce, [text, Expr::text("")])?;
            whole = Some(match whole {
                Some(before) => self.build(Function::Concat, [before, part])?,
                None => part,
            });
        }
        self.copied(whole.expect("it has an argument"), &UNPLACED)
    }

    fn method(&mut self, qualifier: &str, name: &str, mut arguments: Vec<Scalar>) -> Checked<Scalar> {
        let input = match (self.context.language, qualifier) {
            (Language::Parameters, "request") if name != "user_id" => Some(Document::Connection),
            (Language::Stream, "auth") => Some(Document::Claims),
            (Language::Stream, "connection") => Some(Document::Connection),
            (Language::Stream, "subscription") => Some(Document::Subscription),
            _ => None,
        };
        let is_request = self.context.language == Language::Parameters && qualifier == "request";
        let fact = |field| self.table_named(qualifier).map(|id| Expr::Leaf(Term::Field(id, field)));
        let value = match (name, input, arguments.len()) {
            ("user_id", _, 0) if is_request || input == Some(Document::Claims) => Some(user_id()),
            ("jwt", _, 0) if is_request => Some(document(Document::Claims)),
            // Supabase's names.
            ("uid", Some(Document::Claims), 0) => Some(user_id()),
            ("jwt", Some(Document::Claims), 0) => Some(document(Document::Claims)),
            ("parameters", Some(input), 0) => Some(document(input)),
            ("parameter", Some(input), 1) => {
                let is_classic = self.context.dialect == Dialect::Classic;
                let extract = if is_classic { Function::JsonValue } else { self.json_value() };
                let key = self.key(arguments.remove(0), None)?;
                return self.build(extract, [document(input), key]);
            }
            ("schema", _, 0) => fact(Field::Schema),
            ("table_name", _, 0) => fact(Field::TableName),
            ("table_suffix", _, 0) => fact(Field::TableSuffix),
            _ => None,
        };
        value.ok_or_else(|| self.unknown_qualifier(&format!("{qualifier}.{name}")))
    }
}

/// Refuses constant arguments that would otherwise be misread.
fn check_constants(function: &str, arguments: &[Scalar]) -> Checked<()> {
    let is_one_of =
        |argument: &Scalar, texts: &[&str]| texts.iter().any(|text| *argument == Expr::text(text));
    match (function, arguments) {
        ("datetime" | "unixepoch", [time, ..]) if is_one_of(time, &["now"]) => {
            refuse("the clock is read as in Postgres", "write `at > now() - interval '1 day'`")
        }
        ("datetime" | "unixepoch", [_, modifiers @ ..])
            if !modifiers
                .iter()
                .all(|modifier| is_one_of(modifier, &["unixepoch", "subsec", "subsecond"])) =>
        {
            refuse("this modifier is not supported", "use 'unixepoch' or 'subsec'")
        }
        ("json_extract", [_, path]) if matches!(path.as_literal(), Some(Value::Text(path)) if !path.starts_with('$')) => {
            refuse("a JSON path starts with `$`", "write '$.key'")
        }
        _ => Ok(()),
    }
}
