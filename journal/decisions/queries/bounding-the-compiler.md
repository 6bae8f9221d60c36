# Bounding the rules compiler

## The problem

Every node compiles the config from the replicated log. A config that crashed or hung the compiler would do so on all of
them, again at each restart. A limit on its length is not enough, for two reasons.

- `a + a + …` is parsed by a loop, so the parser's recursion limit never sees it, but the tree is as deep as the text is
  long. Finding a span in it, and dropping it, both recurse.
- Short text can stand for an enormous plan. `BETWEEN` and `CASE x` repeat their operand, a subquery's columns are copied
  to each use, `OR`s multiply, and constants are folded.

## What was chosen

The compiler runs on a thread of its own with a 256 MiB stack, which costs only the pages that it touches. The
alternative was to count operators before parsing, which means guessing every way in which a large parser can build a
deep tree. What leaves the compiler is at most 100 operators deep, and a test runs the deepest allowed plans on a 512 KiB
stack.

All copying is charged to one budget of 2 million nodes for the whole config, rather than to a limit for each construct.

| Config | Refused after (dev build, loaded machine) |
| --- | --- |
| 20,000 nested parentheses | 12 ms |
| 32,000 additions | 171 ms |
| 30 two-way `OR`s joined by `AND` | 3 ms |
| `BETWEEN` nested 40 deep | 513 ms |
| `SELECT a + a + a AS a FROM (…)` nested 25 deep | 809 ms |
| 29 levels of YAML aliases, three each | 1,304 ms |

The guess that the parser would backtrack exponentially on some keyword did not hold. Each of its keywords was nested 18
deep in six patterns, and none took over 60 ms. Of 180,000 randomly damaged configs, 14,537 compiled and were run;
none caused a panic.

## What the parser got wrong for us

- It accepts many dialects' clauses and hands them over as fields. The compiler names every field of a `SELECT`, so a
  clause added by an upgrade breaks the build rather than being ignored.
- Its Postgres rules allow any non-ASCII character in a name. Pasted ‘curly quotes’ therefore made a column, a missing
  column is NULL, and `NOT state = ‘hidden’` would have synced every row. Names are now letters and digits only.
- After a mistake that follows `NOT`, it retried `NOT` as a column and blamed the next word. `NOT` is now reserved.
- Trying each of its keywords as a column or alias, against the peer's compiler, showed that `interval`, `top` and a few
  others were lost to other dialects' syntax. The likely ones are now plain names; `trim` and `exists` need quotes.
